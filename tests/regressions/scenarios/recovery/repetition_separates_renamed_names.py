# Bug: K121
"""A recovery corrects the link counts before it separates the names of renamed files. If it is
interrupted between the two, its repetition finds nothing to repair, and reports success. The
remaining names stay hard links without a notice, so a write to an old name destroys the renamed
file.

--control does not interrupt the command.
"""

import os
import signal
import subprocess
import time

from harness.cluster import log
from harness.files import generate_bytes, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import create_shard_directories

FILE_COUNT, FILE_BYTES = 30, 4_000_000
COMMAND = "metadata recover --accept-loss"


def interrupt_recovery(cluster):
    arguments = [cluster.binary, *COMMAND.split(), "--config", f"{cluster.directory}/admin.toml"]
    with subprocess.Popen(arguments, stdout=subprocess.PIPE, text=True) as process:
        assert any("is now a copy" in line for line in process.stdout)
        process.send_signal(signal.SIGTERM)


def check_cluster(cluster):
    names = create_shard_directories(cluster.mounts[0], 2)
    source, target = (f"{cluster.mounts[0]}/{names[shard]}" for shard in (1, 0))
    contents = {f"model-{index}": generate_bytes(index, FILE_BYTES) for index in range(FILE_COUNT)}
    for name, data in contents.items():
        write_file(f"{source}/{name}", data)
    time.sleep(5)
    cluster.check_admin("metadata copy")
    for name in contents:
        os.rename(f"{source}/{name}", f"{target}/{name}")
    cluster.stop_processes(["mount-0"])
    cluster.replace_metadata_drives(cluster.get_status()["shards"][1]["voters"])
    if not IS_CONTROL:
        interrupt_recovery(cluster)
    log((output := cluster.check_admin(COMMAND))[-500:])
    cluster.start_mount()
    assert all(read_file(f"{target}/{name}") == data for name, data in contents.items())
    for name in contents:
        write_file(f"{source}/{name}", b"the next run")
    count = sum(read_file(f"{target}/{name}") != data for name, data in contents.items())
    if count:
        return f"{count} of {FILE_COUNT} renamed files are destroyed; the recovery said {output!r}"


run_scenario(check_cluster, mounts=1, nodes=15, shards=2)

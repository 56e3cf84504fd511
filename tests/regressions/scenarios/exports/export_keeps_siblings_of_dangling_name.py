# Bug: K735
"""`metadata recover` is interrupted after it has restored a shard, so a directory still has a name
whose inode is lost. An `export --since` then runs. It must fail, or else keep the intact files of
that directory, so that the restored backup has them.

--control repeats the recovery before the export.
"""

import fcntl
import os
import subprocess

from harness.calls import get_outcome, wait_until
from harness.cluster import log
from harness.commands import BINARY, check_command, run_command
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import create_shard_directories, get_shard

FILE_COUNT = 20


def interrupt_recovery(cluster):
    """Kill a recovery between its restore and its first repair, whose output a full pipe blocks."""
    reader, writer = os.pipe()
    capacity_bytes = fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)
    arguments = [BINARY, "metadata", "recover", "--accept-loss"]
    process = subprocess.Popen(
        [*arguments, "--config", f"{cluster.directory}/admin.toml"], stdout=writer
    )
    output = b""
    while not output.endswith(b"fail with EIO.\n"):
        output += os.read(reader, capacity_bytes)
    os.write(writer, bytes(capacity_bytes))
    assert wait_until(lambda: cluster.run_admin("quota list", timeout=10)[0] == 0, 60)
    process.kill()
    process.wait()


def check_cluster(cluster):
    root, scratch = cluster.mounts[0], cluster.scratch_directory
    config_flag = f"--config {cluster.directory}/mount.toml"
    directories = create_shard_directories(root, 2)
    source = f"{root}/{directories[0]}"
    for index in range(FILE_COUNT):
        write_file(f"{source}/file-{index}", b"data")
    cluster.check_admin("metadata copy")
    write_file(temporary := f"{root}/{directories[1]}/temporary", b"checkpoint")
    assert get_shard(temporary) == 1
    export = f"{BINARY} export /{directories[0]} {config_flag} --manifest {scratch}/manifest"
    check_command(f"{export} > {scratch}/0.tar")
    os.rename(temporary, f"{source}/checkpoint")

    cluster.stop_processes(["mount-0"])
    cluster.replace_metadata_drives(cluster.get_status()["shards"][1]["voters"])
    cluster.check_admin("metadata recover")
    interrupt_recovery(cluster)
    if IS_CONTROL:
        cluster.check_admin("metadata recover --accept-loss")
    cluster.start_mount()
    assert wait_until(lambda: get_outcome(os.stat, f"{source}/checkpoint") != "ok", 10)

    log(result := run_command(f"{export} --since {scratch}/manifest > {scratch}/1.tar"))
    if result[0] != 0:
        return None
    for index in range(2):
        command = f"{BINARY} import --incremental {config_flag} - /copy"
        check_command(f"{command} < {scratch}/{index}.tar")
    counts = [
        sum(os.path.exists(f"{directory}/file-{index}") for index in range(FILE_COUNT))
        for directory in (source, f"{root}/copy")
    ]
    if counts != [FILE_COUNT] * 2:
        return f"`export` exited with 0, but its restore has {counts[1]} of {counts[0]} files"


run_scenario(check_cluster, nodes=15, mounts=1, shards=2, drives_per_node=1)

# Possible violation: .
# Bug: K640
"""A directory has over 256 MiB of names: here 1.05 million of 255 bytes, or else about 4 million of
64. `import --incremental` must restore the archive of `export --since`.

--control uses a tenth of the names. The scenario takes about 3 minutes and 5 GB.
"""

import os
import subprocess

from harness.cluster import log
from harness.commands import BINARY, check_command, run_command
from harness.scenario import IS_CONTROL, run_scenario
from harness.tar_archives import END_BLOCKS, build_long_name, build_member, pad_to_block

NAME_COUNT, NAME_BYTES = 105_000 if IS_CONTROL else 1_050_000, 255


def check_cluster(cluster):
    scratch, config = cluster.scratch_directory, f"--config {cluster.directory}/mount.toml"
    os.makedirs(f"{cluster.mounts[0]}/data/samples")
    export = f"{BINARY} export {config} /data --manifest {scratch}/manifest"
    check_command(f"{export} > /dev/null")

    # FIFOs are the cheapest entries to create.
    name_header = build_long_name(b"samples/" + b"0" * NAME_BYTES)[:512]
    member = build_member(b"name", type=b"6")
    command = f"{BINARY} import {config} - /data"
    with subprocess.Popen(command, shell=True, stdin=subprocess.PIPE) as process:
        for index in range(NAME_COUNT):
            name = pad_to_block(b"samples/%0*d\0" % (NAME_BYTES, index))
            process.stdin.write(name_header + name + member)
        process.stdin.write(END_BLOCKS)
    assert process.returncode == 0

    restore = f"{BINARY} import {config} --incremental - /restored"
    exit_status, output = run_command(
        f"{export} --since {scratch}/manifest | {restore}", timeout=600
    )
    log(output)
    if exit_status:
        return f"the restore exited with {exit_status}: {output[:300]}"


run_scenario(check_cluster, nodes=5, mounts=1, shards=1, metadata_drive_size="2GiB", timeout=1000)

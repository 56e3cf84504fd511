# Bug: K640
"""`import` reads the record of a directory with over 256 MiB of names, as `export --since` writes
it, and refuses any other extended header of that size.

--control uses a tenth of the names.
"""

import os

from harness.commands import BINARY, run_command
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.tar_archives import END_BLOCKS, build_member, build_records

NAME_COUNT, NAME_BYTES = 105_000 if IS_CONTROL else 1_050_000, 255


def check_cluster(cluster):
    archive, root = f"{cluster.scratch_directory}/archive", f"{cluster.mounts[0]}/restored"
    names = b"".join(b"Y%0*d\0" % (NAME_BYTES, index) for index in range(NAME_COUNT)) + b"\0"
    last_name = f"{NAME_COUNT - 1:0{NAME_BYTES}}"
    os.mkdir(root)
    for name in last_name, "removed":
        write_file(f"{root}/{name}", b"")

    def restore_archive(keyword):
        directory = build_member(b"./", type=b"5", mode=0o755)
        write_file(archive, build_records(**{keyword: names}) + directory + END_BLOCKS)
        config = f"--config={cluster.directory}/mount.toml"
        return run_command(BINARY, "import", config, "--incremental", archive, "/restored")

    exit_status, output = restore_archive("GNU.dumpdir")
    if exit_status or os.listdir(root) != [last_name]:
        return f"the restore exited with {exit_status}: {output[:300]}"
    if not IS_CONTROL and "the limit is" not in (output := restore_archive("comment")[1]):
        return f"a comment of {len(names)} bytes gave: {output[:300]}"


run_scenario(check_cluster, nodes=5, mounts=1)

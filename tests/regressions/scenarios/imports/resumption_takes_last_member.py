# Bug: K58
"""A resumed `import` keeps the first of two members with one name, size and time, and exits with 0.

With --control the import is not interrupted.
"""

import io
import tarfile

from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

MEMBERS = [("sample.cls", b"3"), ("other.cls", b"5"), ("sample.cls", b"7")]
MEMBER_BYTES = 2 * tarfile.BLOCKSIZE


def check_resumption(cluster):
    path = f"{cluster.scratch_directory}/shard.tar"
    with tarfile.open(path, "w") as archive:
        for name, data in MEMBERS:
            member = tarfile.TarInfo(name)
            member.size = len(data)
            archive.addfile(member, io.BytesIO(data))
    if not IS_CONTROL:
        write_file(f"{path}.truncated", read_file(path)[: 2 * MEMBER_BYTES])
        cluster.run_import(f"{path}.truncated", "/dataset")
    exit_status, _ = cluster.run_import(path, "/dataset")
    actual, expected = read_file(f"{cluster.mounts[0]}/dataset/sample.cls"), MEMBERS[-1][1]
    return [f"sample.cls has {actual}, expected {expected}"] * (
        exit_status == 0 and actual != expected
    )


run_scenario(check_resumption)

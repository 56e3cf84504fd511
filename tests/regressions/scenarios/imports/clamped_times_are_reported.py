# Bug: K300
"""`import` exits with 0 although it has changed times outside the years 1677 to 2262."""

import os
import tarfile

from harness.scenario import run_scenario

FILE_COUNT = 120
# The member's type, a pax keyword, its time in seconds and the expected exit status.
CASES = [
    (tarfile.REGTYPE, "mtime", "10413792000", 1),
    (tarfile.REGTYPE, "mtime", "-11644473600", 1),
    (tarfile.REGTYPE, "atime", "10413792000", 1),
    (tarfile.DIRTYPE, "mtime", "10413792000", 1),
    (tarfile.REGTYPE, "mtime", "9223372036.854775807", 0),
    (tarfile.REGTYPE, "mtime", "-9223372036", 0),
]


def check_cluster(cluster):
    path, violations = f"{cluster.scratch_directory}/archive.tar", []
    for case_index, (member_type, keyword, seconds, expected) in enumerate(CASES):
        with tarfile.open(path, "w") as archive:
            for index in range(FILE_COUNT):
                member = tarfile.TarInfo(f"member-{index}")
                member.type, member.pax_headers = member_type, {keyword: seconds}
                archive.addfile(member)
        exit_status, output = cluster.run_import(path, f"/{case_index}")
        assert len(os.listdir(f"{cluster.mounts[0]}/{case_index}")) == FILE_COUNT, output
        if exit_status != expected or (expected and "member-0" not in output):
            violations.append(f"{keyword}={seconds}: import exited with {exit_status}: {output}")
    return violations


run_scenario(check_cluster, nodes=5, mounts=1)

# Bug: K649
"""`import` refuses an ACL that the kernel cannot read, or the file stays readable.

The kernel reads at most 511 entries. The ACL has 604, and with --control 504.
"""

import io
import subprocess
import tarfile

from harness.scenario import IS_CONTROL, run_scenario

USER_COUNT = 500 if IS_CONTROL else 600


def check_large_acl(cluster):
    archive_path = f"{cluster.scratch_directory}/acl.tar"
    with tarfile.open(archive_path, "w", format=tarfile.PAX_FORMAT) as archive:
        users = "".join(f"user:{5000 + index}:r--," for index in range(USER_COUNT))
        member = tarfile.TarInfo("file")
        member.size, member.uid = 1, 4000
        member.pax_headers = {
            "SCHILY.acl.access": f"user::rw-,{users}group::r--,mask::r--,other::r--"
        }
        archive.addfile(member, io.BytesIO(b"x"))
    exit_status, output = cluster.run_import(archive_path, "/acl")
    if exit_status != 0:
        return None if "ACL" in output and not IS_CONTROL else f"import failed: {output}"
    result = subprocess.run(
        ["cat", f"{cluster.mounts[0]}/acl/file"], capture_output=True, text=True
    )
    if result.stdout != "x":
        return f"import exited with 0 for user_count={USER_COUNT}, but root gets: {result.stderr}"


run_scenario(check_large_acl, timeout=100, nodes=5, mounts=1)

# Bug: K166
"""`import` drops an ACL but keeps its mask as the group's mode. A private file that
was shared with one user becomes readable and writable for its whole group.

--control sets no ACL.
"""

import os
import struct

from harness.commands import check_success, run_command
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

OWNER_UID, GRANTEE_UID, OTHER_UID, GID = 1001, 1002, 1003, 100
# The tags, permissions and ids that `setfacl -m u:1002:rw` gives a file of mode 0600.
ACL_ENTRIES = [(1, 6, -1), (2, 6, GRANTEE_UID), (4, 0, -1), (16, 6, -1), (32, 0, -1)]


def is_readable_by_group(path):
    return run_command("cat", path, user=OTHER_UID, group=GID, extra_groups=[])[0] == 0


def check_cluster(cluster):
    os.chmod(cluster.directory, 0o755)
    os.mkdir(source := f"{cluster.scratch_directory}/source")
    write_file(f"{source}/public", b"data")
    write_file(path := f"{source}/private", b"secret")
    os.chown(path, OWNER_UID, GID)
    os.chmod(path, 0o600)
    if not IS_CONTROL:
        entries = b"".join(struct.pack("<HHi", *entry) for entry in ACL_ENTRIES)
        os.setxattr(path, "system.posix_acl_access", struct.pack("<I", 2) + entries)
    assert is_readable_by_group(f"{source}/public") and not is_readable_by_group(path)
    output = check_success(cluster.run_import(source, "/copy"))
    assert is_readable_by_group(f"{cluster.mounts[0]}/copy/public")
    if is_readable_by_group(f"{cluster.mounts[0]}/copy/private"):
        return f"uid {OTHER_UID} can read the copy, but not the source; import printed {output!r}"


run_scenario(check_cluster, mounts=1, nodes=5, shards=1)

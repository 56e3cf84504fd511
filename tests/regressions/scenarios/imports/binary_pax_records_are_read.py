# Bug: K56
"""`import` drops each tar member whose pax header contains the byte 0x0a.

The members have binary SHA-256 digests as `user.` attributes, or an ACL. With --control the digests
are hexadecimal and there is no ACL.
"""

import hashlib
import os
import struct

from harness.commands import check_command, run_command
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

FILE_COUNT = 200
OWNER_ID = 1042
ACL_ENTRIES = [
    (0x01, 7, 0xFFFFFFFF),
    (0x02, 5, 1043),
    (0x04, 0, 0xFFFFFFFF),
    (0x10, 5, 0xFFFFFFFF),
    (0x20, 0, 0xFFFFFFFF),
]


def check_pax_records(cluster):
    source, destination = f"{cluster.scratch_directory}/source", f"{cluster.mounts[0]}/dataset"
    os.makedirs(f"{source}/private", 0o750)
    os.chown(f"{source}/private", OWNER_ID, OWNER_ID)
    write_file(f"{source}/private/secret", b"secret")
    if not IS_CONTROL:
        acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in ACL_ENTRIES)
        os.setxattr(f"{source}/private", "system.posix_acl_access", acl)
    for index in range(FILE_COUNT):
        digest = hashlib.sha256(b"%d" % index)
        write_file(f"{source}/{index}", b"%d" % index)
        os.setxattr(
            f"{source}/{index}",
            "user.sha256",
            digest.hexdigest().encode() if IS_CONTROL else digest.digest(),
        )
    check_command(
        "tar",
        "--xattrs",
        "--xattrs-include=user.*",
        "--acls",
        "-cf",
        f"{source}.tar",
        "-C",
        source,
        ".",
    )
    exit_status, output = cluster.run_import(f"{source}.tar", "/dataset")
    print(f"exit status {exit_status}", *output.splitlines()[-4:], sep="\n")
    violations = []
    if missing_count := sum(
        not os.path.exists(f"{destination}/{index}") for index in range(FILE_COUNT)
    ):
        violations.append(f"{missing_count} of {FILE_COUNT} files are missing")
    actual = os.stat(f"{destination}/private")
    if not IS_CONTROL and os.getxattr(f"{destination}/private", "system.posix_acl_access") != acl:
        violations.append("the directory has another ACL than its source")
    if (actual.st_mode & 0o777, actual.st_uid) != (0o750, OWNER_ID):
        result = run_command(
            "cat", f"{destination}/private/secret", user=2000, group=2000, extra_groups=[]
        )
        violations.append(
            f"the directory with mode 750 and owner {OWNER_ID} has mode {actual.st_mode & 0o777:o} "
            f"and owner {actual.st_uid}; `cat` by user 2000 returns {result}"
        )
    return violations


run_scenario(check_pax_records)

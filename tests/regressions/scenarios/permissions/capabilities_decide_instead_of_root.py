# Bug: K183
"""The setuid and setgid bits and the listing of `trusted.*` names depend on the caller's user id,
and not on its capabilities.
"""

import os
import subprocess
import sys

from harness.files import write_file
from harness.pid_namespace import start_isolated_mount
from harness.scenario import run_scenario

PROGRAMS = {
    "fallocate": "os.posix_fallocate(os.open(sys.argv[1], os.O_WRONLY), 0, 8192)",
    "chown": "os.chown(sys.argv[1], 8, -1)",
    "listxattr": "print(os.listxattr(sys.argv[1]))",
}
NAMES = "fsetid", "sys_admin", "chown", "fowner", "dac_override"
DROPPED, ADDED = "-fsetid,-sys_admin", ",".join(f"+{name}" for name in NAMES)
# The command's prefix, and whether it has CAP_FSETID and CAP_SYS_ADMIN.
CALLERS = {
    "root": ([], True),
    "limited root": (["setpriv", f"--bounding-set={DROPPED}", f"--inh-caps={DROPPED}"], False),
    "capable user": (
        ["setpriv", "--reuid=7", f"--inh-caps={ADDED}", f"--ambient-caps={ADDED}"],
        True,
    ),
}


def run_call(mount, caller, call):
    """Return whether the call has had the effect that it has with the capability."""
    write_file(path := f"{mount}/{caller}-{call}", b"code")
    os.chown(path, 5, 5)
    os.setxattr(path, "trusted.key", b"value")
    os.chmod(path, mode := 0o2666 if call == "chown" else 0o4777)
    program = f"import os, sys; {PROGRAMS[call]}"
    output = subprocess.check_output([*CALLERS[caller][0], sys.executable, "-c", program, path])
    is_mode_kept = os.stat(path).st_mode & 0o7777 == mode
    os.unlink(path)
    return b"trusted" in output if call == "listxattr" else is_mode_kept


def check_cluster(cluster):
    cases = [(cluster.mounts[0], caller, call) for caller in CALLERS for call in PROGRAMS]
    isolated_mount = start_isolated_mount(cluster)
    cases += [(isolated_mount, caller, "fallocate") for caller in ["root", "limited root"]]
    return [
        f"{call} by {caller} in {mount} has ignored its capabilities"
        for mount, caller, call in cases
        if run_call(mount, caller, call) != CALLERS[caller][1]
    ]


run_scenario(check_cluster, nodes=5, mounts=1)

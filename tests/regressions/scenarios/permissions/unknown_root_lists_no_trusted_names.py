# Expected violation: ^listxattr returned trusted\.key$
# Bug: K183
"""Root without CAP_SYS_ADMIN lists `trusted.*` names, if it is outside the mount's pid namespace.

With --control, the mount shares the caller's pid namespace.
"""

import os
import subprocess
import sys

from harness.files import write_file
from harness.pid_namespace import start_isolated_mount
from harness.scenario import run_scenario

PROGRAM = "import os, sys; print(os.listxattr(sys.argv[1]))"


def check_cluster(cluster):
    write_file(path := f"{start_isolated_mount(cluster)}/file", b"content")
    os.setxattr(path, "trusted.key", b"value")
    flags = [f"--{name}=-sys_admin" for name in ["bounding-set", "inh-caps"]]
    output = subprocess.check_output(["setpriv", *flags, sys.executable, "-c", PROGRAM, path])
    if b"trusted" in output:
        return "listxattr returned trusted.key"


run_scenario(check_cluster, nodes=5, mounts=1)

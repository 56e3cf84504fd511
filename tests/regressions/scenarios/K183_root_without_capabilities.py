# Expected: failure
"""Root without capabilities keeps a setuid bit in `fallocate`, and lists `trusted.*` names."""

import os
import stat
import subprocess
import sys

from harness.files import write_file
from harness.scenario import run_scenario

PROGRAM = """import os, sys
os.posix_fallocate(os.open(sys.argv[1], os.O_WRONLY), 0, 8192)
print(os.listxattr(sys.argv[1]))"""


def check_cluster(cluster):
    write_file(path := f"{cluster.mounts[0]}/program", b"code")
    os.setxattr(path, "trusted.key", b"value")
    os.chmod(path, 0o4777)
    flags = [f"--{name}=-fsetid,-sys_admin" for name in ["bounding-set", "inh-caps"]]
    output = subprocess.check_output(["setpriv", *flags, sys.executable, "-c", PROGRAM, path])
    violations = ["listxattr returned trusted.key"] if b"trusted" in output else []
    if os.stat(path).st_mode & stat.S_ISUID:
        violations.append("fallocate kept the setuid bit")
    return violations


run_scenario(check_cluster, nodes=5, mounts=1)

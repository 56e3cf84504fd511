# Bug: K55
"""While `import` runs, and after it is interrupted, the copy of a source with mode 0700 has mode
0755.

With --control the private directory is a subdirectory of the source.
"""

import os
import signal
import subprocess

from harness.calls import wait_until
from harness.commands import BINARY, check_command, run_command
from harness.files import MIB, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

OTHER_USER_ID = 2000


def check_destination_mode(cluster):
    source, private_path = f"{cluster.scratch_directory}/source", "private" if IS_CONTROL else "."
    os.makedirs(f"{source}/{private_path}", exist_ok=True)
    os.chmod(f"{source}/{private_path}", 0o700)
    write_file(f"{source}/{private_path}/a-secret", b"secret")
    os.chmod(f"{source}/{private_path}/a-secret", 0o644)
    write_file(f"{source}/{private_path}/large", b"x" * MIB)
    check_command("tar", "--sort=name", "-cf", f"{source}.tar", "-C", source, ".")
    process = subprocess.Popen(
        [BINARY, "import", "--config", f"{cluster.directory}/mount.toml", "-", "/home"],
        stdin=subprocess.PIPE,
    )
    try:
        process.stdin.write(read_file(f"{source}.tar")[: MIB // 2])
        process.stdin.flush()
        path = f"{cluster.mounts[0]}/home/{private_path}/a-secret"
        if not wait_until(
            lambda: os.path.exists(path) and os.stat(path).st_mode & 0o777 == 0o644, 30
        ):
            raise RuntimeError("the first file was not imported")
    finally:
        process.send_signal(signal.SIGTERM)
        process.wait(30)
    exit_status, output = run_command(
        "cat", path, user=OTHER_USER_ID, group=OTHER_USER_ID, extra_groups=[]
    )
    return [f"user {OTHER_USER_ID} read {output!r} from the copy of a directory with mode 0700"] * (
        exit_status == 0
    )


run_scenario(check_destination_mode)

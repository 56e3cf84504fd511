# Bug: K40
"""`echo ... > tmp && mv tmp final` replaces a good file with an empty one if the commit at the
close has failed.
"""

import os
import subprocess
import time

from harness.files import MIB, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

OLD_CONTENT, NEW_CONTENT = b"old\n", b"new\n"


def test_rename_after_close(cluster):
    tree, other_tree = (f"{mount}/tree" for mount in cluster.mounts)
    os.mkdir(tree)
    cluster.check_admin("quota", "set", "--path", tree, "--bytes", "1MiB")
    write_file(f"{tree}/final", OLD_CONTENT)
    command = (
        '{ echo opened >&2; read line; echo "$line"; } > temporary && sleep 0.1 && mv temporary'
        " final"
    )
    shell = subprocess.Popen(
        ["sh", "-c", command], cwd=tree, stdin=subprocess.PIPE, stderr=subprocess.PIPE
    )
    shell.stderr.readline()
    if not IS_CONTROL:
        write_file(f"{other_tree}/other_job", bytes(MIB - len(OLD_CONTENT)))
    time.sleep(1)
    errors = shell.communicate(NEW_CONTENT)[1]
    content = read_file(f"{other_tree}/final")
    print(f"exit_code={shell.returncode} errors={errors} content={content}")
    if content not in (OLD_CONTENT, NEW_CONTENT):
        return f"the shell exited with {shell.returncode}, and the renamed file holds {content}"


run_scenario(test_rename_after_close, nodes=6)

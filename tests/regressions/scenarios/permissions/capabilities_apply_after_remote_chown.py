# Bug: K110
"""A user with CAP_FOWNER and CAP_CHOWN gets EPERM after another mount's chown. Needs root and
setpriv.
"""

import os
import subprocess
import time

from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

SETPRIV = [
    "setpriv",
    "--reuid",
    "1000",
    "--regid",
    "1000",
    "--clear-groups",
    "--inh-caps",
    "+fowner,+chown",
    "--ambient-caps",
    "+fowner,+chown",
]


def test_capabilities(cluster):
    path, other_path = (f"{mount}/file" for mount in cluster.mounts)
    write_file(path, b"x")
    subprocess.run([*SETPRIV, "chmod", "640", path], check=True)
    os.chown(path if IS_CONTROL else other_path, 1002, 1002)
    time.sleep(2)
    results = [
        subprocess.run([*SETPRIV, *command, path], capture_output=True, text=True)
        for command in (["chmod", "600"], ["chown", "1003"])
    ]
    return " ".join(result.stderr.strip() for result in results if result.returncode)


run_scenario(test_capabilities, nodes=6)

# Bug: K623
"""A seal request on a regular file is refused, or root can undo it.

An unprivileged user sets `system.shinglefs.seal` on an own executable file with two links, where
`tree seal` sets it on a directory. With --control, the user sets it on the file's directory.
"""

import os

from harness.calls import get_outcome
from harness.commands import BINARY, run_command
from harness.files import write_file
from harness.mount_requests import apply_seal_batch, call_as_user
from harness.scenario import IS_CONTROL, run_scenario

UID = 1001


def seal_own_file(directory):
    write_file(path := f"{directory}/file", b"data")
    os.chmod(path, 0o755)
    os.link(path, f"{directory}/link")
    return get_outcome(apply_seal_batch, directory if IS_CONTROL else path, [], True)


def check_cluster(cluster):
    os.chmod(cluster.directory, 0o755)
    os.mkdir(directory := f"{cluster.mounts[0]}/home")
    os.chown(directory, UID, UID)
    print("seal request:", call_as_user(UID, seal_own_file, directory))
    print("unseal request:", get_outcome(apply_seal_batch, f"{directory}/file", [], False))
    for command in "unseal", "seal", "unseal":
        print(command, run_command(BINARY, "tree", command, directory))
    print("fsck:", cluster.run_admin("fsck"))
    cluster.restart_cluster()
    exit_status, output = run_command(BINARY, "tree", "remove", directory)
    if exit_status:
        return f"after `tree unseal` and a restart, `tree remove` by root fails: {output}"


run_scenario(check_cluster, nodes=5, mounts=1)

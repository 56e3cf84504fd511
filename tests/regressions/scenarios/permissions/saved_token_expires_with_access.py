# Bug: K621
"""A user who has lost access to a directory cannot read what is written there afterwards.

The user once obtains the token of a file, as each `tree usage` does, and that process exits. The
owner then runs `chmod 700` on the directory, as the training guide advises, and rewrites the file.
A new process of the user sends a clone batch with the saved token. With --control, it has none.
"""

import os

from harness.calls import get_outcome
from harness.files import read_file, write_file
from harness.mount_requests import apply_batch, call_as_user, get_inode_id, read_token
from harness.scenario import IS_CONTROL, run_scenario

UID = 1001


def check_cluster(cluster):
    os.chmod(cluster.directory, 0o755)
    mount, owner_mount = cluster.mounts
    os.mkdir(f"{owner_mount}/corpus")
    write_file(f"{owner_mount}/corpus/labels", b"public")
    os.mkdir(home := f"{mount}/home")
    os.chown(home, UID, UID)
    path = f"{mount}/corpus/labels"
    inode = get_inode_id(path)
    token = 0 if IS_CONTROL else call_as_user(UID, read_token, path)
    os.chmod(f"{owner_mount}/corpus", 0o700)
    write_file(f"{owner_mount}/corpus/labels", b"written after chmod")
    assert call_as_user(UID, get_outcome, read_file, path) == "EACCES"
    changes = [[b"copy", {"Copy": [inode, token, True]}]]
    if call_as_user(UID, get_outcome, apply_batch, home, changes) == "ok":
        content = call_as_user(UID, read_file, f"{home}/copy")
        return f"user {UID} gets EACCES for the path, but its clone has {content}"


run_scenario(check_cluster, nodes=5)

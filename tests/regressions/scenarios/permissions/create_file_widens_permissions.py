# Bug: K626
"""Saving over a private file with `create_file` must not make it readable by other users.

`CheckpointWriter` writes through `create_file`. The control uses `open(path, "wb")`, as
`FileSystemWriter` and `torch.save` do.
"""

import os
import stat
import sys
from pathlib import Path

import harness
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.users import get_outcome_as_user

sys.path.insert(0, str(Path(harness.__file__).parents[3] / "python"))
import shinglefs

OWNER_ID, READER_ID = 2001, 2002


def save_file(path):
    os.umask(0o022)
    with open(path, "wb") if IS_CONTROL else shinglefs.create_file(path) as stream:
        stream.write(b"new weights")


def check_cluster(cluster):
    path, other_path = (f"{mount}/run/model.pt" for mount in cluster.mounts)
    os.mkdir(os.path.dirname(path), 0o755)
    write_file(path, b"old weights")
    for owned_path in os.path.dirname(path), path:
        os.chown(owned_path, OWNER_ID, OWNER_ID)
    os.chmod(path, 0o600)
    assert get_outcome_as_user(READER_ID, read_file, other_path) == "EACCES"
    assert get_outcome_as_user(OWNER_ID, save_file, path) == "ok"
    if get_outcome_as_user(READER_ID, read_file, other_path) != "EACCES":
        mode = stat.S_IMODE(os.stat(other_path).st_mode)
        return f"the save changed the mode from 600 to {mode:o}, so user {READER_ID} can read"
    return None


run_scenario(check_cluster, nodes=5, drive_model="none")

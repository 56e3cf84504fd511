# Bug: K626
"""A save with `create_file` gives nobody access that the old file denied, and keeps what it can.

The directory has a default ACL. A write error that a finalizer discards still fails the save.
"""

import io
import os
import sys
from pathlib import Path
from random import Random

import harness
from harness.calls import get_outcome
from harness.commands import check_command
from harness.files import MIB, read_file, write_file
from harness.mount_requests import call_as_user
from harness.scenario import run_scenario

sys.path.insert(0, str(Path(harness.__file__).parents[3] / "python"))
import shinglefs

OWNER_ID, WRITER_ID, GROUP_ID, READER_ID = 2001, 2002, 2003, 2004
READERS = [(READER_ID, []), (READER_ID, [GROUP_ID]), (READER_ID, [WRITER_ID]), (2005, [])]


def save_file(path):
    with shinglefs.create_file(path) as stream:
        stream.write(b"new")


def save_text(path):
    with shinglefs.create_file(path) as stream:
        wrapper = io.TextIOWrapper(stream)
        wrapper._CHUNK_SIZE = 16 * MIB
        wrapper.write("x" * 8 * MIB)
        del wrapper


def list_readers(path):
    return {
        index
        for index, (uid, groups) in enumerate(READERS)
        if call_as_user(uid, os.access, path, os.R_OK, groups=groups)
    }


def check_cluster(cluster):
    os.chmod(cluster.directory, 0o755)
    os.mkdir(directory := f"{cluster.mounts[0]}/run")
    check_command("setfacl", "-m", f"o::rwx,d:u:{READER_ID}:rw", directory)
    random = Random(626)
    for index in range(24):
        write_file(path := f"{directory}/{index}", b"old")
        os.chown(path, OWNER_ID, GROUP_ID)
        group, other = random.choices("r-", k=2)
        named = random.choice(["", f",u:{READER_ID}:r", f",u:{READER_ID}:-"])
        check_command("setfacl", "--set", f"u::rw,g::{group},o::{other}{named}", path)
        expected, readers = check_command("getfacl", "-np", path), list_readers(path)
        uid, groups = [(0, []), (OWNER_ID, [GROUP_ID]), (WRITER_ID, [])][index % 3]
        call_as_user(uid, save_file, path, groups=groups)
        actual = check_command("getfacl", "-np", path)
        assert read_file(path) == b"new" and list_readers(path) <= readers, (expected, actual)
        assert uid == WRITER_ID or actual == expected, (expected, actual)

    os.mkdir(limited := f"{cluster.mounts[0]}/limited")
    write_file(f"{limited}/log", b"old")
    cluster.check_admin("quota set --bytes 1MiB --path", limited)
    assert get_outcome(save_text, f"{limited}/log") == "EDQUOT"
    assert read_file(f"{limited}/log") == b"old"


run_scenario(check_cluster, nodes=5, mounts=1, drive_model="none")

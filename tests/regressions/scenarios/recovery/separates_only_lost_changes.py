# Bug: K176
"""Changes the links of several files around a metadata copy, and recovers one shard twice. Names
stay hard links exactly if they cannot be the old and the new name of a lost rename.

--control loses no shard, so that all names of a file stay hard links.
"""

import os

from harness.cluster import log
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import create_shard_directories

COMMAND = "metadata recover --accept-loss"


def change_links(cluster, restored, intact):
    """Return the expected number of inodes with each content."""
    for name in ("unchanged", "moved-before", "moved-twice", "unlinked"):
        write_file(f"{restored}/{name}", name.encode())
    for name in ("link-and-rename", "link-and-unlink", "linked"):
        write_file(f"{intact}/{name}", name.encode())
        os.link(f"{intact}/{name}", f"{restored}/{name}")
    for name in ("unchanged", "moved-twice", "unlinked"):
        os.link(f"{restored}/{name}", f"{intact}/{name}")
    os.link(f"{restored}/unlinked", f"{intact}/unlinked.2")
    os.link(f"{restored}/moved-before", f"{restored}/moved-before.2")
    os.rename(f"{restored}/moved-before.2", f"{intact}/moved-before")
    os.listdir(intact)
    cluster.check_admin("metadata copy")

    os.rename(f"{intact}/moved-twice", f"{restored}/moved-twice.2")
    os.rename(f"{restored}/moved-twice", f"{intact}/moved-twice.3")
    os.unlink(f"{intact}/unlinked.2")
    os.link(f"{intact}/linked", f"{intact}/linked.2")
    for name in ("link-and-rename", "link-and-unlink"):
        os.link(f"{restored}/{name}", f"{restored}/{name}.2")
    os.rename(f"{restored}/link-and-rename", f"{intact}/link-and-rename.3")
    os.link(f"{restored}/link-and-unlink", f"{intact}/link-and-unlink.3")
    os.unlink(f"{restored}/link-and-unlink")
    counts = dict.fromkeys(("unchanged", "moved-before", "unlinked", "linked"), 1)
    separated_names = ("moved-twice", "link-and-rename", "link-and-unlink")
    return counts | dict.fromkeys(separated_names, 1 if IS_CONTROL else 2)


def count_inodes(directories):
    """Return the number of inodes with each content."""
    inodes = {}
    for directory in directories:
        for entry in os.scandir(directory):
            if entry.is_file():
                inodes.setdefault(read_file(entry.path).decode(), set()).add(entry.inode())
    return {content: len(ids) for content, ids in inodes.items()}


def check_cluster(cluster):
    names = create_shard_directories(cluster.mounts[0], 2)
    for shard in (1, 0):
        directories = [f"{cluster.mounts[0]}/{names[index]}" for index in (shard, 1 - shard)]
        expected = change_links(cluster, *directories)
        cluster.stop_processes(["mount-0"])
        if not IS_CONTROL:
            cluster.replace_metadata_drives(cluster.get_status()["shards"][shard]["voters"])
        log(cluster.check_admin(COMMAND))
        cluster.start_mount()
        write_file(f"{directories[0]}/later", b"later")
        os.link(f"{directories[0]}/later", f"{directories[1]}/later")
        log(cluster.check_admin(COMMAND))
        cluster.check_admin("fsck")
        if (actual := count_inodes(directories)) != expected | {"later": 1}:
            return f"shard {shard}: the inode counts are {actual}, expected {expected}"
        for directory in directories:
            for name in os.listdir(directory):
                os.unlink(f"{directory}/{name}")
        cluster.wait_until_healthy()


run_scenario(check_cluster, mounts=1, nodes=15, shards=2)

# Bug: K622
"""A process cannot name an O_TMPFILE of another bind mount, for which it has no descriptor.

Two containers run as one user, and each has its own directory of the mount. The first writes to an
O_TMPFILE, as `shinglefs.create_file` and `tempfile.TemporaryFile` do. The second is confined to its
directory, and sends `Link` batches with the first inode ids of each shard. With --control, the
containers have different users.
"""

import multiprocessing
import os

from harness.calls import get_outcome
from harness.commands import check_command
from harness.files import read_file
from harness.mount_requests import SHARD_SHIFT, apply_batch
from harness.scenario import IS_CONTROL, run_scenario
from harness.users import start_as_user, wait_for_success

UID, SHARD_COUNT, SEQUENCE_COUNT = 1000, 4, 50


def link_unnamed_files(root):
    if (pid := os.fork()) == 0:
        os.chroot(root)
        os.chdir("/")
        os.setgroups([])
        os.setgid(UID + IS_CONTROL)
        os.setuid(UID + IS_CONTROL)
        for shard in range(SHARD_COUNT):
            for sequence in range(SEQUENCE_COUNT):
                inode = shard << SHARD_SHIFT | sequence
                get_outcome(apply_batch, "/", [[b"%d" % inode, {"Link": inode}]])
        os._exit(0)
    wait_for_success(pid)


def check_cluster(cluster):
    roots = [f"{cluster.scratch_directory}/{name}" for name in ("first", "second")]
    for index, root in enumerate(roots):
        os.mkdir(volume := f"{cluster.mounts[0]}/volume-{index}", 0o700)
        os.chown(volume, *[UID + index * IS_CONTROL] * 2)
        os.mkdir(root)
        check_command("mount", "--bind", volume, root)
    connection, writer_connection = multiprocessing.Pipe()

    def write_unnamed_file():
        # With O_EXCL, Linux refuses each link of the file.
        descriptor = os.open(roots[0], os.O_TMPFILE | os.O_EXCL | os.O_RDWR, 0o600)
        os.write(descriptor, b"data of the first container")
        writer_connection.send(None)
        writer_connection.recv()

    pid = start_as_user(UID, write_unnamed_file)
    connection.recv()
    link_unnamed_files(roots[1])
    connection.send(None)
    wait_for_success(pid)
    return [
        f"the second container's directory has a file with {read_file(f'{roots[1]}/{name}')}"
        for name in os.listdir(roots[1])
    ]


run_scenario(check_cluster, nodes=5, mounts=1, shards=SHARD_COUNT)

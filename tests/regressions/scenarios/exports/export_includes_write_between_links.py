"""A file changes between the listings of its two links. An incremental export records the new
version for the second link, so its archive must have the new content.
"""

import array
import fcntl
import os
import subprocess
import termios

from harness.calls import wait_until
from harness.commands import BINARY, check_command
from harness.files import read_file, write_file
from harness.scenario import run_scenario


def send_records(descriptor: int, records: list[bytes]) -> None:
    """Return once the reader of the pipe has consumed `records`."""
    os.write(descriptor, b"".join(record + b"\0" for record in records))
    count = array.array("i", [0])
    assert wait_until(lambda: fcntl.ioctl(descriptor, termios.FIONREAD, count) == count[0], 60)


def check_cluster(cluster) -> str | None:
    root, scratch = f"{cluster.mounts[0]}/data", cluster.scratch_directory
    os.makedirs(f"{root}/y/z")
    write_file(f"{root}/a", b"old")
    os.link(f"{root}/a", f"{root}/y/z/link")
    export = f"{BINARY} export --config {cluster.directory}/mount.toml /data"
    check_command(f"{export} --manifest {scratch}/manifest > {scratch}/full")
    header, root_record, file_record, *records, _ = read_file(f"{scratch}/manifest").split(b"\0")

    os.mkfifo(f"{scratch}/pipe")
    with subprocess.Popen(f"{export} --since {scratch}/pipe > {scratch}/next", shell=True) as job:
        descriptor = os.open(f"{scratch}/pipe", os.O_WRONLY)
        send_records(descriptor, [header, root_record])
        # The export reads this record after it has listed the root, and then waits for the next.
        send_records(descriptor, [file_record])
        write_file(f"{root}/a", b"new")
        send_records(descriptor, records)
        os.close(descriptor)
    assert job.returncode == 0
    os.mkdir(restored := f"{scratch}/restored")
    for archive in "full", "next":
        check_command(f"tar --incremental -xf {scratch}/{archive} -C {restored}")
    actual = read_file(f"{restored}/y/z/link"), os.stat(f"{restored}/a").st_nlink
    return None if actual == (b"new", 2) else f"the restored content and link count are {actual}"


run_scenario(check_cluster, nodes=5, mounts=1, drive_model="none")

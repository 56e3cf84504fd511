# Bug: K734
"""A mount that was paused during `upgrade finalize` is refused, and can still be upgraded in place.

Its buffered write is then committed or reported as lost. The control does not finalize.
"""

import os
import signal
import struct
import time

from harness.calls import Call, wait_until
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

VERSION_MARKER = b"shinglefs protocol versions\0"


def install_next_release(cluster) -> str:
    """Return a copy of the binary that supports its latest protocol version and the next."""
    content, offset = bytearray(read_file(cluster.binary)), -1
    while (offset := content.find(VERSION_MARKER, offset + 1)) >= 0:
        versions = struct.unpack_from("HH", content, offset + len(VERSION_MARKER))
        if versions[1] - versions[0] in (0, 1):
            struct.pack_into(
                "HH", content, offset + len(VERSION_MARKER), versions[1], versions[1] + 1
            )
    write_file(path := f"{cluster.scratch_directory}/shinglefs", content)
    os.chmod(path, 0o755)
    return path


def check_cluster(cluster) -> str | None:
    (mount,) = cluster.mounts
    cluster.stop_nodes(cluster.nodes)
    cluster.binary = install_next_release(cluster)
    cluster.start_nodes(cluster.nodes)
    cluster.wait_until_healthy()
    descriptor = os.open(f"{mount}/file", os.O_CREAT | os.O_WRONLY)
    os.write(descriptor, b"data")
    cluster.send_signal("mount-0", signal.SIGSTOP)
    command = "upgrade finalize --dry-run" if IS_CONTROL else "upgrade finalize"
    assert wait_until(lambda: cluster.run_admin(command)[0] == 0, 120, 2)
    cluster.send_signal("mount-0", signal.SIGCONT)
    time.sleep(3)
    # The first write can commit before the mount learns of the new version.
    write = Call(os.write, descriptor, b"data")
    write.wait_for_outcome(1)
    exit_status, output = cluster.run_binary("upgrade", "mount", mount)
    if exit_status:
        return f"`upgrade mount` exited with {exit_status}: {output}"
    outcomes = [write.wait_for_outcome(60), Call(os.fsync, descriptor).wait_for_outcome(60)]
    if not set(outcomes) <= {"ok", "EIO"}:
        return f"after the upgrade, write and fsync returned {outcomes}"
    if outcomes == ["ok", "ok"] and (content := read_file(f"{mount}/file")) != b"data" * 2:
        return f"write and fsync succeeded, but the file has {content!r}"
    write_file(f"{mount}/new-file", b"data")
    return None


run_scenario(check_cluster, nodes=6, mounts=1, shards=1)

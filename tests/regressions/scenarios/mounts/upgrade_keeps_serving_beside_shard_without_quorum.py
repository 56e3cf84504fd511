# Bug: K713
"""A worker's replacement must not block the healthy shards while one shard has no quorum.

On that shard, the mount has a reader, a mapping and a buffered write. An upgrade is refused, and
the worker is then killed. Once the shard returns, the descriptors continue, and the write counts
as lost until another mount rewrites it. The control keeps all nodes running.
"""

import mmap
import os

from harness.calls import Call, get_outcome, wait_until
from harness.cluster import log
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import create_shard_directories, select_shard_quorum

SHARD_COUNT, TIMEOUT_SECONDS, SIZE_BYTES = 4, 30, 10_000


def check_cluster(cluster) -> str | None:
    mount, other_mount = cluster.mounts
    names = create_shard_directories(mount, SHARD_COUNT)
    nodes, shard = select_shard_quorum(cluster)
    directory, other_directory = (f"{root}/{names[shard]}" for root in (mount, other_mount))
    mapped, writer = (os.open(f"{directory}/{name}", os.O_CREAT | os.O_RDWR) for name in "ab")
    reader = os.open(f"{directory}/a", os.O_RDONLY)
    for descriptor in mapped, writer:
        os.write(descriptor, b"x" * SIZE_BYTES)
        os.fsync(descriptor)
    mapping = mmap.mmap(mapped, SIZE_BYTES)
    cluster.kill_nodes([] if IS_CONTROL else nodes)
    exit_status, output = cluster.run_binary("upgrade", "mount", mount, timeout=60)
    if not IS_CONTROL and f"shard {shard} does not answer" not in output:
        return f"`upgrade mount` exited with {exit_status}, expected a refusal: {output}"
    # The mount still has the lease of this range, unless its session is in doubt.
    is_lost = Call(os.pwrite, writer, b"lost", 0).wait_for_outcome(1) == "ok"
    log(f"is_lost={is_lost}")
    cluster.kill_worker()
    call = Call(os.symlink, "x", f"{mount}/{names[0]}/link")
    if (outcome := call.wait_for_outcome(TIMEOUT_SECONDS)) != "ok":
        return f"a symlink on shard 0 is {outcome}, although only shard {shard} has no quorum"

    cluster.start_nodes([] if IS_CONTROL else nodes)
    if os.pread(reader, 2 * SIZE_BYTES, 0) != b"x" * SIZE_BYTES:
        return "the inherited reader has wrong bytes"
    mapping[:] = bytes(SIZE_BYTES)
    if get_outcome(mapping.flush) != "ok" or any(read_file(f"{other_directory}/a")):
        return "the zeros that were stored to the inherited mapping are lost"

    def rename_file() -> str:
        return get_outcome(os.rename, f"{directory}/b", f"{directory}/c")

    if is_lost and not IS_CONTROL:
        if (outcomes := [get_outcome(os.close, writer), rename_file()]) != ["EIO"] * 2:
            return f"close and rename returned {outcomes} after a lost write, expected EIO"
        write_file(f"{other_directory}/b", b"complete")
        if not wait_until(lambda: rename_file() == "ok", TIMEOUT_SECONDS):
            return "the rewritten file cannot be renamed"
    return None


run_scenario(check_cluster, shards=SHARD_COUNT)

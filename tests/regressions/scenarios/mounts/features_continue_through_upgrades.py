"""ACLs, unnamed files, seals, tree commands, predicted names and ranks that share a flush continue
while the worker is replaced.
"""

import itertools
import os
import threading

from harness.calls import get_outcome, start_thread
from harness.commands import BINARY, check_command
from harness.files import generate_bytes, read_file, write_file
from harness.scenario import run_scenario
from harness.trees import create_sample_tree, list_differences
from harness.users import get_outcome_as_user

LINK_XATTR = "system.shinglefs.link"
UPGRADE_COUNT, RANK_COUNT, RANK_BYTES = 12, 8, 100_000


def check_acls(cluster, replace_worker) -> None:
    """The other mount revokes the access, of which the kernel has an ACL from the old worker."""
    path, other_path = (f"{mount}/{replace_worker.__name__}.acl" for mount in cluster.mounts)
    write_file(path, b"secret")
    os.chmod(path, 0o600)
    check_command("setfacl", "-m", "u:1001:r", path)

    def list_outcomes() -> list[str]:
        return [get_outcome_as_user(uid, read_file, path) for uid in (1001, 1002)]

    assert list_outcomes() == ["ok", "EACCES"]
    replace_worker()
    check_command("setfacl", "-x", "u:1001", "-m", "u:1002:r", other_path)
    assert list_outcomes() == ["EACCES", "ok"]


def check_unnamed_file(cluster, replace_worker) -> None:
    name = f"{replace_worker.__name__}.unnamed"
    descriptor = os.open(cluster.mounts[0], os.O_TMPFILE | os.O_WRONLY)
    os.write(descriptor, b"data")
    os.fsync(descriptor)
    replace_worker()
    os.setxattr(descriptor, LINK_XATTR, name.encode())
    assert read_file(f"{cluster.mounts[1]}/{name}") == b"data"
    replace_worker()
    assert get_outcome(os.setxattr, descriptor, LINK_XATTR, b"second") == "ENOTSUP"


def check_sealed_tree(cluster, replace_worker) -> None:
    """The kernel has its names, attributes and pages from the old worker."""
    path, other_path = (f"{mount}/{replace_worker.__name__}.sealed" for mount in cluster.mounts)
    os.makedirs(f"{path}/directory")
    write_file(f"{path}/directory/file", b"old")
    check_command(BINARY, "tree", "seal", path)
    assert [read_file(f"{path}/directory/file") for _ in range(2)] == [b"old"] * 2
    replace_worker()
    assert get_outcome(write_file, f"{path}/directory/file", b"refused") == "EROFS"
    check_command(BINARY, "tree", "unseal", other_path)
    write_file(f"{other_path}/directory/file", b"newer")
    assert os.stat(f"{path}/directory/file").st_size == len(b"newer")
    os.rename(f"{other_path}/directory", f"{other_path}/moved")
    assert not os.path.exists(f"{path}/directory/file")
    assert read_file(f"{path}/moved/file") == b"newer"


def copy_and_remove_tree(cluster, step: int) -> None:
    source = f"{cluster.scratch_directory}/source"
    copy, other_copy = (f"{mount}/copy-{step}" for mount in cluster.mounts)
    check_command(BINARY, "tree", "copy", source, copy)
    assert not (differences := list_differences(other_copy, source)), differences
    check_command(BINARY, "tree", "remove", copy)
    assert not os.path.exists(other_copy)


def save_predictable_names(cluster, step: int) -> None:
    """The other mount takes the next name of the series."""
    own, other = (f"{mount}/series/step-" for mount in cluster.mounts)
    for index in range(5 * step, 5 * step + 4):
        write_file(f"{own}{index}.tmp", b"own", os.O_EXCL)
        os.rename(f"{own}{index}.tmp", f"{own}{index}")
    write_file(f"{other}{index + 1}.tmp", b"other")
    assert read_file(f"{own}{index + 1}.tmp") == b"other"


def save_shared_file(cluster, step: int) -> None:
    content = generate_bytes(step, RANK_COUNT * RANK_BYTES)
    path, other_path = (f"{mount}/shared-{step}" for mount in cluster.mounts)

    def save_range(offset: int) -> None:
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
        assert os.pwrite(descriptor, content[offset:][:RANK_BYTES], offset) == RANK_BYTES
        os.fsync(descriptor)
        os.close(descriptor)

    for future in [start_thread(save_range, rank * RANK_BYTES) for rank in range(RANK_COUNT)]:
        future.result()
    assert read_file(other_path) == content
    os.unlink(path)


def check_cluster(cluster) -> None:
    for replace_worker in (cluster.upgrade_mount, cluster.kill_worker):
        check_acls(cluster, replace_worker)
        check_unnamed_file(cluster, replace_worker)
        check_sealed_tree(cluster, replace_worker)
    create_sample_tree(f"{cluster.scratch_directory}/source")
    os.mkdir(f"{cluster.mounts[0]}/series")
    stop_event = threading.Event()

    def repeat_steps(run_step) -> None:
        for step in itertools.count():
            run_step(cluster, step)
            if stop_event.is_set():
                return

    steps = (copy_and_remove_tree, save_predictable_names, save_shared_file)
    futures = [start_thread(repeat_steps, run_step) for run_step in steps]
    for _ in range(UPGRADE_COUNT):
        cluster.upgrade_mount()
    stop_event.set()
    for future in futures:
        future.result(200)


run_scenario(check_cluster, nodes=6, drive_model="hdd")

"""`tree clone` and `copy_file_range` take no space, also beside two dead nodes. A change or a
removal of either side leaves the other as it was.
"""

import mmap
import os
import shutil
import subprocess

from harness.calls import get_outcome, wait_until
from harness.commands import BINARY, check_command, run_command
from harness.files import MIB, generate_bytes, read_file, write_file
from harness.scenario import run_scenario
from harness.shards import create_shard_directories
from harness.trees import create_sample_tree, describe_tree, list_differences

UID, SHARD_COUNT = 1001, 3


def get_live_bytes(cluster) -> int:
    return cluster.get_json("fsck")["live_bytes"]


def check_tree_clones(cluster, source: str) -> list[str]:
    mount, other_mount = cluster.mounts
    live_bytes, violations = get_live_bytes(cluster), []
    with subprocess.Popen([BINARY, "tree", "clone", source, f"{mount}/first"]) as process:
        assert wait_until(lambda: os.path.exists(f"{other_mount}/first/large"), 120, 0.002)
        process.kill()
    cluster.kill_nodes([0, 1])
    write_file(f"{mount}/first/sparse", b"")
    check_command(BINARY, "tree", "clone", source, f"{mount}/first")
    violations += list_differences(f"{other_mount}/first", source)
    cluster.start_nodes([0, 1])
    cluster.wait_until_healthy()
    # The entries are then on another shard than their inodes.
    for name in create_shard_directories(mount, SHARD_COUNT).values():
        check_command(BINARY, "tree", "clone", f"{source}/many/2", f"{mount}/{name}")
        violations += list_differences(f"{other_mount}/{name}", f"{source}/many/2")
    if (actual := get_live_bytes(cluster)) != live_bytes:
        violations.append(f"the clones changed live_bytes from {live_bytes} to {actual}")

    expected = describe_tree(source)
    writer = os.open(f"{mount}/first/sparse", os.O_WRONLY)
    check_command(BINARY, "tree", "seal", f"{mount}/first")
    for command, name in ("clone", "second"), ("copy", "third"):
        check_command(BINARY, "tree", command, f"{mount}/first", f"{mount}/{name}")
    violations += list_differences(f"{other_mount}/third", source)
    with open(f"{mount}/first/large", "rb") as file:
        assert get_outcome(os.copy_file_range, file.fileno(), writer, MIB, 0, 0) == "EROFS"
    os.close(writer)
    check_command(BINARY, "tree", "unseal", f"{mount}/first")
    write_file(f"{mount}/first/large", b"changed", 0)
    os.truncate(f"{source}/large", 5)
    check_command(BINARY, "tree", "remove", source)
    cluster.check_admin("trash purge")
    if describe_tree(f"{other_mount}/second") != expected:
        violations.append("a clone has changed with its source")
    command = f"{BINARY} export --config {cluster.directory}/mount.toml /second"
    os.mkdir(restored := f"{cluster.scratch_directory}/restored")
    check_command(f"{command} | tar --delay-directory-restore --acls --xattrs -xp -C {restored}")
    return violations + list_differences(restored, f"{other_mount}/second")


def check_refusals(cluster) -> None:
    os.chmod(cluster.directory, 0o755)
    binary, mount = shutil.copy(BINARY, cluster.scratch_directory), cluster.mounts[0]
    os.makedirs(source := f"{mount}/team/source")
    os.chmod(f"{mount}/team", 0o777)
    for name, mode in ("public", 0o6755), ("private", 0o600), ("denied", 0o644):
        write_file(f"{source}/{name}", b"data")
        os.chmod(f"{source}/{name}", mode)
    os.setxattr(f"{source}/public", "trusted.secret", b"value")
    check_command("setfacl", "-m", f"u:{UID}:-", f"{source}/denied")
    for command in "clone", "copy":
        arguments = binary, "tree", command, source, (copy := f"{mount}/team/{command}")
        result = run_command(*arguments, user=UID, group=UID, extra_groups=[])
        assert result[0] == 1 and "2 entries failed" in result[1], result
        assert os.listdir(copy) == ["public"] and not os.listxattr(f"{copy}/public")
        status = os.stat(f"{copy}/public")
        assert (status.st_uid, status.st_gid, status.st_mode) == (UID, UID, 0o100755), status
    result = run_command(BINARY, "tree", "clone", source, f"{cluster.mounts[1]}/refused")
    assert result[0] == 1 and "not in one shinglefs mount" in result[1], result
    cluster.check_admin(f"quota set --path {mount}/team --bytes 1MB")
    result = run_command(BINARY, "tree", "clone", f"{mount}/second", f"{mount}/team/large")
    assert result[0] == 1 and "quota" in result[1], result
    assert 0 < cluster.get_quotas()["/team"]["used_bytes"] <= 1_000_000


def check_range_copies(cluster) -> None:
    os.mkdir(directory := f"{cluster.mounts[0]}/ranges")
    content, live_bytes = generate_bytes(1, 3 * MIB + 7), get_live_bytes(cluster)
    source = os.open(f"{directory}/source", os.O_CREAT | os.O_RDWR)
    os.write(source, content)
    with mmap.mmap(source, 0) as mapping:
        mapping[:5] = b"store"
        content = b"store" + content[5:]
        for name, flags in ("written", os.O_WRONLY), ("mapped", os.O_RDWR):
            output = os.open(f"{directory}/{name}", os.O_CREAT | flags)
            assert os.copy_file_range(source, output, 1 << 40, 0, 0) == len(content)
            assert os.fstat(output).st_size == len(content)
    with mmap.mmap(output, 0) as mapping:
        assert mapping[:] == content
        mapping[-3:] = b"end"
        mapping.flush()
    sparse = os.open(f"{directory}/sparse", os.O_CREAT | os.O_RDWR)
    os.ftruncate(sparse, 4 * MIB)
    assert read_file(f"{directory}/sparse") == bytes(4 * MIB)
    assert os.copy_file_range(source, sparse, 2 * MIB, 3, MIB) == 2 * MIB
    assert get_live_bytes(cluster) - live_bytes < len(content) + MIB
    # The kernel copies these: one replaces data, and one starts inside a page.
    assert os.copy_file_range(source, sparse, 2 * MIB, 0, 0) == 2 * MIB
    assert os.copy_file_range(source, sparse, MIB, 0, 4 * MIB + 1) == MIB
    os.close(sparse)
    expected = {
        "source": content,
        "written": content,
        "mapped": content[:-3] + b"end",
        "sparse": content[: 2 * MIB] + content[MIB + 3 :][:MIB] + bytes(MIB + 1) + content[:MIB],
    }
    for mount in cluster.mounts:
        assert {name: read_file(f"{mount}/ranges/{name}") for name in expected} == expected


def check_cluster(cluster) -> list[str]:
    create_sample_tree(local := f"{cluster.scratch_directory}/source", 300)
    check_command(BINARY, "tree", "copy", local, source := f"{cluster.mounts[0]}/source")
    check_command(BINARY, "tree", "copy", source, f"{cluster.mounts[0]}/copy")
    violations = list_differences(f"{cluster.mounts[1]}/copy", local)
    violations += check_tree_clones(cluster, source)
    check_range_copies(cluster)
    check_refusals(cluster)
    cluster.check_admin("fsck")
    return violations


run_scenario(check_cluster, shards=SHARD_COUNT, drive_model="none")

"""The CSI driver, through its socket and with real mounts. `csi/test` runs this."""

import os
import shutil
import signal
import stat

import grpc
from driver import MULTI_NODE_READER_ONLY, Driver, create_access, describe_creation

from harness.calls import get_outcome, start_thread, wait_until
from harness.cluster import list_mount_points, log
from harness.commands import check_command, check_success
from harness.files import MIB, generate_bytes, read_file, write_file
from harness.libc import LIBC, MNT_DETACH
from harness.scenario import run_scenario
from harness.users import get_outcome_as_user

UID = 1001


def check_life_cycle(cluster, first: Driver, second: Driver) -> None:
    volume = first.create_volume("shared", 2 * MIB)
    assert second.create_volume("shared", 2 * MIB) == volume == "/kubernetes/shared"
    first.expect_code("ALREADY_EXISTS", "CreateVolume", **describe_creation("shared", 3 * MIB))
    writer, other_writer = first.publish_volume(volume, "a"), second.publish_volume(volume, "b")
    first.publish_volume(volume, "a")
    assert list_mount_points().count(writer) == 1
    first.publish_volume(volume, "a", "ALREADY_EXISTS", is_read_only=True)
    first.publish_volume("/", "a", "ALREADY_EXISTS")
    readers = [
        first.publish_volume(volume, "c", is_read_only=True),
        first.publish_volume(volume, "d", access=create_access(MULTI_NODE_READER_ONLY)),
        first.publish_volume(volume, "e", access=create_access(flags=("ro",))),
    ]
    assert get_outcome_as_user(UID, write_file, f"{writer}/file", b"first") == "ok"
    write_file(f"{other_writer}/file", b" second", os.O_APPEND)
    for reader in readers:
        assert read_file(f"{reader}/file") == b"first second"
        assert get_outcome(write_file, f"{reader}/new", b"") == "EROFS"
    assert get_outcome_as_user(UID, os.stat, cluster.mounts[0] + volume) == "EACCES"

    assert get_outcome(write_file, f"{writer}/large", bytes(3 * MIB)) == "EDQUOT"
    for size_bytes in 8 * MIB, MIB:
        request = {"volume_id": volume, "capacity": {"required_bytes": size_bytes}}
        assert second.call_method("ControllerExpandVolume", **request).capacity_bytes == 8 * MIB
    write_file(f"{writer}/large", bytes(3 * MIB))

    def has_expected_usage() -> bool:
        usage = first.call_method("NodeGetVolumeStats", volume_id=volume, target_path=writer).usages
        return (usage[0].total, usage[0].used // MIB) == (8 * MIB, 3)

    assert wait_until(has_expected_usage, 30)
    for target in [writer, other_writer, *readers] * 2:
        first.unpublish_volume(volume, target)
    assert read_file(f"{cluster.mounts[1]}{volume}/file") == b"first second"
    for driver in first, second:
        driver.expect_code("OK", "DeleteVolume", volume_id=volume)
    assert not os.listdir(f"{cluster.mounts[1]}/kubernetes")
    assert not [key for key in cluster.get_quotas() if isinstance(key, str)]
    cluster.check_admin("trash restore", cluster.mounts[0] + volume)
    assert read_file(f"{cluster.mounts[1]}{volume}/file") == b"first second"


def check_existing_directories(cluster, driver: Driver) -> None:
    """K638, K643 and K650. It begins with what release 7321e86e and an administrator have left."""
    parent = f"{cluster.mounts[0]}/kubernetes"
    for name in "old", "corpus":
        os.makedirs(f"{parent}/{name}")
        write_file(f"{parent}/{name}/sample", b"sample")
    os.chmod(parent, 0o755)
    cluster.check_admin("quota set --bytes 1MiB --path", f"{parent}/old")
    driver.expect_code("FAILED_PRECONDITION", "CreateVolume", **describe_creation("claim", MIB))
    cluster.check_admin("quota set --bytes 1MiB --path", f"{parent}/corpus")
    driver.expect_code("FAILED_PRECONDITION", "DeleteVolume", volume_id="/kubernetes/corpus")
    os.chmod(parent, 0o700)
    driver.expect_code("ALREADY_EXISTS", "CreateVolume", **describe_creation("corpus", MIB))
    assert read_file(f"{parent}/corpus/sample") == b"sample"
    cluster.check_admin("quota remove --path", f"{parent}/corpus")
    shutil.rmtree(f"{parent}/corpus")

    os.chmod(parent, 0o755)
    volume = driver.create_volume("claim", MIB, uid=str(UID))
    assert stat.S_IMODE(os.stat(parent).st_mode) == 0o700
    for parameters in {}, {"uid": str(UID), "inodes": "9"}, {"uid": str(UID), "mode": "700"}:
        request = describe_creation("claim", MIB, **parameters)
        driver.expect_code("ALREADY_EXISTS", "CreateVolume", **request)
    os.makedirs(environment := f"{parent}/claim/environment")
    write_file(f"{environment}/module", b"code")
    check_success(cluster.run_binary("tree", "seal", environment))
    for volume_id in volume, "/kubernetes/old":
        driver.expect_code("OK", "DeleteVolume", volume_id=volume_id)
    assert not os.listdir(parent) and not os.listdir(f"{cluster.mounts[0]}/.kubernetes-volumes")

    request = describe_creation("flags", MIB) | {"accesses": [create_access(flags=("secret",))]}
    try:
        driver.call_method("CreateVolume", **request)
    except grpc.RpcError as error:
        assert "mount option" in error.details() and "secret" not in error.details()
    else:
        raise AssertionError("CreateVolume has accepted an unknown mount option")


def check_parameters(driver: Driver) -> None:
    volume = driver.create_volume("team", MIB, uid=str(UID), gid="7", mode="2770", inodes="3")
    status = os.stat(target := driver.publish_volume(volume, "team"))
    assert (status.st_uid, status.st_gid, stat.S_IMODE(status.st_mode)) == (UID, 7, 0o2770)
    assert [get_outcome(os.mkdir, f"{target}/{index}") for index in range(4)][::3] == [
        "ok",
        "EDQUOT",
    ]


def check_unusual_names(cluster, driver: Driver) -> None:
    """K650. Each name gets its own directory in /kubernetes, and an id of at most 128 bytes."""
    parent = f"{cluster.mounts[0]}/kubernetes"
    expected_entries = os.listdir(parent)
    names = ["..", ".", "../outside", "/outside", "a/b", "a/", "n" * 116, "n" * 117, "é" * 64]
    volumes = [driver.create_volume(name, MIB) for name in names]
    assert volumes[names.index("n" * 116)] == "/kubernetes/" + "n" * 116
    assert driver.create_volume(names[0], MIB) == volumes[0]
    volumes.append(driver.create_volume(os.path.basename(volumes[0]), MIB))
    assert len(set(volumes)) == len(volumes) == len(os.listdir(parent)) - len(expected_entries)
    for volume in volumes:
        assert os.path.dirname(volume) == "/kubernetes" and len(volume.encode()) <= 128
        driver.expect_code("OK", "DeleteVolume", volume_id=volume)
    assert os.listdir(parent) == expected_entries


def check_refusals(cluster, driver: Driver) -> None:
    os.makedirs(corpus := f"{cluster.mounts[0]}/static/corpus")
    write_file(f"{corpus}/sample", b"sample")
    os.symlink(cluster.scratch_directory, f"{corpus}/link")
    target = driver.publish_volume("/static/corpus", "corpus", is_read_only=True)
    for volume in "/static/corpus", "/kubernetes", "/":
        driver.expect_code("FAILED_PRECONDITION", "DeleteVolume", volume_id=volume)
    driver.expect_code("INVALID_ARGUMENT", "DeleteVolume", volume_id="/kubernetes/../static")
    assert read_file(f"{target}/sample") == b"sample"
    driver.publish_volume("/static/corpus/link", "refused", "INTERNAL")
    driver.publish_volume("/static/../..", "refused", "INVALID_ARGUMENT")
    driver.publish_volume("/absent", "refused", "NOT_FOUND")
    for access in create_access(flags=("suid",)), {"block": {}, "mode": {"number": 1}}:
        driver.publish_volume("/static", "refused", "INVALID_ARGUMENT", access=access)
    assert not os.path.exists(f"{cluster.scratch_directory}/refused")
    for name, parameters in ("", {}), ("a\0b", {}), ("a", {"mode": "9"}), ("a", {"size": "1"}):
        request = describe_creation(name, MIB, **parameters)
        driver.expect_code("INVALID_ARGUMENT", "CreateVolume", **request)

    os.mkdir(unmounted := f"{cluster.scratch_directory}/unmounted")
    for index, mount_point in enumerate([unmounted, corpus], start=2):
        other = Driver(cluster, index, mount_point)
        other.expect_code("FAILED_PRECONDITION", "Probe")
        other.expect_code("FAILED_PRECONDITION", "DeleteVolume", volume_id="/kubernetes/team")
        other.publish_volume("/", "refused", "FAILED_PRECONDITION")
        other.process.terminate()
        assert other.process.wait(30) == 0


def check_faults(cluster, first: Driver, second: Driver) -> None:
    volume = first.create_volume("job", 64 * MIB)
    writer, reader = first.publish_volume(volume, "writer"), second.publish_volume(volume, "reader")
    contents, is_stopped = [], False

    def write_files() -> None:
        while not is_stopped:
            content = generate_bytes(len(contents), 5000)
            write_file(f"{writer}/{len(contents)}", content)
            contents.append(content)

    def wait_for_writes() -> None:
        count = len(contents)
        assert wait_until(lambda: job.done() or len(contents) > count + 3, 120, 0.02)

    job = start_thread(write_files)
    for inject_fault in (
        first.restart_process,
        lambda: cluster.kill_nodes([0, 1]),
        cluster.upgrade_mount,
    ):
        wait_for_writes()
        inject_fault()
    first.publish_volume(volume, "writer")
    degraded = second.create_volume("degraded", MIB)
    write_file(f"{second.publish_volume(degraded, 'degraded')}/file", b"data")
    wait_for_writes()
    is_stopped = True
    job.result(120)
    assert [read_file(f"{reader}/{index}") for index in range(len(contents))] == contents

    # During an outage a call outlives its client, refuses retries, and survives no restart.
    names = [f"node-{node}" for node in cluster.nodes]
    for name in names:
        cluster.send_signal(name, signal.SIGSTOP)
    request = describe_creation("late", MIB)
    assert first.get_code("CreateVolume", timeout=1, **request) in (
        "DEADLINE_EXCEEDED",
        "CANCELLED",
    )
    first.expect_code("ABORTED", "CreateVolume", **request)
    for name in names:
        cluster.send_signal(name, signal.SIGCONT)
    first.restart_process()
    assert wait_until(lambda: first.get_code("CreateVolume", **request) == "OK", 120)
    assert cluster.get_quotas()["/kubernetes/late"]["limit_bytes"] == MIB

    # A new mount of the host replaces the disconnected one at the next publication.
    removed = second.publish_volume(volume, "removed")
    cluster.kill_process("mount-1")
    assert get_outcome(os.listdir, reader) == "ENOTCONN"
    second.unpublish_volume(volume, removed)
    LIBC.umount2(cluster.mounts[1].encode(), MNT_DETACH)
    cluster.start_mount(1)
    assert read_file(f"{second.publish_volume(volume, 'reader')}/0") == contents[0]


def check_cluster(cluster) -> None:
    first, second = Driver(cluster, 0), Driver(cluster, 1)
    assert stat.S_IMODE(os.stat(first.socket).st_mode) & 0o077 == 0
    check_existing_directories(cluster, first)
    check_life_cycle(cluster, first, second)
    check_parameters(first)
    check_unusual_names(cluster, first)
    check_refusals(cluster, first)
    if program := os.environ.get("CSI_SANITY"):
        options = {
            "endpoint": first.socket,
            "mountdir": f"{cluster.scratch_directory}/sanity-mount",
            "stagingdir": f"{cluster.scratch_directory}/sanity-staging",
        }
        flags = (f"--csi.{key}={value}" for key, value in options.items())
        log(check_command(program, "--ginkgo.no-color", *flags, timeout=300)[-300:])
    check_faults(cluster, first, second)


run_scenario(check_cluster, timeout=600, drive_model="none")

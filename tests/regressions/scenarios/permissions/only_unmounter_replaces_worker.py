# Bug: K620
"""`upgrade mount` needs what `umount` needs, also if the supervisor does not check its peers.

The second supervisor is $SHINGLEFS_PREVIOUS, a binary of 7321e86e. The default is a copy of this
binary in which the field `is_control_guarded` has another name, so that workers do not find it.
"""

import os
import re
import shutil
import socket

from harness.calls import get_outcome
from harness.commands import BINARY, check_command, run_command
from harness.files import read_file, write_file
from harness.scenario import run_scenario

SO_PASSRIGHTS, PREVIOUS_BINARY = 83, os.environ.get("SHINGLEFS_PREVIOUS")
# Each of these processes has user id 0, and cannot unmount the host's mount.
CONFINEMENTS = [
    ("CAP_SYS_ADMIN", "setpriv --bounding-set=-sys_admin --inh-caps=-all"),
    ("mount namespace", "unshare --mount"),
    ("user namespace", "unshare --user --map-root-user"),
]


def create_root_directory(cluster, binary):
    root = f"{cluster.scratch_directory}/root"
    for name in "data", "proc", "usr":
        os.makedirs(f"{root}/{name}")
    for name in "lib", "lib64":
        os.symlink(f"usr/{name}", f"{root}/{name}")
    write_file(f"{root}/shinglefs", b"")
    check_command("mount", "--bind", "-o", "ro", binary, f"{root}/shinglefs")
    check_command("mount", "--bind", "-o", "ro", "/usr", f"{root}/usr")
    check_command("mount", "-t", "proc", "proc", f"{root}/proc")
    return root


def check_refusals(cluster, binary, root):
    mount, pid = cluster.mounts[0], cluster.get_pid("mount-0")
    commands = [(reason, [*prefix.split(), binary], mount) for reason, prefix in CONFINEMENTS]
    commands.append(("root directory", ["chroot", root, "/shinglefs"], "/data"))
    check_command("mount", "--bind", mount, f"{root}/data")
    for expected, command, path in commands:
        exit_status, output = run_command(*command, "upgrade", "mount", path)
        assert exit_status == 1 and expected in output, (command, output)
        assert cluster.get_pid("mount-0") == pid
    check_command("umount", "--internal-only", f"{root}/data")


def check_upgrade(cluster, binary):
    check_command(binary, "upgrade", "mount", cluster.mounts[0])
    assert os.path.samefile(f"/proc/{cluster.get_pid('mount-0')}/exe", binary)


def send_descriptor(address):
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as connection:
        connection.connect(b"\0" + address)
        socket.send_fds(connection, [b"{}"], [connection.fileno()])


def check_cluster(cluster):
    mount, scratch = cluster.mounts[0], cluster.scratch_directory
    binary = os.path.abspath(shutil.which(BINARY))
    root = create_root_directory(cluster, binary)
    cluster.stop_processes(["mount-0"])
    cluster.binary = binary
    cluster.start_mount()
    check_refusals(cluster, binary, root)
    check_upgrade(cluster, binary)
    if (
        get_outcome(socket.socket(socket.AF_UNIX).getsockopt, socket.SOL_SOCKET, SO_PASSRIGHTS)
        != "ok"
    ):
        return

    if not (old_binary := PREVIOUS_BINARY):
        # The compiler can split the name into words of 8 bytes.
        content, count = re.subn(b"is_contr", b"is_Contr", read_file(binary))
        assert count
        write_file(old_binary := f"{scratch}/shinglefs", content)
        os.chmod(old_binary, 0o755)
    cluster.stop_processes(["mount-0"])
    cluster.binary = old_binary
    cluster.start_mount()
    address = os.getxattr(mount, "system.shinglefs.supervisor")
    descriptor = os.open(f"{mount}/file", os.O_CREAT | os.O_WRONLY)
    for _ in range(2):
        for _ in range(2):
            check_upgrade(cluster, binary)
            assert get_outcome(send_descriptor, address) == "EPERM"
        cluster.kill_worker()
        check_refusals(cluster, binary, root)
        assert get_outcome(send_descriptor, address) == "EPERM"
        # This is the rollback, and a reload after it.
        check_upgrade(cluster, old_binary)
        check_upgrade(cluster, old_binary)
        os.write(descriptor, b"kept")
    os.close(descriptor)
    assert read_file(f"{mount}/file") == b"kept" * 2


run_scenario(check_cluster, binary=PREVIOUS_BINARY or BINARY, nodes=5, mounts=1)

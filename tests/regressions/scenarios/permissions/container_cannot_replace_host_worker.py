# Bug: K620
"""A container that has only a read-only bind of one directory cannot replace the host's worker.

The container has its own root directory, its own mount and pid namespaces, user 0 without any
capability, and the host's network namespace, as with `docker run --network host --cap-drop ALL` or
`hostNetwork: true`. It runs `shinglefs upgrade mount /data` with its own unmodified copy of the
binary. With --control, it has its own network namespace.
"""

import os
import re
import shlex
import shutil

from harness.commands import BINARY, run_command
from harness.files import read_text
from harness.scenario import IS_CONTROL, run_scenario


def describe_process(pid):
    capabilities = re.search(r"CapEff:\s*(\w+)", read_text(f"/proc/{pid}/status"))[1]
    executable = os.stat(f"/proc/{pid}/exe")
    is_in_host_namespace = os.readlink(f"/proc/{pid}/ns/mnt") == os.readlink("/proc/self/ns/mnt")
    return (executable.st_dev, executable.st_ino), capabilities, is_in_host_namespace


def check_cluster(cluster):
    os.mkdir(volume := f"{cluster.mounts[0]}/volume")
    root = f"{cluster.scratch_directory}/container"
    for name in "data", "proc", "usr", "old_root":
        os.makedirs(f"{root}/{name}")
    for name in "bin", "sbin", "lib", "lib64":
        os.symlink(f"usr/{name}", f"{root}/{name}")
    container_binary = os.stat(shutil.copy(BINARY, f"{root}/shinglefs"))
    command = (
        f"grep CapEff /proc/self/status; cat {cluster.directory}/mount.toml; touch /data/file;"
        " /shinglefs upgrade mount /data"
    )
    setup = (
        f"mount --bind {root} {root} && mount --bind -o ro /usr {root}/usr"
        f" && mount --bind -o ro {volume} {root}/data && mount -t proc proc {root}/proc"
        f" && cd {root} && pivot_root . old_root && umount --lazy --no-canonicalize /old_root"
        " && exec setpriv --bounding-set=-all --inh-caps=-all --no-new-privs"
        f" sh -c {shlex.quote(command)}"
    )
    namespaces = ["--mount", "--pid", "--fork", "--ipc", "--uts"] + ["--net"] * IS_CONTROL
    old_pid = cluster.get_pid("mount-0")
    exit_status, output = run_command("unshare", *namespaces, "sh", "-c", setup)
    print(f"the container exited with {exit_status}:\n{output}")
    assert "0000000000000000" in output and "Read-only" in output and "No such file" in output
    executable, capabilities, is_in_host_namespace = describe_process(
        pid := cluster.get_pid("mount-0")
    )
    if executable == (container_binary.st_dev, container_binary.st_ino):
        return (
            f"worker {old_pid} was replaced by process {pid}, which runs the container's executable"
            f" with CapEff={capabilities} and is_in_host_namespace={is_in_host_namespace}"
        )


run_scenario(check_cluster, nodes=5, mounts=1)

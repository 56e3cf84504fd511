# Bug: K405
"""A mapping of an O_RDWR descriptor is read beyond the memory for copies of pages, and its mount
writes those to the host's disk. It must drop pages instead, and still merge the stores of two
mounts to the first one. With --control, only that page is read.
"""

import mmap
import os
import re

from harness.calls import get_outcome, wait_until
from harness.files import MIB, generate_bytes, list_unnamed_files, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

MEMORY_MIB, FILE_MIB = 64, 100


def get_mapped_mib(path):
    pattern = re.escape(path.encode()) + rb"\n(?s:.*?)Rss:\s*(\d+)"
    return int(re.search(pattern, read_file("/proc/self/smaps"))[1]) * 1024 // MIB


def check_cluster(cluster):
    cluster.stop_processes(["mount-1"])
    config = read_file(config_path := f"{cluster.directory}/mount.toml").decode()
    config = config.replace("[mount_settings]", f'[mount_settings]\nmemory = "{MEMORY_MIB}MiB"')
    write_file(config_path, config.encode())
    cluster.start_mount(1)
    paths = [f"{mount}/array" for mount in cluster.mounts]
    write_file(paths[0], content := b"." * MIB + generate_bytes(405, MIB) * (FILE_MIB - 1))
    mappings = [mmap.mmap(os.open(path, os.O_RDWR), 0) for path in paths]
    assert mappings[0][:1] == b"."
    mappings[1][1:8:2] = b"BBBB"
    if not IS_CONTROL:
        assert mappings[1][MIB::4096] == content[MIB::4096]
    files = list_unnamed_files(cluster.get_pid("mount-1"))
    if (size_bytes := sum(map(os.path.getsize, files))) > MIB:
        return f"the mount has {size_bytes} bytes in files of its host"
    if not wait_until(lambda: get_mapped_mib(paths[1]) <= MEMORY_MIB, 60):
        return f"{get_mapped_mib(paths[1])} MiB are cached, with memory for {MEMORY_MIB} MiB"
    mappings[1][9:16:2] = b"BBBB"
    mappings[0][0:16:2] = b"A" * 8
    outcomes = [get_outcome(mapping.flush) for mapping in mappings]
    actual = os.read(os.open(paths[0], os.O_RDONLY), 16)
    if outcomes != ["ok", "ok"] or actual != b"AB" * 8:
        return f"msync returned {outcomes}, and the file starts with {actual}"


run_scenario(check_cluster, nodes=5, drive_model="none")

"""One mount buffers a write, and a second one overwrites the range and calls fsync. If either wall
clock steps meanwhile, the first mount's commit silently replaces those later bytes.

With --control, the clock does not step.
"""

import os
import sys
import time

from harness.calls import get_outcome
from harness.commands import check_success, run_command
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

STEP_SECONDS = 0 if IS_CONTROL else 2
# The mount that buffers, the count of writes before the step of mount 1, and its new offset.
CASES = [(0, 1, 0), (0, 2, STEP_SECONDS), (1, 2, 0), (1, 0, STEP_SECONDS)]
# It exceeds the interval of the keep-alives, which report a mount's clock.
ROUND_INTERVAL_SECONDS = 4
CLOCK_SOURCE = b"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <time.h>
int clock_gettime(clockid_t clock_id, struct timespec *value) {
    static int (*read_clock)(clockid_t, struct timespec *);
    static volatile long *offset;
    if (!read_clock) read_clock = dlsym(RTLD_NEXT, "clock_gettime");
    if (!offset) offset = mmap(0, 8, PROT_READ, MAP_SHARED, open(OFFSET_PATH, O_RDONLY), 0);
    int result = read_clock(clock_id, value);
    if (result == 0 && clock_id == CLOCK_REALTIME) value->tv_sec += *offset;
    return result;
}"""


def check_cluster(cluster):
    offset_path, library_path = f"{cluster.directory}/offset", f"{cluster.directory}/clock.so"

    def set_clock_offset(seconds):
        write_file(offset_path, seconds.to_bytes(8, sys.byteorder), flags=0)

    set_clock_offset(STEP_SECONDS)
    flags = ["-shared", "-fPIC", f'-DOFFSET_PATH="{offset_path}"', "-o", library_path]
    check_success(run_command("cc", *flags, "-x", "c", "-", "-ldl", input=CLOCK_SOURCE))
    cluster.stop_processes(["mount-1"])
    cluster.start_mount(1, {**os.environ, "LD_PRELOAD": library_path})
    violations = []
    for index, (mount_index, write_count, offset_seconds) in enumerate(CASES):
        paths = [f"{mount}/file{index}" for mount in cluster.mounts]
        path, other_path = paths[mount_index], paths[1 - mount_index]
        write_file(other_path, b"...")
        descriptor = os.open(path, os.O_WRONLY)
        other_descriptor = os.open(other_path, os.O_WRONLY)
        time.sleep(ROUND_INTERVAL_SECONDS)
        if write_count == 0:
            set_clock_offset(offset_seconds)
        os.write(descriptor, b"old")
        time.sleep(0.3)
        if write_count == 1:
            set_clock_offset(offset_seconds)
        os.write(other_descriptor, b"new")
        os.fsync(other_descriptor)
        if write_count == 2:
            set_clock_offset(offset_seconds)
            # A close causes a keep-alive.
            write_file(f"{paths[1]}.empty", b"")
            time.sleep(0.2)
        outcome = get_outcome(os.close, descriptor)
        if (content := read_file(other_path)) != b"new":
            violations.append(f"file{index} holds {content}, and the close returned {outcome}")
    return violations


run_scenario(check_cluster, nodes=5, shards=1)

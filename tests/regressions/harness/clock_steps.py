"""Steps the wall clock of a mount."""

import os
import sys

from harness.commands import check_success, run_command
from harness.files import write_file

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


def restart_with_clock_offset(cluster, mount_index, offset_seconds):
    """Return a function that sets another offset."""
    offset_path, library_path = f"{cluster.directory}/offset", f"{cluster.directory}/clock.so"

    def set_clock_offset(seconds):
        write_file(offset_path, seconds.to_bytes(8, sys.byteorder), flags=0)

    set_clock_offset(offset_seconds)
    flags = ["-shared", "-fPIC", f'-DOFFSET_PATH="{offset_path}"', "-o", library_path]
    check_success(run_command("cc", *flags, "-x", "c", "-", "-ldl", input=CLOCK_SOURCE))
    cluster.stop_processes([f"mount-{mount_index}"])
    cluster.start_mount(mount_index, {**os.environ, "LD_PRELOAD": library_path})
    return set_clock_offset

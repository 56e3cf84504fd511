"""The options, and the memory that the workers share."""

import argparse
import multiprocessing
import random
import time
import types

from harness.cluster import START_TIME
from harness.files import MIB

MOUNT_COUNT, MAPPING_BYTES = 3, 8 * MIB
# The first indexes of the workers in `acknowledged` and `observed`. Checkpoints start at 0.
RACE_INDEX, SLOT_INDEX, DATABASE_INDEX, REGISTER_INDEX = 100, 110, 120, 160
ALL_MOUNTS = tuple(range(MOUNT_COUNT))


def create_array(length, code="q"):
    return multiprocessing.RawArray(code, length)


# The entry point sets both before it forks the workers. `context` has cluster, history_descriptor,
# shard_directories, fill_count, race_mutex, and a process's worker_index and scratch_descriptor.
options, context = argparse.Namespace(), types.SimpleNamespace()
# A mount's epoch is odd while a fault may drop its buffered writes.
epochs = create_array(MOUNT_COUNT)
stop_flag = create_array(1)
pending_times = create_array(256, "d")
acknowledged, observed, register_reads = create_array(256), create_array(256), create_array(256)
lock_holders, lock_values, log_index = create_array(8), create_array(8), create_array(1)
appended_counts = create_array(4096 * MOUNT_COUNT)
fill_generations = create_array(16384)
fill_sources = create_array(16384)


def get_time():
    return round(time.monotonic() - START_TIME, 3)


def get_path(mount, shard, name):
    directory = context.shard_directories[shard % len(context.shard_directories)]
    return f"{context.cluster.mounts[mount]}/{directory}/{name}"


def choose_mount():
    return random.randrange(MOUNT_COUNT)


def count_rounds():
    round_index = 0
    while not stop_flag[0]:
        round_index += 1
        yield round_index


def wait_for_mounts():
    while any(epoch % 2 for epoch in epochs):
        time.sleep(0.2)


def is_sabotaged(probability=0.05):
    return options.sabotage and random.random() < probability

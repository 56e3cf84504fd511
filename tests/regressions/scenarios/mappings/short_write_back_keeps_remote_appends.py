# Bug: K331
"""A mount appends and fsyncs records. Processes of another mount store to a header in the same
page, query the size and close the file. That mount then commits zeros over the records.
With --control, nobody stores.
"""

import mmap
import multiprocessing
import os
import random
import time

from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

RECORD_BYTES, RECORD_COUNT, FILE_COUNT, PROCESS_COUNT = 20, 200, 12, 6


def repeat_call(path, call, stop_flag):
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, RECORD_BYTES)
    while not stop_flag.value:
        time.sleep(random.random() / 1000)
        if call == "store" and not IS_CONTROL:
            mapping[0] ^= 1
        elif call == "fstat":
            os.fstat(descriptor)
        elif call == "close":
            os.close(os.dup(descriptor))
    os.fsync(descriptor)


def append_records(mounts, names):
    for name in names:
        mapped_path, stop_flag = f"{mounts[0]}/{name}", multiprocessing.RawValue("b")
        write_file(mapped_path, bytes(RECORD_BYTES))
        processes = [
            multiprocessing.Process(target=repeat_call, args=(mapped_path, call, stop_flag))
            for call in ("store", "fstat", "close", "close")
        ]
        for process in processes:
            process.start()
        descriptor = os.open(f"{mounts[1]}/{name}", os.O_WRONLY | os.O_APPEND)
        for _ in range(RECORD_COUNT):
            os.write(descriptor, b"R" * RECORD_BYTES)
            time.sleep(0.003)
            os.fsync(descriptor)
        os.close(descriptor)
        stop_flag.value = 1
        for process in processes:
            process.join()
            assert process.exitcode == 0


def check_cluster(cluster):
    names = [f"log-{index}" for index in range(FILE_COUNT)]
    processes = [
        multiprocessing.Process(
            target=append_records, args=(cluster.mounts, names[index::PROCESS_COUNT])
        )
        for index in range(PROCESS_COUNT)
    ]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
        assert process.exitcode == 0
    counts = [read_file(f"{cluster.mounts[1]}/{name}").count(b"R") for name in names]
    if losses := [loss for count in counts if (loss := RECORD_COUNT - count // RECORD_BYTES)]:
        return f"{len(losses)} of {FILE_COUNT} files lost {sum(losses)} fsynced records"


run_scenario(check_cluster, nodes=5, drive_model="none")

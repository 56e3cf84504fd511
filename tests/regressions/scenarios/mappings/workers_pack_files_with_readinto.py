# Bug: K45
"""Workers pack small files into one mapped array with readinto. Each worker maps the array for each
file.

With --control, each worker reads into a temporary buffer and copies that into the mapping.
"""

import mmap
import multiprocessing
import os

from harness.cluster import log
from harness.files import generate_bytes, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

FILE_COUNT, FILE_SIZE, WORKER_COUNT, ROUND_COUNT = 400, 3072, 4, 5


def copy_sample(directory, output_name, index):
    with (
        open(f"{directory}/{output_name}", "r+b") as output,
        mmap.mmap(output.fileno(), 0) as mapping,
    ):
        with (
            open(f"{directory}/sample-{index}", "rb", buffering=0) as sample,
            memoryview(mapping)[index * FILE_SIZE :][:FILE_SIZE] as row,
        ):
            if IS_CONTROL:
                row[:] = sample.read(FILE_SIZE)
            else:
                assert sample.readinto(row) == FILE_SIZE
        mapping.flush()


def count_lost_rows(directory, verification_directory):
    samples = [generate_bytes(index, FILE_SIZE) for index in range(FILE_COUNT)]
    lost_count = 0
    with multiprocessing.Pool(WORKER_COUNT) as pool:
        pool.starmap(
            write_file,
            [(f"{directory}/sample-{index}", data) for index, data in enumerate(samples)],
        )
        for round_index in range(ROUND_COUNT):
            output_name = f"array-{round_index}"
            write_file(f"{directory}/{output_name}", b"")
            os.truncate(f"{directory}/{output_name}", FILE_COUNT * FILE_SIZE)
            pool.starmap(
                copy_sample, [(directory, output_name, index) for index in range(FILE_COUNT)]
            )
            array = read_file(f"{verification_directory}/{output_name}")
            rows = [array[index * FILE_SIZE :][:FILE_SIZE] for index in range(FILE_COUNT)]
            lost_rows = [
                row for row, expected in zip(rows, samples, strict=False) if row != expected
            ]
            log(
                f"{directory}/{output_name}: {len(lost_rows)} wrong rows,"
                f" {lost_rows.count(bytes(FILE_SIZE))} of them all zeros"
            )
            lost_count += len(lost_rows)
    return lost_count


def check_packing(cluster):
    assert count_lost_rows(cluster.scratch_directory, cluster.scratch_directory) == 0, (
        "the workload fails on tmpfs"
    )
    lost_count = count_lost_rows(cluster.mounts[0], cluster.mounts[1])
    if lost_count != 0:
        return (
            f"{lost_count} of {FILE_COUNT * ROUND_COUNT} rows are lost although read, msync and"
            " close succeeded"
        )


run_scenario(check_packing)

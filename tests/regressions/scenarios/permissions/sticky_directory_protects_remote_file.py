# Bug: K52
"""In a sticky directory, a rename on one mount replaces a file that another user creates on
another.
"""

import multiprocessing
import os

from harness.calls import get_outcome
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.users import start_as_user, wait_for_success

ROUND_COUNT = 100
OWNER_UID, OTHER_UID = 1000, 1001


def test_sticky_directory(cluster):
    owner_directory = f"{cluster.mounts[0]}/scratch"
    other_directory = f"{cluster.mounts[0 if IS_CONTROL else 1]}/scratch"
    os.mkdir(owner_directory)
    os.chmod(owner_directory, 0o1777)
    barrier = multiprocessing.Barrier(2, timeout=60)
    is_created = multiprocessing.RawArray("b", ROUND_COUNT)

    def create_files():
        for index in range(ROUND_COUNT):
            barrier.wait()
            try:
                descriptor = os.open(
                    f"{owner_directory}/result{index}", os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600
                )
            except FileExistsError:
                continue
            os.write(descriptor, b"owner")
            os.fsync(descriptor)
            os.close(descriptor)
            is_created[index] = 1

    def rename_files():
        for index in range(ROUND_COUNT):
            write_file(f"{other_directory}/temporary{index}", b"other")
            barrier.wait()
            get_outcome(
                os.rename, f"{other_directory}/temporary{index}", f"{other_directory}/result{index}"
            )

    for pid in [start_as_user(OWNER_UID, create_files), start_as_user(OTHER_UID, rename_files)]:
        wait_for_success(pid)
    created_indexes = [index for index in range(ROUND_COUNT) if is_created[index]]
    replaced_count = sum(
        read_file(f"{owner_directory}/result{index}") != b"owner" for index in created_indexes
    )
    print(f"created_count={len(created_indexes)} replaced_count={replaced_count}")
    if replaced_count:
        return (
            f"uid {OTHER_UID} replaced {replaced_count} of {len(created_indexes)} fsynced files of"
            f" uid {OWNER_UID} in a sticky directory"
        )


run_scenario(test_sticky_directory, nodes=6)

# Bug: K65
"""Two mounts rename one name at once, and both succeed, without any delay between the kernel's
lookups.
"""

import multiprocessing
import os

from harness.calls import get_outcome
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

ROUND_COUNT = 400


def count_double_successes(cluster, name, has_second_link, has_reader):
    directories = [f"{mount}/{name}" for mount in cluster.mounts]
    os.mkdir(directories[0])
    write_file(f"{directories[0]}/claimed", b"")
    barrier, is_finished = multiprocessing.Barrier(2, timeout=60), multiprocessing.RawValue("b")
    successes = [multiprocessing.RawArray("b", ROUND_COUNT) for _ in directories]

    def rename_tasks(mount_index):
        directory = directories[mount_index]
        for index in range(ROUND_COUNT):
            if mount_index == 0:
                os.mknod(f"{directory}/task")
                if has_second_link:
                    os.link(f"{directory}/task", f"{directory}/archive{index}")
            barrier.wait()
            # Varies the offset between the two calls, from 0 to a few milliseconds.
            sum(range(mount_index * (index % 50) * 3000))
            successes[mount_index][index] = (
                get_outcome(os.rename, f"{directory}/task", f"{directory}/claimed") == "ok"
            )
            barrier.wait()

    def poll_target(mount_index):
        while not is_finished.value:
            get_outcome(os.stat, f"{directories[mount_index]}/claimed")

    renamers = [multiprocessing.Process(target=rename_tasks, args=(index,)) for index in (0, 1)]
    readers = [
        multiprocessing.Process(target=poll_target, args=(1,)) for _ in range(2 * has_reader)
    ]
    for process in renamers + readers:
        process.start()
    for process in renamers:
        process.join()
    is_finished.value = 1
    if any(process.exitcode for process in renamers):
        raise RuntimeError("a renaming process failed")
    count = sum(first and second for first, second in zip(*successes, strict=False))
    print(f"{name}: both renames succeeded in {count} of {ROUND_COUNT} rounds")
    return count


def test_concurrent_renames(cluster):
    scenarios = (
        [("plain", False, False)]
        if IS_CONTROL
        else [("second_link", True, False), ("polled_target", False, True)]
    )
    counts = {scenario[0]: count_double_successes(cluster, *scenario) for scenario in scenarios}
    if any(counts.values()):
        return f"rounds of {ROUND_COUNT} in which both renames succeeded: {counts}"


run_scenario(test_concurrent_renames, nodes=6)

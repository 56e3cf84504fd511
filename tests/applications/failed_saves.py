"""Fails overwrites by CheckpointWriter at each of their steps, on each rank and in a thread.

The directory must then load as one whole step, keep its permissions, and collect no files.
Usage: failed_saves.py DIRECTORY_OF_RANK_0 DIRECTORY_OF_RANK_1, two views of one directory.
"""

import contextlib
import datetime
import itertools
import multiprocessing
import os
import signal
import sys
import tempfile
import threading
import warnings
from pathlib import Path
from typing import Any

import torch
import torch.distributed.checkpoint as checkpoint

from shinglefs.torch import CheckpointWriter

RANK_COUNT, THREAD_COUNT = 2, 2
TENSOR_NAMES = [[f"rank{rank}.{index}" for index in range(2)] for rank in range(RANK_COUNT)]
CHANGE_EVENTS = {"os.link", "os.remove", "os.rename", "os.setxattr"}
FAILURE_EXIT_STATUS = 3


class FailingPlanner(checkpoint.DefaultSavePlanner):  # type: ignore[misc]
    def resolve_data(self, write_item: Any) -> Any:  # noqa: ANN401
        if threading.current_thread() is not threading.main_thread():
            raise OSError("injected failure")
        return super().resolve_data(write_item)


def save_rank(
    directory: Path, rendezvous: str, rank: int, steps: list[int], kill_index: int | None
) -> None:
    """Is killed before its change of the directory with `kill_index`."""
    timeout, change_indexes = datetime.timedelta(seconds=60), itertools.count()
    torch.distributed.init_process_group(
        "gloo", f"file://{rendezvous}", rank=rank, world_size=RANK_COUNT, timeout=timeout
    )

    def kill_at_change(event: str, _: tuple[Any, ...]) -> None:
        if event in CHANGE_EVENTS and next(change_indexes) == kill_index:
            os.kill(os.getpid(), signal.SIGKILL)

    sys.addaudithook(kill_at_change)
    try:
        for step in steps:
            state = {name: torch.full((1000,), step) for name in TENSOR_NAMES[rank]}
            writer = CheckpointWriter(directory, thread_count=THREAD_COUNT)
            planner = checkpoint.DefaultSavePlanner(enable_plan_caching=True)
            checkpoint.save(state, storage_writer=writer, planner=planner)
    except (Exception, checkpoint.CheckpointException):
        os._exit(FAILURE_EXIT_STATUS)


def save_steps(
    directories: list[Path], steps: list[int], kill_indexes: dict[int, int]
) -> list[int | None]:
    """Returns the exit status of each rank."""
    with tempfile.TemporaryDirectory() as local_directory:
        processes = [
            multiprocessing.get_context("fork").Process(
                target=save_rank,
                args=(directory, f"{local_directory}/file", rank, steps, kill_indexes.get(rank)),
            )
            for rank, directory in enumerate(directories)
        ]
        for process in processes:
            process.start()
        for process in processes:
            process.join()
        return [process.exitcode for process in processes]


def load_step(directory: Path) -> int:
    state = {name: torch.full((1000,), 0) for name in itertools.chain(*TENSOR_NAMES)}
    checkpoint.load(state, checkpoint_id=directory, no_dist=True)
    steps = {int(tensor[0]) for tensor in state.values()}
    assert len(steps) == 1, f"{directory} loads the steps {steps}"
    return steps.pop()


def check_killed_ranks(directories: list[Path]) -> None:
    file_count = RANK_COUNT * THREAD_COUNT
    # The later steps use the cached plan of the first.
    assert save_steps(directories, [1, 2, 3], {}) == [0, 0]
    for path in directories[0].glob("*.distcp"):
        path.chmod(0o600)
    step = load_step(directories[1])
    assert step == 3
    for rank in range(RANK_COUNT):
        for kill_index in itertools.count():
            exit_statuses = save_steps(directories, [step + 1], {rank: kill_index})
            is_complete = exit_statuses == [0, 0]
            assert is_complete or exit_statuses[rank] == -signal.SIGKILL, exit_statuses
            expected = {step + 1} if is_complete else {step, step + 1}
            step = load_step(directories[1])
            assert step in expected, f"step {step} is none of {expected}"
            paths = list(directories[1].glob("*.distcp"))
            assert len(paths) <= file_count * (1 if is_complete else 2), paths
            assert {path.stat().st_mode & 0o777 for path in paths} == {0o600}
            if is_complete:
                print(f"rank {rank} was killed at {kill_index} steps")
                break
            # Each kill then starts from the same files, and so has the same steps.
            step += 1
            assert save_steps(directories, [step], {}) == [0, 0]
            assert len(list(directories[1].iterdir())) == file_count + 1


def check_failed_thread(directory: Path) -> None:
    step = load_step(directory)
    state = {name: torch.full((1000,), 0) for name in itertools.chain(*TENSOR_NAMES)}
    writer = CheckpointWriter(directory, thread_count=len(state))
    with contextlib.suppress(checkpoint.CheckpointException):
        checkpoint.save(state, storage_writer=writer, no_dist=True, planner=FailingPlanner())
        raise AssertionError("the save has succeeded")
    assert load_step(directory) == step


def check_overlapping_saves(directories: list[Path]) -> None:
    """A save starts and completes on another mount after an earlier one has written its data."""

    def save_step(writer: CheckpointWriter, step: int) -> None:
        state = {name: torch.full((1000,), step) for name in itertools.chain(*TENSOR_NAMES)}
        checkpoint.save(state, storage_writer=writer, no_dist=True)

    class OverlappedWriter(CheckpointWriter):
        def finish(self, metadata: Any, results: Any) -> None:  # noqa: ANN401
            save_step(CheckpointWriter(directories[1]), 2)
            super().finish(metadata, results)

    # The first round starts in an empty directory, where both saves use the same names.
    for _ in range(2):
        with contextlib.suppress(checkpoint.CheckpointException):
            save_step(OverlappedWriter(directories[0]), 1)
            raise AssertionError("the superseded save has succeeded")
        assert load_step(directories[0]) == 2


def main() -> None:
    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    warnings.simplefilter("ignore")
    threading.excepthook = lambda _: None
    torch.set_num_threads(1)
    name = Path(tempfile.mkdtemp(prefix="failed-saves-", dir=sys.argv[1])).name
    directories = [Path(root, name) for root in sys.argv[1:]]
    check_killed_ranks(directories)
    check_failed_thread(directories[0])
    check_overlapping_saves([directory / "overlap" for directory in directories])
    print(f"failed saves ok with PyTorch {torch.__version__}")


if __name__ == "__main__":
    main()

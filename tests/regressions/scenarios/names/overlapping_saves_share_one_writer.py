# Bug: K910
"""Of two overlapping saves to one directory, the earlier fails, also if they share their writer.

Step 1 is saved. The save of step 2 has written one file when that of step 3 starts and removes it.
Step 2 then ends, and step 3 fails. The control gives each save its own writer. It needs PyTorch.
"""

import threading

from harness.calls import start_thread
from harness.checkpoints import CheckpointWriter, checkpoint, torch
from harness.scenario import IS_CONTROL, run_scenario


class BlockingPlanner(checkpoint.DefaultSavePlanner):
    """Waits for `resumption` before it resolves the last of `item_count` items."""

    def __init__(self, item_count, is_failing):
        super().__init__()
        self.item_count, self.is_failing = item_count, is_failing
        self.arrival, self.resumption = threading.Event(), threading.Event()

    def resolve_data(self, write_item):
        self.item_count -= 1
        if self.item_count == 0:
            self.arrival.set()
            assert self.resumption.wait(30)
            if self.is_failing:
                raise OSError("injected failure")
        return super().resolve_data(write_item)


def create_state(step):
    return {name: torch.full((1000,), step) for name in "abc"}


def save_step(writer, step, planner=None):
    try:
        checkpoint.save(create_state(step), storage_writer=writer, planner=planner)
    except checkpoint.CheckpointException:
        return False
    return True


def check_saves(cluster):
    directory = f"{cluster.mounts[0]}/checkpoint"
    writers = [CheckpointWriter(directory, single_file_per_rank=False) for _ in range(2)]
    assert save_step(writers[0], 1)
    saves = []
    for step, writer, planner in [
        (2, writers[0], BlockingPlanner(3, is_failing=False)),
        (3, writers[IS_CONTROL], BlockingPlanner(1, is_failing=True)),
    ]:
        saves.append((planner, start_thread(save_step, writer, step, planner)))
        assert planner.arrival.wait(30)
    results = []
    for planner, save in saves:
        planner.resumption.set()
        results.append(save.result(30))
    try:
        checkpoint.load(state := create_state(0), checkpoint_id=directory)
    except checkpoint.CheckpointException:
        return f"the saves of steps 2 and 3 returned {results}, and the directory does not load"
    if (steps := {int(tensor[0]) for tensor in state.values()}) != {2 if results[0] else 1}:
        return f"the saves of steps 2 and 3 returned {results}, and the directory has {steps}"


run_scenario(check_saves, nodes=5, mounts=1, drive_model="none", timeout=120)

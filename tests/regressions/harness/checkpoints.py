"""Saves by `CheckpointWriter` with a failing rank. The import skips a scenario without PyTorch."""

import multiprocessing
import sys
import warnings
from pathlib import Path

from harness.cluster import log
from harness.scenario import EXIT_SKIPPED

sys.path.insert(0, str(Path(__file__).parents[3] / "python"))
try:
    import torch
    import torch.distributed.checkpoint as checkpoint

    from shinglefs.torch import CheckpointWriter
except ImportError:
    print(f"skipped: {sys.executable} has no PyTorch")
    sys.exit(EXIT_SKIPPED)

RANK_COUNT = 2
warnings.simplefilter("ignore")


class FailingPlanner(checkpoint.DefaultSavePlanner):
    def resolve_data(self, write_item):
        raise OSError("injected failure")


def run_rank(directory, rendezvous, rank, failing_step):
    """Return the outcomes of the saves, and the step that the rank then loads."""
    torch.distributed.init_process_group(
        "gloo", f"file://{rendezvous}", rank=rank, world_size=RANK_COUNT
    )
    outcomes, name = [], f"rank{rank}"
    for step in 1, 2:
        is_failing = (rank, step) == (1, failing_step)
        try:
            checkpoint.save(
                {name: torch.full((1000,), step)},
                storage_writer=CheckpointWriter(directory),
                planner=FailingPlanner() if is_failing else None,
                use_collectives=False,
            )
            outcomes.append("ok")
        except (OSError, checkpoint.CheckpointException) as error:
            outcomes.append(type(error).__name__)
        # A successful save ends with a barrier.
        if outcomes[-1] != "ok":
            torch.distributed.barrier()
    torch.distributed.barrier()
    try:
        checkpoint.load(state := {name: torch.full((1000,), 0)}, checkpoint_id=directory)
    except checkpoint.CheckpointException:
        return outcomes, None
    return outcomes, int(state[name][0])


def save_without_collectives(cluster, failing_step):
    """Save steps 1 and 2 to one directory, and return the step that each rank then loads."""
    rendezvous = f"{cluster.scratch_directory}/rendezvous"
    ranks = [
        (f"{mount}/checkpoint", rendezvous, rank, failing_step)
        for rank, mount in enumerate(cluster.mounts)
    ]
    with multiprocessing.get_context("fork").Pool(RANK_COUNT) as pool:
        results = pool.starmap(run_rank, ranks, 1)
    log(results)
    return [step for _, step in results]

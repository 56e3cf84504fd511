# Bug: K725
"""A repeated save by `CheckpointWriter` must not make a directory load as a mix of two steps.

Both saves have `use_collectives=False`. Rank 1 fails in the first, and the job saves a later step
to the same directory. In the control, no rank fails. It needs PyTorch.
"""

from harness.checkpoints import save_without_collectives
from harness.scenario import IS_CONTROL, run_scenario


def check_saves(cluster):
    steps = set(save_without_collectives(cluster, failing_step=None if IS_CONTROL else 1))
    if len(steps) > 1:
        return f"load succeeded with the steps {steps}"


run_scenario(check_saves, nodes=5, drive_model="none", timeout=60)

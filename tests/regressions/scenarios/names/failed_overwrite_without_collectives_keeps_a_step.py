# Expected violation: after the failed overwrite, the ranks load the steps \[None, None\]
# Bug: K725
"""After a failed overwrite by `CheckpointWriter`, a directory must load as one whole step.

Both saves have `use_collectives=False`, and rank 1 fails in the second. In the control, no rank
fails. It needs PyTorch.
"""

from harness.checkpoints import save_without_collectives
from harness.scenario import IS_CONTROL, run_scenario


def check_saves(cluster):
    steps = save_without_collectives(cluster, failing_step=None if IS_CONTROL else 2)
    if steps not in ([1, 1], [2, 2]):
        return f"after the failed overwrite, the ranks load the steps {steps}"


run_scenario(check_saves, nodes=5, drive_model="none", timeout=60)

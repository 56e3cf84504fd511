# Bug: K600
"""Files that clones restore to earlier versions match a model on three mounts."""

from byte_model.restores import run_restored_changes
from byte_model.runner import run_byte_model

run_byte_model(has_faults=False, default_seed_count=32, workloads=(run_restored_changes,))

"""Random writes, appends, truncations, holes, stores and locks on three mounts match a model."""

from byte_model.runner import run_byte_model

run_byte_model(has_faults=False, default_seed_count=16)

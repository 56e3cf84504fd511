"""Files on three mounts match a model while nodes and mounts are killed, paused or cut off."""

from byte_model.runner import run_byte_model

run_byte_model(has_faults=True, default_seed_count=16)

"""Files on three mounts match a model, and no call fails, while the mounts are upgraded."""

from byte_model.runner import run_byte_model

run_byte_model(has_faults=False, default_seed_count=12, has_upgrades=True)

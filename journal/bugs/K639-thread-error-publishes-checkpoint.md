# K639: a checkpoint was published after a thread's `EDQUOT`

## Found by

A model-run review against PyTorch's source, and then a reproduction.

## Symptom

With PyTorch 2.10 and `thread_count=2`, a save at a quota returned, and the checkpoint did not load.

## Cause

That version joins its threads without collecting their exceptions. Version 2.16 collects them.

## Fix

`CheckpointWriter.write_data` fails unless it has one result for each item of the plan.

## Tests

`check_failed_thread` in `tests/applications/failed_saves.py`, with PyTorch 2.10.

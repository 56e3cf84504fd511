# K630: a failed overwrite by `CheckpointWriter` loaded as a mix of two steps

## Found by

An independent model-run test that followed the training guide.

## Symptom

One rank failed while a save replaced a checkpoint. `load` succeeded, with the old tensors of that rank and the new ones of the others.

## Cause

Each rank replaced its file atomically, and the old `.metadata` matched both versions. PyTorch's own writer also removes `.metadata` before it renames the new one.

## Fix

A save never changes a file that the metadata names. In a directory with a checkpoint, each rank adds a random part to its names, the metadata is replaced by one rename, and the earlier files are removed afterwards. The next save removes those of a failed one before it writes.

| Option | Result |
|---|---|
| Remove `.metadata` first | It loses the old checkpoint |
| The coordinator puts the random part into the global plan | With `enable_plan_caching`, the planner repeats the first plan, and so its names. Each rank now chooses in `write_data` |
| Random names in every save | It changes the names that scripts see after an ordinary save. Instead a data file never replaces another, so a late rank of an abandoned save fails |
| Load the old metadata to list its files | A save would then run a pickle of the directory. Its bytes are searched for names instead |

With `use_collectives=False`, each rank publishes its own metadata, so no rename can be atomic for all. [K725](K725-saves-without-collectives-mix-steps.md) has that case.

The first version only checked that its files still existed before it published. An independent test showed that two overlapping saves then deleted each other's files, in 9 of 200 rounds. The coordinator now writes an id into `.save.lock` when it starts, and publishes under that file's lock only if the id is still there. Holding the lock for the whole save was rejected, because a failed save never calls the writer again to release it.

## Cost

An overwrite needs space for both checkpoints. The coordinator locks a file and lists the directory twice, and each rank looks up two more names.

## Tests

`tests/applications/failed_saves.py` kills each rank before each of its changes. It passes with PyTorch 2.10 and 2.16, and loads two steps with the package of 7321e86e. CI does not run it, because PyTorch takes 6 GB.

# K725: an overwrite without collectives is not atomic

## Found by

An independent model-run test of the fix of [K630](K630-failed-overwrite-mixes-steps.md).

## Symptom

With `use_collectives=False`, a failed overwrite can load as a mix of steps.

## Cause

Each rank publishes its own metadata.

## Fix

It is narrowed. Each rank first removes its metadata, so a failure after that leaves a directory that does not load. A rank that fails before it starts its save still leaves its earlier step, as with `FileSystemWriter`.

The first attempt refused such an overwrite. After one rank had failed, the retry was then refused only on the others, and the directory loaded as two steps, which 7321e86e did not. A rank cannot tell an earlier save's metadata from that of a faster peer. The writer is not given the process group, so a collective of its own could hang.

One rename could publish all ranks, through a link to a directory of staged metadata. But the last rank must know that the others' files belong to its own save. After a save in which rank 1 has failed, it finds a staged file of rank 0, as it does if rank 0 is merely faster in the next one. The ranks share no id of a save, and counters diverge after such a failure. So that would publish a mix too, and was not built.

## Cost

A failed overwrite in this mode loses the earlier checkpoint.

## Tests

`names/repeated_save_without_collectives_keeps_one_step`, and the marked `names/failed_overwrite_without_collectives_keeps_a_step`. Both need PyTorch.

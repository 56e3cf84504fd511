# K645: a recovery left linked files sealed for ever

## Found by

An independent model-run test of the operator's tools.

## Symptom

A file had three links, and a recovery lost the sealed directory of one. No `tree unseal` made it writable again.

## Cause

A seal belongs to a directory, and an unseal removes another directory's seal only from a file with one link. The repair of the namespace removed none.

## Fix

Once the shards agree, the repair tells each shard which directories name each of its sealed files with several links. The shard drops all other seals, unless the file has changed since the listing.

Rejected: letting an unseal remove the seals of directories that no longer exist. Those can be on any shard, and a restored directory can exist without the link.

## Cost

The repair `KeepSeals` is a new command, so it is sent only after `upgrade finalize`.

## Tests

`recovery/recovery_leaves_permanent_seal`.

# K195: `link` into a removed directory failed with `ESTALE`

## Found by

A model-run test of the clients.

## Symptom

After another mount had removed the directory of a descriptor, `linkat` into it failed with `ESTALE` instead of `ENOENT`.

## Cause

The shard has one error for a deleted source and a deleted directory, and the mount passed it on.

## Fix

After that error, the mount returns `ENOENT` if the directory is gone. A deleted source keeps `ESTALE`, on which the kernel resolves its path again.

## Cost

None.

## Tests

The `K195` scenario.

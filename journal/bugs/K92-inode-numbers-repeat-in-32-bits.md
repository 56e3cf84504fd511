# K92: inode numbers repeated in their low 32 bits

## Found by

A model-run test of applications.

## Symptom

`cpio -H newc` gave 56 of 80 hard-linked files the contents of others.

## Cause

The shard is in the top bits of an id, and each shard counts from the same start.

## Fix

`st_ino` and `d_ino` also have the shard, bit-reversed, in their low 32 bits. Stored ids stay, so the fix covers existing files. Entry replies still carry the id, because `fuser` has one field for both; their attributes expire at once.

Numbers above 2⁵³ remain, which Node.js rounds unless it is asked for `bigint`.

## Cost

Inode numbers outside shard 0 change once, at the upgrade. `statx` with `AT_STATX_DONT_SYNC` can return the id.

## Tests

The regression scenario of K92.

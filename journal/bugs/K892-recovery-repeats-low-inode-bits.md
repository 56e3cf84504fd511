# K892: a recovery repeated the low 32 bits of inode numbers

## Found by

An independent model-run test of recoveries.

## Symptom

After a recovery, new files had the low 32 bits of existing ones, by which `cpio -H newc` identifies hard links ([K92](K92-inode-numbers-repeat-in-32-bits.md)).

## Cause

A restored shard skipped its lost ids by continuing at `term << 29`. In the low 32 bits that is a multiple of 2²⁹, which with eight shards is always the start of one.

## Fix

It skips only in the higher bits, and keeps the low 32 bits of its last sequence number. Only lost inodes have had the following ones. The next recovery's term is at least 4,096 higher, so its ids are still above these.

## Cost

Each replica computes the restored state, so the fix applies only to a state of the rules `V8`, which no earlier binary reads. A recovery from an older copy, or an earlier recovery, can still repeat the bits.

## Tests

`recovery/recovery_keeps_low_inode_bits_unique` fails without the fix.

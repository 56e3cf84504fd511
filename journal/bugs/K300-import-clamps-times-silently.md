# K300: `import` changes times silently

## Found by

A model-run test of `import`, on real processes.

## Symptom

An archive has times in 1601 or 2300. `import` stores other times, prints no error and exits with 0.

## Cause

An inode holds 64 bits of nanoseconds, from 1677 to 2262. The shard clamps a time to that range, and `import` did not check it.

## Fix

`import` prints an error with the number of such entries and the first path, and exits with 1. It still copies them. One error for each would stop it after 100, so that such an archive could not be imported at all.

## Cost

Each import of such a source exits with 1.

## Test

The scenario `K300`.

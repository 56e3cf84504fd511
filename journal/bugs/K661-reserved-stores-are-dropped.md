# K661: stores into a reserved mapping were dropped on a full cluster

## Found by

Independent model-run tests of recorded histories and of limits.

## Symptom

A program filled a mapping that `fallocate` had reserved, and stored each byte once. After a pause inside a page, `msync` gave `ENOSPC`, and all but 1,000 bytes of 16 MiB were dropped.

## Cause

The kernel writes back whole pages, so the first write-back of a page used its whole reservation, and the next was an overwrite, which needs space. After that refusal the mount refused all later pages, and a flush stopped at the first.

## Fix

If stores change only zeros and get no ordinary credit, the mount asks as `fallocate` does, which needs no space for unshared bytes that it replaces. A flush passes over refused overwrites, and commits the reserved pages behind them.

| Option | Why not |
|---|---|
| Commit only the changed bytes | The first write-back can precede the full cluster. Zeros among the stores would split a page into many extents |
| Admit every overwrite of unshared bytes | Its garbage can be spread too thinly to be cleaned, over the whole cluster |
| Mark reserved files in the shard | It needs new rules, and so would wait for `upgrade finalize` |

## Cost

A mapped file of written zeros can also be filled on a full cluster. Its garbage comes from the reserve until the cleaner returns it.

Two cases remain: a page that lies only partly in a reserved range needs space for the rest, and a flush stops at the first refused store into a hole.

## Tests

`tests/regressions/run -m K661`.

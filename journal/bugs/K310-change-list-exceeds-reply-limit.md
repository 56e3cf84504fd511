# K310: a long list of changes dropped disjoint stores

## Found by

A model-run test of clients' histories.

## Symptom

One mount committed 600,000 ranges of a file in about 10 s. Another then stored to a different page, and its `fsync` returned `EIO`. The store was lost.

## Cause

A shard remembers up to 524,288 ranges during a burst, and listed all of them for the merge. That exceeded the 16 MiB of a reply, which is a permanent error.

## Fix

A reply lists the latest ranges that fit. The others become two forgotten changes, whose ranges span the removals and the writes among them.

## Failed attempts

A fixed limit of 150,000 ranges also cut lists that fitted, which failed writes that had been ordered before.

## Why it stays open

At a load average of about 250, a burst of 170,000 ranges still failed an overlapping write with `ESTALE` once. The cause is not known; a gap between keep-alives, as in K273, would explain it.
With only 1,000 ranges, an 8 s pause of the overlapping writer's mount gave that error, and a 1 s pause did not, in one run each.
Commits that take over 5 s are an untested alternative, because the shard then keeps only 65,536 ranges.

## Cost

A buffered write inside such a span fails with `ESTALE` if it may precede those changes and its commit has a conflict, as after any forgotten change.

## Tests

The `K310` scenarios, of which `summary_drops_ordered_writes` is expected to fail in some runs.

## Settled by range leases

The mechanism above is gone; see [range-leases.md](../range-leases.md). No list of changes orders writes any more.

# ENOSPC at 85% with a node down, while statfs showed space

## Found by

A benchmark of churn, and a model-run review that repeated it on real processes.

## Symptom

On twelve nodes of 64 zones with one down, a write failed with `ENOSPC` after 63 s, while `statfs` showed 60 MiB available.

## Cause

The live data took 93% of the other nodes. The rest was the reserve, the tails of the cleaner's open segments, and less than one segment of garbage in each shard. A mount could use none of these,
and `statfs` only subtracted the live bytes and the reserve from the capacity of all nodes.

## Fix

While a node is absent, mounts may borrow the zones of repair. A mount without a healthy segment gets stripes in the tail of another stream, and beside a faulty node its shard
turns even little garbage into such a tail. Whenever writers get `ENOSPC` for lack of a segment, `statfs` and `status` show no available bytes.

## Cost

Data of different lifetimes then shares segments. If the live data does not fit the other nodes, `statfs` falls to zero only when writes begin to fail.
A simulated cluster with zones of 64 KiB still got `ENOSPC` in this situation, probably because the padding of a copy takes much of its yield there.

## Tests

`mount_without_a_segment_shares_a_committed_and_unreserved_survivor_tail`, `no_space_is_reported_while_the_cleaner_is_stalled_and_a_deletion_ends_that`, and the scenario `K17`.

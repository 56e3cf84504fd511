# K660: writes into a reserved range stopped a shard for good

## Found by

An independent model-run test of limits.

## Symptom

After `fallocate`, scattered writes of 8 bytes were accepted however full the shard was. On metadata drives of 16 MiB, the logs filled the drives within a minute. `unlink` then gave `ENOSPC` or hung, also after a restart.

## Cause

1. An exhausted shard refused writes only by granting no space, and a write into a reserved range needs none. Each such write adds an extent and splits the reservation.
2. A replica purges its log only after a snapshot, which it writes beside the previous one. Once that no longer fitted, the log took the rest of the drive, and then every command was refused.
3. A full voter counted as silent. So after a restart, a comparison of states that took over 2 s found no majority, and the shard served no reads either.

## Fix

Credit now depends on the shard's memory directly. Above the headroom, the shard keeps another sixteenth of its cap for writes into reserved ranges, unless they are short and split one. Above that it refuses all writes. From rules V8 on, a hole that splits a reservation is refused like one that splits an extent.

Buffered writes still commit, so a state can outgrow its drives nevertheless. Three steps end that, also for a cluster that 7321e86e has left so:

- Full voters take part in a comparison while their leader is unverified.
- Commands that a deletion needs may use a part of the log's reserve. A follower accepts entries until 1.25 zones remain, and at 1.5 reports an infinite fill ratio, at which its leader stops. So no entry that cannot commit blocks a change of the voters.
- Once the state fits an empty drive, the leader removes one full voter, which deletes its replica, and adds it again. A leader whose own snapshot does not fit sends its applied state instead of its snapshot and log. The leader itself is last.

| Option | Why not |
|---|---|
| Only recreate the voters | Built first. The state of the reproducer, with a row for each piece of the reservation, was larger than a whole drive, and nothing happened for 240 s |
| Only let deletions use the reserve | The next snapshot would have to fit into that reserve |
| A replica rewrites itself from memory | Nothing would keep three from doing so at once, before a power cut |
| Compact the log for each free zone | A pass over dense zones adds padding, and can take the last zone, which stops the store |
| Compress the snapshot | A new stored form needs `upgrade finalize`, which such a cluster cannot commit |

## Cost

A reservation does not cover the metadata of its writes: at an exhausted shard they can fail with `ENOSPC`. During each recreation, the group has four voters. It needs all voters to respond, and at least three.

## What remains

No amount of memory that `fallocate` could set aside restores the promise of 7321e86e. Each committed write adds an extent of 72 B, whatever its length. For single bytes, the default 6 GiB would back 85 MiB of reservations, and for whole pages 341 GiB, less than three checkpoints. Refusing `fallocate` above that would fail far more programs than a full shard does. The promise needs a bound on the extents of a range, so a short write would have to read and rewrite its neighbors. That was not built.

The reserve allows about one zone of deletions, at 4 KiB for each commit. If the state does not fit an empty drive by then, only larger drives help. A mount keeps a deleted file open while its buffered writes wait for a commit, so it must be stopped or evicted, which drops those writes.

In one run with a cluster that 7321e86e had stopped, the mount was killed and 12 of 16 files were deleted. All voters were healthy 62 s after the start of the new nodes.

## Tests

`tests/regressions/run -m K660`, `group_whose_logs_have_filled_its_drives_accepts_commands_again` and `deletions_shrink_a_state_that_fits_no_drive`. The marked `space/reserved_range_accepts_writes_on_exhausted_shard` shows the `ENOSPC`.

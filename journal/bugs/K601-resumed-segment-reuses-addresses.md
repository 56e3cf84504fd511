# A resumed segment grants written addresses again

## Found by

An independent model-run test of storage nodes.

## Symptom

A host lost its network when a stripe had reached one column, and another mount cached that stripe in a neighbor window. The column's node restarted with an old drive, or with that stripe's first block corrupt.
For 20 s, the second mount then returned the lost stripe's bytes for new, synced files.

## Cause

A [resumption](../resumed-segments.md) read one block beyond the other columns' length from the closed zone, and took an invalid one as proof that the zone had never had more. The segment then granted those addresses again.
A block's hash covers only its address, so the cached blocks passed.

## Fix

The proof no longer comes from the drive. A closed zone is replaced only if the leader has granted no block beyond the fenced length, and has either opened the segment or fenced all its columns. Otherwise the segment is sealed.
A window is also keyed by its zone's allocation, so a new mount is safe beside an old leader.

| Option | Why not |
|---|---|
| Check all blocks beyond the length, or the write pointer | An old drive has neither |
| Only keep uncommitted blocks out of windows | The old zone still has a second valid block for the address, and a mount does not know the committed length |
| Pad all columns up to the last grant | A new leader does not know that either, and it needs a writer of empty stripes |
| Put the epoch into the hash | It changes the format of blocks and extents |

## Cost

Two more cases seal a segment with its tail: a restart while a granted stripe reaches none of the other columns, and a change of the shard's leader while a column's node is down, as when the leader's own node restarts.

A change of leader alone seals nothing. The table has the restart of the leader's node, on 4bff1de1 with and without the rule:
`shinglefs-sim main-job --background-mounts 0 --shards 1 --checkpoints 16 --interval 10 --fault kill --fault-count 1 --fault-target shard-leader --seed 2`. That cluster is not aged.

| | Without the rule | With it |
|---|---|---|
| The eight checkpoints with a kill: mean; worst | 861; 1,102 ms | 880; 1,100 ms |
| The other eight: mean | 601 ms | 595 ms |
| Segments that the rule seals, for each kill | 0 | 5.4, with tails of 2.2 segments and 3.1 segments of written stripes |
| Writable segments at the end, of 768 | 661 | 656 |

So a checkpoint pays nothing measurable. Each such restart strands 0.3% of a cluster with 64 zones on each drive, until the data is deleted or the cleaner copies it. Drives of 20 TB have over a thousand times as many zones.
The cost stays: a safe resumption needs a bound on the previous leader's grants, and logging one would add commits to every burst.

## Tests

`faults/resumed_segment_returns_bytes_of_other_file` fails on 7321e86e, also with `--bit-flip`. `written_address_is_never_granted_again` checks the invariant under 5,000 seeds of partial stripes, restarts and changes of leader.

`segment_takes_stripes_after_two_of_its_nodes_restart_during_a_write` failed with the fix, because one of its seeds restarts the leader. That leader's last grants could have reached only the two closed zones, so the test demanded the unsafe resumption.
It now restarts two other nodes, with the same seeds and delays. `segment_is_sealed_after_its_leader_restarts_with_a_column` covers the other case.

# Quotas

[Credit](credits.md) has since replaced the choices for "Limits across shards" and "Who refuses".

## Problem

One team could fill the cluster, and `du` needs 46 hours for a billion files. A tree spans shards, a file has no parent pointer, and an inode has no spare byte.

## Options

Only the chosen ones were built (`cb0aa11`).

| Question | Option | Result |
|---|---|---|
| Which tree has an inode | Sums in every directory, passed upward | Needs a parent for each file, and messages between shards without any quota |
| | A field in the inode | 8 bytes with padding, for every file |
| | A packed side table (chosen) | Nothing outside a tree, an estimated 4 bytes inside |
| Limits across shards | Credits leased from one shard | No overshoot, but a burst would wait for that shard |
| | Each shard commits the others' last usage (chosen) | No write waits, and a new leader enforces at once. Overshoot is possible |
| Who refuses | The mount | Overshoot by all write buffers |
| | The shard | Exact, but the error comes at `close`, which shells ignore |
| | Both (chosen) | Open and create return the headroom, so it takes no extra request |
| Counting an existing tree | The command walks it | An interruption leaves half a tree, and a rename can dodge the walk |
| | A replicated queue on each shard (chosen) | A rename assigns the moved inode. Tree ids only rise, so messages may be late or repeated |

The usage is derived from the inodes when a snapshot is loaded, so data of `8881a29` needs no conversion.

## Results

- A tree of 70,154 inodes on four shards, written by `8881a29`: `quota set` took 0.6 s, and the usage of the tree and of a user equalled `find` to the byte.
- Checkpoints of 2 GiB on 12 x 2 drives without timing, on one machine of 8 cores, alternately: medians of 1.58, 1.70 and 1.78 GB/s under a quota on the root,
  against 1.66, 1.76 and 1.69 GB/s for `1f52c1b`. Creates: 3,745 to 4,174 a second against 2,763 to 5,402, which resolves no difference.
- The overshoot across shards was not measured under load.

## What failed

`quota set` first returned as soon as no shard was scanning. One seed in 40 then created a file over the limit, on a shard that had asked for the sums before another had
reported. The command now ends with one more exchange.

An empty directory got no scan, although a prepared rename could still add its first entry. About one seed in 1,500 then ended with an uncounted inode.

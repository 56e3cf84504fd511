# The start, the tail and the metadata of a burst

## Problem

With [stripe grants](stripe-grants.md), the slowest of 20 checkpoints took 0.77 s on `model-small` and 1.31 s on `model-full`, against a roofline of 0.4 s.

All times are from the scale model. `model-small` was one aged cluster of 128 zones on an 8-core virtual machine. Its variants ran in turn and once each, so they are not alternating comparisons.

## Trace of the drives

`RUST_LOG=shinglefs_segment::append=trace` logs each stripe's start and end. Grouped by segment, most segments ended after 0.48 to 0.55 s, and one or two decided the checkpoint's time:

| Seen | Cause |
|---|---|
| The first two cells took 150 to 180 ms instead of 100 | One of a segment's ten drives had just begun a read of up to 96 ms |
| The last stripe of two segments took 160 ms | Probably a staged flush of several MB, which may interrupt a burst. The drives' own commands were not traced |
| A successor's first cells took 190 ms | The faster drives of the full segment were idle, and had begun other work |

| Change | Checkpoints | Worst, median |
|---|---|---|
| None (37a06e1) | 4 | 0.79, 0.745 s |
| Raft batches and delayed reports, below | 10 | 0.77, 0.68 s |
| And only flushes of up to 1 MiB interrupt a burst | 14 | 0.70, 0.65 s |
| And a burst interrupts a read, which is issued in commands of 2 MiB | 14 | 0.86, 0.59 s |
| And a batch of other writes (1f52c1b), with cells cut at their boundaries (b9153fa) | 20 | 0.73, 0.59 s |

In the checkpoint of 0.86 s only eight segments were active for 0.44 s. It was the second after a restart, and the open segments overlapped. The slowest of the last row had eight of twelve segments fill up
at once. Opening a successor early on the same drives, with its predecessor's backlog, was not built.

A small flush queues behind the larger ones of its zone. So it raises their class, or light writers would wait for the whole burst.

## Trace of the shard

A cheaper cluster showed the slow creates of `model-full`: its 80 nodes on ten machines, with the shard's five voters alone on theirs, 64 mounts on four machines, empty and without readers.
bb0c70f logs every RPC. In each 100 ms of a checkpoint, the leader served about:

| Request | Count | In the leader | At the mount |
|---|---|---|---|
| Grant | 380 | 1 to 3 ms | 11 to 14 ms |
| Report of durable stripes | 300 | 0 | 10 to 12 ms |
| Commit | 160 | 36 to 48 ms | 45 to 59 ms |
| Lookup | 100 | 0 | 10 to 14 ms |
| Create | 90 | 24 to 47 ms | 38 to 55 ms |

That run had one Raft batch in flight, which took 14 to 18 ms. With a batch every 4 ms, a create took 14 to 33 ms in the leader. The machines' round trip is 4 to 10 ms, and rises with the packet rate.
A file costs five round trips and two commits under its host's directory lock: a lookup and a create, and two lookups and a rename. So the network of these machines decides the time.

| Medians of 4 to 7 checkpoints, in two rounds | First | Second |
|---|---|---|
| 37a06e1 | 1.07 s | 0.77 s |
| A Raft batch every 2 ms, and reports that wait for the next grant request | 0.95 s | 0.72 s |
| And one commit for each flush instead of each stripe | 0.81 s | 0.87 s |
| And one batch in flight | 0.86 s | 0.84 s |

The rounds differ more than the variants. The second row was kept because it won both and sends fewer messages, but **its gain in time is not established**. An earlier single run had suggested 0.85 to 0.72 s.
The first checkpoint of new mounts, which is left out, took 1.4 to 1.7 s.

On the aged `model-full`, the shard's leader wrote a snapshot every 130 to 160 s, for 4 s, and all replicas have the same trigger. A checkpoint at about that time took 1.17 s. Since 6564da2 the replicas' thresholds differ.
Two others took 1.8 and 3.8 s, with slow creates and renames, and without an election or a snapshot. Their cause is unknown; the hypervisor took 6% of that leader's CPU time.

## What failed

| Attempt | Commit | Result |
|---|---|---|
| One Raft batch in flight, or one every 2 ms at any load | dfae60a, 1f52c1b | `many-files` 3.2 and 3.4 s instead of 2.5 to 2.8 s: four mounts then miss a flush. Batches are now paced only above eight in flight |
| Waiting 1 ms for the callers of the previous batch, so that all share one flush | bb0c70f | `many-files` 3.3 s. They return after 2.5 ms |
| One commit for each flush | dfae60a | Above. It also delays sealing |
| A drive that stays idle for 40 ms after a bulk write | dfae60a | `standard` 0.67 against 0.69 s, `shared-file` 1.22 against 1.18 s |
| `--write-size 4KiB`, on the guess that unscaled writes cause the convoy of `shared-file` | | 1.44 s instead of 1.09 s. The guess was wrong |
| A create that returns before its commit | Not built | After a failover, two mounts could both win `O_EXCL` |

## An aggregator of small flushes

8afde97 sends staged flushes to one node for each shard, which packs them into shared stripes; the mount still commits. It ran alternately with the grants, beside light writers, on another aged `model-small`.
Readers missed their guard in all runs on that cluster, whose busiest drive held 1.75 times the median of the corpus.

| | Aggregator | Grants (kept) |
|---|---|---|
| `fsync`: median; p99; p99 in checkpoints | 96, 94; 246, 249; 345, 350 ms | 92, 89; 241, 241; 378, 346 ms |
| `standard`, median of six | 0.73, 0.68 s | 0.75, 0.70 s |
| Without light writers: `directory`, `wide`, `narrow`, medians of three | 0.70, 0.71, 0.99 s | 0.69, 0.68, 0.94 s |
| `many-files`, `shared-file`, `jobs` | 2.94, 1.41, 2.73 s | 3.00, 1.16, 2.58 s |

It gains nothing, because a drive already writes all queued stripes of a zone with one seek and one flush.

## Distance to the roofline

| Shape | Where the time goes on `model-small` |
|---|---|
| `standard`, 0.59 s | 0.01 s until the first stripe; 0.03 s for the read in progress and the seek; 0.41 s of transfer; 0.03 s of flushes; 0.09 s until the slowest segment ends; 0.02 s for the commit and the rename |
| `many-files`, 2.6 s | 256 creates and renames on each mount, in turn under the kernel's directory lock, at 10 ms each. A commit waits for the flush in progress and then its own. On `model-full` each takes 58 ms |
| `shared-file`, 1.1 s | The kernel holds the inode's lock during `fsync`, so a mount's eight ranks write and flush in turn, at 130 ms each. The last `write` returns after 0.97 s |
| `jobs`, 2.6 s | 1.57 s of transfer, of which the part after 0.8 s shares the drives with readers, the cleaner and their seeks |

# The checkpoint's critical path

## Problem

The [baseline](baseline.md) saved a checkpoint in 0.58 s on an empty cluster and in 3.8 s (median; worst 22.7 s) on the aged one.
The target is 2 s for the worst of 20.

All figures are from `model-small` (scale model) with 64 zones per drive, 85% full and aged, with readers and churn. They are short
single runs on a machine with a load average of 140 to 260, with the cluster's processes at a raised scheduling priority. They rank the
changes; the recorded figures are in [performance.md](../docs/reference/performance.md).

## Roofline

| Step | Time |
|---|---|
| 146 MB of cells on all 120 idle drives | 0.39 s |
| On 80 drives (two segments for each of four mounts) | 0.59 s |
| With a seek and a flush for every two cells | 0.70 s |
| With 75% of the drive time, while readers are queued | 0.93 s |
| Before it, the first create and a segment lease; after it, a commit and a rename | about 0.04 s |

A mount's eight creates are serial in the kernel and end at 0.08 s, but the first rank's stripes keep the drives busy meanwhile.
The last `write` returns about 0.25 s before the end: that is the write buffer draining.

## Attempts

| Change | Checkpoints, in seconds | Reading |
|---|---|---|
| Baseline | Median 3.8, worst 22.7 | Waiting for the cleaner |
| Smaller reserves and writable target; idle pooled segments are cleaned | 2.71, 1.72, 1.49, 1.29, 1.66, ..., 1.37 | No more waiting, but segments share drives |
| Checkpoints stay on one shard, and a node's drives pool their reserves | 3.20, 7.16, 1.26, 2.15, 1.10, 1.26 | Better when space is there. The run began with a restart |
| Two segments for each mount instead of three | 18.8, 1.17, 1.25, 1.56, 1.22, 1.35 | Steadier. The first one again follows a restart |
| The cleaner's target covers one segment on every drive, and churn cannot take those | 0.99, 1.10, 1.62, 0.97, 1.22, 1.50, 1.10 | The first checkpoint after ageing no longer waits |

The two changes of the third row were not measured apart.

**One shard.** Each checkpoint directory went to a random shard, so every shard kept its own set of open bulk segments: 25 of about
100 free segments. On one shard there are 8 to 13.

**Pooled reserves.** With one reserved zone on each drive, only 65 of 120 drives could take a new segment, although 110 had an empty zone.
The cleaner needs zones on distinct nodes, not on particular drives, so the reserve became a sum for each node.

**Two segments or three.** On a cluster that is 15% full, with the same readers:

| Segments for each mount | Checkpoints, in seconds |
|---|---|
| 2 | 1.04, 1.15, 1.07, 1.07, 1.14, 1.30 |
| 3 | 0.91, 1.21, 1.45, 0.89, 0.95, 0.70 |

Three segments use every drive and have the better median. But a segment that fills up during the burst is then replaced by one that
shares drives with other mounts, and the worst checkpoint is what counts. At full size three would need 1,920 of the 1,840 drives.
`WriterConfig::bulk_segment_count` is 2. A third segment granted only on idle drives was not built: the slowest mount would still have two.

**The slow first checkpoint after a restart** had two causes.

- First guess: the burst history is soft state, so the cleaner's target fell to 4. True, and fixed, but a later run still took 20.0 s.
- A new shard leader deletes no unlinked file until every session has listed its handles or expired. The sessions of the stopped
  nodes' cleaners did neither for 30 s, so the space of deleted checkpoints stayed in use. Worker sessions are now exempt. A dead
  *mount* still delays deletions by up to 30 s after a failover.

## With a failing node

| Fault, a third into the checkpoint | Seconds |
|---|---|
| The directory's metadata leader is paused | 2.89, 2.78 |
| A random node is killed | 3.44, 1.20, 1.39 |

A third pause took 1.00 s, but came after the checkpoint had ended, because the benchmark timed it from a 20 s first checkpoint.

## Mount memory

At true sizes with HDD timing, eight writers took a mount to a peak of 1,189 MiB, above its 1 GiB budget: the 512 MiB write buffer is eight
stripes, and all eight were encoded before the first had left. Encoded cells that wait for a socket are now limited to two fifths of the buffer.
One run each, peak resident memory:

| Load on one mount | Before | After |
|---|---|---|
| 8 writers of 224 MiB | 1,189 MiB | 989 MiB |
| 512 writers of 8 MiB | 898 MiB | 814 MiB |
| Random 64 KiB reads through 2,000 handles on 512 files | 180 MiB | 156 MiB |

The write and read budgets are separate, so a mount that fills both at once can still exceed 1 GiB.

## Overlap that stays in the pool

On the cluster that is 15% full, ten checkpoints took 1.0 to 1.4 s, and the next ten 1.5 to 1.9 s. The pool had grown beyond its limit of
one segment for every ten drives, so a burst had to take pooled segments even if they shared drives, and took the oldest first.

| Rule for bulk segments | Checkpoints | Median | Worst | Pooled at the end |
|---|---|---|---|---|
| Oldest first; no new one once the pool covers all drives | 22 | 1.17 s; the last eight were all above 1.27 s | 1.86 s | 23 |
| Oldest first; up to three times as many | 22 | 1.06 s | 2.00 s, the last | 31 |
| **Newest first**; up to three times as many | 26 | 1.11 s | 1.64 s | 15 |

A new segment is placed beside those that are in use, so the newest segments are disjoint from each other, and the oldest are not. These are single runs with 4 or 5 s between
checkpoints. An aged run of 20 under the first rule had a median of 1.25 s and a worst of 1.65 s.

## Segments that fill during a burst

A burst writes 14 of a segment's 32 stripes, so every second or third burst fills all of its segments at about the same time. The placer
still counted their drives as busy, could not tell them from those of active writers, and put the replacements on both. On `hdd` the third
and fifth checkpoints took 1.25 to 1.37 s, and the others 0.80 to 0.90 s.

A writer now names its filled segments when it asks for the next, which ends their grants. A new bulk segment also avoids the drives of
pooled ones, so the pool stays disjoint. On `hdd`, which has no readers, the third and fifth checkpoints then took 0.94 and 0.91 s (load average 400).

## Writes first

With 75% of the drive time, every switch to a read costs a seek, and the ten drives of a segment fall out of step. The scheduler now gives
writes the first 650 ms after a quiet period, and 75% after that. Single runs on one aged `model-small`, at a load average of 400 to 970:

| Variant | Checkpoints | Mean | Worst | Read p99 |
|---|---|---|---|---|
| Before this and the previous section, 20 s apart | 8 | 1.39 s | 1.69 s | 0.68 s |
| **With both**, 20 s apart | 8 | 1.03 s | 1.29 s | 0.76 s |
| The same, 10 s apart, as are the rows below | 6, 6 | 1.05, 1.00 s | 1.22, 1.07 s | 0.83, 0.81 s |
| The drive idles up to 80 ms for the next append; allowance of 850 ms | 6 | 0.96 s | 1.06 s | 0.97 s |
| A flush after each cell instead of every two; 750 ms | 6 | 1.23 s | 1.30 s | 0.88 s |
| That, and idling up to 50 ms; 800 ms | 6 | 1.17 s | 1.32 s | 1.00 s |
| Three cells per transfer, six stripes queued per segment | 6 | 1.14 s | 1.32 s | 0.86 s |

Commit `af5084d` has the last four. The 1.39 s is the sum of both effects: the four checkpoints that were not slowed by overlap took 1.08 to
1.21 s, so priority alone gains about 0.15 s.

A trace of every stripe (`RUST_LOG=shinglefs_segment=trace`) shows the limit that remains. A segment that is never starved finishes two cells
every 85 ms and ends at 0.72 s. But the write buffer holds eight stripes, which is exactly one batch in progress and one queued on each of
two segments. When one drive is late, the commits wait for it, the other segment's queue runs empty, and its drives start reads of up to 96 ms.

- Idling hides those gaps, but takes the time from the readers, whose p99 then reaches the limit of 1 s.
- Wrong guess: smaller batches would free the buffer sooner. They add flushes, and more points at which a read gets in.
- Larger batches need more buffer than a mount's 1 GiB allows.

## A class for bulk appends

The explanation above was mostly wrong. With idling, some segments still took 140 ms for every two cells from their first stripe on, while the
others took 85 ms. Those shared a drive with the churn. Its appends were in the same class, so they came between the burst's, with two seeks each, and
had used up the drive's allowance before the burst began. Churn keeps a tenth or more of the drives busy, so most checkpoints had such a segment.

Bulk appends now have their own class, which alone has the allowance and goes before other writes. The variants took turns from one checkpoint to the next
on a running cluster, with a load average of 70 to 240 (`model-small`, 30% full, 7 checkpoints each, 7 or 8 s apart). Commits `32d804d` and `1e30502` have them.

| Variant | Mean | Range | Decision |
|---|---|---|---|
| Before | 0.99, 1.08 s | 0.91-1.26 s | |
| An allowance of 900 ms | 1.02 s | 0.92-1.19 s | |
| Idle up to 60 ms for the next bulk append | 0.90 s | 0.76-1.07 s | |
| That, and idle up to 120 ms after a bulk lease | 0.87, 0.97 s | 0.75-1.10 s | |
| Lease the next segment four stripes before the end | 1.06 s | 0.91-1.15 s | |
| Own allowance and both kinds of idling, but small writes take turns with the burst | 0.95 s | 0.85-1.25 s | |
| **Own class, first for 800 ms** | **0.76, 0.77 s** | 0.74-0.80 s | Kept |
| The same for 650 ms | 0.79 s | 0.75-0.95 s | Too short for a segment that takes more than half |
| Own class, and idling after appends; after leases too | 0.76 s; 0.80 s | 0.74-0.78 s; 0.73-1.02 s | No gain |
| Own class, and leasing ahead | 0.84 s | 0.75-1.35 s | No gain. Old and new segments share drives for longer |
| Own class, and three segments; with idling | 0.70 s; 0.66 s | 0.58-0.88 s; 0.55-0.96 s | The worst is what counts |

On `model-full` on one machine (10% full, load average 800 to 1,100), the means of 7 were 1.62 s before, 1.31 s with the class, 1.34 and 1.30 s with idling, and 1.54 s
with three segments, which do not fit on its drives. That machine's CPUs were saturated: the slowest rank's `create` took 0.4 to 0.7 s, and a lease 0.1 to 0.3 s.

The cost: a small `fsync` whose segment shares a drive with a burst waits for up to 800 ms, or is hedged. In the second after a checkpoint the readers were
behind by about 0.1 s instead of 0.05 s. Small writes lost their own priority over reads, and have a share of 75% as before that priority.

Commits `6f245ac` and `dd14e08` also ran alternately on an otherwise idle machine (`model-small`, 20% full, five checkpoints 7 s apart, three runs each). The worst took
1.00, 1.07 and 1.02 s before, and 0.82, 0.79 and 0.81 s after. The readers' p99 rose from 0.31-0.33 s to 0.35-0.41 s, and their worst window stayed at 99%.

Recorded runs of 20 checkpoints, as worst and median:

| | Before (`6dfa8e1` or earlier) | With the class |
|---|---|---|
| `model-small`, 128 zones, aged | 1.27 s, 1.04 s; nearly empty 1.12 s, 0.94 s | 1.13 s for the first and 0.86 s for the others, 0.78 s |
| With eight times the churn (6 checkpoints) | 1.50 s, 1.29 s | 0.81 s, 0.79 s |
| `model-full` on 80 machines, aged | 1.54 s, 1.38 s | 1.51 s, 1.23 s |
| `model-full` on one machine | 2.23 s, 1.44 s (`73b55bd`, before the placement fixes below); 2.43 s under heavier load | 1.38 s, 1.16 s |

These did not alternate, and the builds differ in more than the class. On 80 machines the first six checkpoints took 0.94 to 1.15 s. Later ones were slower together with their
creates (0.25 s, then up to 0.7 s), so the shard of the checkpoint's directory is the next limit; why it slowed down was not found. A run with the class but without a limit on overdue writers
took 5.3 s at worst ([write-stalls.md](write-stalls.md#many-overdue-writers-took-the-bursts-space)).

## Three failures in a row on 64 zones

With the metadata leader paused in every second checkpoint and 14 s between checkpoints, the three faulted ones took 2.7, 2.5 and **19.2 s**.
With 20 s between them they took 2.8, 2.5 and 2.5 s, and the writable segments fell from 15 to 0. The slow one therefore probably waited for the cleaner,
perhaps through the defect in the next section.
A failed node is in half of the 50 open segments of `model-small`, and sealing them turns their tails into garbage. Of about 100
free segments, 12 are reserves and about 30 are tails, so the cleaner gains only one segment in 5 to 10 s. The deployment has
1.8 million free segments and about as many open ones as `model-full`.

## The full topology on 80 machines

[full-topology.md](full-topology.md) describes the machines. One aged cluster with 16 shards served all rows; each row adds to the previous one.

| Change | Checkpoints | Median | Worst | Typical mount's last stripe |
|---|---|---|---|---|
| Writes first, and filled segments named | 8 | 1.76 s | 2.16 s | |
| A waiting write enters the buffer cell by cell; both segments are leased at once | 5 | 2.28 s | 2.34 s | |
| A write buffer of 704 MiB instead of 512 | 5 | 2.07 s | 2.54 s | 0.94 to 1.57 s |
| **Bulk writers outweigh all other load in placement** | 7, 10 | 1.39, 1.31 s | 1.60, 1.47 s | 0.86 to 0.98 s |

The first two guesses came from one host's trace, which showed starved segments. They gained nothing by themselves, because the slowest of
64 mounts had another problem, which only the traces of all mounts showed: 55 to 96 of about 215 leases shared a drive with another writer.

- The cleaner's grants and reported writes added up to the cost of a bulk writer, so idle drives looked as busy as the burst's. A bulk
  request now ignores light grants and counts another bulk writer three times.
- With 128 requests at once, a request reached the placer up to 0.5 s after its list of pooled segments was made. The placer took a listed
  segment for one that its writer had returned, and ended the grant. It now waits 1 s, and takes the first idle pooled segment without ranking all drives.

Afterwards 0 to 21 leases overlapped. The three placement changes were not measured apart.

**The write buffer** is 608 MiB. Peak resident memory of a mount, in MiB, three runs each ([mount-memory.md](mount-memory.md) has the method):

| Write buffer | 8 writers | With 8 readers | 512 writers and 8 readers |
|---|---|---|---|
| 704 MiB | 919-940 | 1,039-1,115 | 1,022-1,033 |
| 640 MiB | 850-869 | 947-974 | 990-1,036 |

At 608 MiB, 20 checkpoints on the same cluster had a median of 1.38 s and a worst of 1.54 s. Checking the resident size every 5 ms instead of 50 ms did not lower the peaks.

**A killed leader cost one rank 29.8 s.** That rank had queued less than two cells when the buffer filled. Two seconds into the outage those bytes
timed out as a small file, and placement paced that stream while the cleaner restored the space for the next burst. The time that a file's write
waits for the buffer no longer counts as queue time. Two pauses of the leader in the same run took 2.9 s each. After the fix, two kills and a pause took 2.6, 3.1 and 2.6 s. The
failure needs a rank in that state, so two kills are weak evidence; `queue_time_excludes_stalls` tests the rule.

## Readers in phase

After reads got deadlines and a larger buffer, the readers' worst window fell to 75%, with dips every 22 s, also far from any checkpoint. A tenth
of the drives was saturated while the mean was 41% busy. All corpus files have one size and were written concurrently, and all readers started at offset 0.
So they stayed in phase, and at any time read only the few segments that had been written at one time. The deployment's readers are
independent, so the benchmark now ends each reader's first file at a different offset. **This is a change of the workload**, and figures from
before it are not comparable. On a newly aged cluster the worst window was then 96%, and p99 0.58 s instead of 0.93 s.

That run also had a fix in the product. The last bytes of a full stripe went to whatever fit, which was the 1 to 4 KB remainders of other files' writes. A
12 MB file had 36 extents, of which half were such fragments, and each cost its reader a seek.

On the full topology, 45 readers shared one mount's read buffer, two cells each, where a deployment has one reader per mount. With 32 reader
mounts their worst window was 89.4%, and with 128 mounts 97.6 to 98.0%.

## A whole tree followed the burst

Filling `model-full` on one machine failed with ENOSPC after a million files. The probable cause, not confirmed in that run: every mount had
just written the corpus, so all of its next directories went to the few shards of those bursts, and `local up` gives each of 64 shards only 67 MiB. Now only a
directory that follows a pause follows the burst. The tree then spread over 53 shards, but was written at 2% in 30 s, and the run was stopped. Why it is that slow is not known.

## An earlier comparison with the baseline

Commit `d15d26e` ran alternately with the baseline on an idle machine. Its worst of five took 2.06, 1.19 and 1.62 s, against 6.74, 28.2 and 9.17 s, and the
medians were 1.07 and 5.02 s. On `hdd`, commit `67ef1dd` took 1.37, 1.30 and 1.35 s at worst. Twenty checkpoints on 64 zones had a worst of 1.65 s, and gave
the readers 85% in their worst 10 s.

Commit `574cab6`, before the class for bulk appends, took 1.27, 1.27 and 1.08 s at worst, with a median of 0.98 s. Commit `dd14e08` took 0.86, 0.82 and 0.82 s, with a
median of 0.79 s. Each alternated with the baseline on its own virtual machine, not with the other, and other changes lie between them.
On `hdd`, `574cab6` missed the target of 0.98 s in one of three runs of five checkpoints: 1.04, 0.84 and 0.87 s. Around that run the vCPUs waited 4.2 s for the
hypervisor, and about 1 s around the others. `dd14e08` met it in three runs of 20 on memory that had been touched before, with about the same median (0.82 s against 0.84 s).

## Against release 2004859

Commit `492e32e` has nearly all later fixes. It ran alternately with 2004859, three times each, on a virtual machine with 32 EPYC vCPUs. Each had a copy of one cluster that 2004859 had aged.

```sh
shinglefs bench checkpoint --profile model-small --scale 256 --zones-per-drive 128 --dir /dev/shm/aged --keep --checkpoints 5 --interval 10
```

| | 2004859 | `492e32e` |
|---|---|---|
| Worst of five checkpoints | 0.61, 0.60, 0.65 s | 0.65, 0.64, 0.59 s |
| Median | 0.59, 0.58, 0.58 s | 0.61, 0.58, 0.57 s |
| CPU time of the host for one run, median | 998 s | 1,278 s |

The benchmark marked the third run of `492e32e` as not valid, because the cleaner was active in only three of its checkpoints. That commit also reads the files back more slowly: after 20 s, 42 to 57% were verified, against 68 to 84%.

## Against release 8881a29

Commit `3e4d3d7` has the write path of `8881a29` and the current benchmark. It ran alternately with `dd8f9b8` on `model-small`, three times each, on a
virtual machine with 32 vCPUs. Each figure is the worst of three checkpoints.

| Shape | `3e4d3d7` | `dd8f9b8` |
|---|---|---|
| `standard` | 0.90, 0.82, 0.82 s; medians 0.80 to 0.81 s | 0.79, 0.83, 0.75 s; medians 0.69 to 0.74 s |
| `wide` | 2.52, 2.20, 2.34 s | 0.75, 0.76, 0.75 s |
| `narrow` | 3.17, 3.13, 3.31 s | 0.98, 0.98, 0.94 s |

## One host at true sizes

`shinglefs bench checkpoint --profile hdd --checkpoints 20 --interval 3` saves 8 x 234 MB through one mount to 24 emulated drives
with HDD timing, on an empty cluster without readers. The roofline is 0.49 s and the target 0.98 s. In three runs of commit `dd14e08` on a
virtual machine with 32 vCPUs, the worst checkpoint took **0.92, 0.91 and 0.85 s**. The median of all 60 is 0.82 s, and the best 0.78 s.

The machine had first written and deleted 100 GiB on tmpfs. A new virtual machine's first access to each page is slow, and these figures exclude that cost.

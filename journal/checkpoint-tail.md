# The tail of a checkpoint with 1,500 mounts

## Problem

One aged `model-full` of a4452cf6 with 1,504 mounts took 0.87, 1.01, 1.12, 1.08, 0.89, 1.78, 2.56, **40.7**, 1.80 and 1.34 s. In the slow checkpoint the last create returned after 32 s,
and 18 sessions expired about then. Nothing recorded what that rank had waited for, and the clients' logs were not kept.

## Where the time goes

| Option | Outcome |
|---|---|
| A trace of each request, with its thread | Not built. The kernel's lock is invisible to the mount, and a stalled mount overflows no counter but any trace |
| Cumulative counters, which each rank reads after each step | Not built. It puts three more calls into the timed path |
| **For each kind of wait, the last 512 periods in which one was in progress** | Chosen. A wait costs two uncontended locks, and any recent interval can be summed afterwards |

The benchmark reads that history once for each host, after the round. It derives the kernel lock's time from the other ranks of the mount, whose creates and renames end in the order in which they held it.
The waits are those of the whole mount, so they show what the lock's holders waited for. A timer of 50 ms, which runs only during waits, tells a stopped mount from a slow drive.

## What a paused mount holds

| It holds | Effect on other mounts' checkpoints |
|---|---|
| Up to four granted stripes of each stream, in shared segments | **The later stripes of those segments waited for 1 to 1.6 s**, until a timer guessed the gap |
| Leases on names and listings | At most 51 ms, once; 470 ms for the rename of a directory. From the code |
| Range leases | None: ranks write their own files, and a removal does not wait. From the code |
| Credit | Its share of the shard's space. From the code |
| Unread replies on a node | None for replies up to 4 KiB, which use their request's reservation. Reads are refused once one node has 2 GiB of unsent replies, for up to 60 s. That needs over 50 stopped mounts with their whole read buffers in flight, and is not changed |

| Option for the gap | Outcome |
|---|---|
| The drives fill it with zeros | Not built. A stripe that reached some columns would leave no codeword (I2) |
| The leader grants behind another mount's stripe only after that has arrived | Not built. It adds a message for each stripe, and a staging segment could take one flush for each round trip |
| A shorter timer at the writer | Not built. A healthy append waits 160 to 200 ms in a burst, so the writer cannot tell |
| The drive refuses an early append sooner | Not built. Each short stall would then cost a fence, and often a segment's tail |
| **The drive reports the gap after 100 ms, and keeps the append** | Chosen. The report is advisory, so it adds no state that must be right. The writer hedges within its budget, and the leader avoids the segment until the gap is filled |

## The question for many machines

With 200 mounts on one shared host, the host's load decided the times: 2.2 to 2.7 s without any fault. One host cannot age `model-full` either. So only separate machines can answer:
**with 1,500 mounts, which waits make up each slow checkpoint, does a stall of tens of seconds recur, and why do appends to live nodes time out?**
The smallest cluster for that is the one of the first run, 40 machines of 4 cores and 16 of 8.

## The gap's result

Mount 0 or 1 of four was paused during a checkpoint of 20 x 6 drives at scale 256. The figures are the times of the other three.

| | Before | After |
|---|---|---|
| Real mounts, paused after 0.08, 0.15, 0.22 and 0.3 s, on a loaded host; 0.80 to 1.17 s without a pause | 1.47, 1.66, 1.80, 0.90 s | Not run |
| Simulator, paused after 20 to 330 ms (`paused_mounts.rs`) | Not run | 0.48 to 0.53 s |

So no single setting has both figures yet.

## Runs on 56 machines

**Scale model.** Two nodes shared each machine of 4 cores, and 94 FUSE mounts each of 8 cores: 4 for ranks, 1 for churn and 89 with one reader each. There were 16 shards and no injected fault.
The build was a2dee26c with the wait history and the held probes below, and without the predicted lookups or the change of relays. Nodes logged every request, to count them.
A TCP connect took 2.1 to 2.3 ms in the median and 27 to 42 ms at p99. The machines' traffic passes through tunnels on their own cores, and the hypervisor took up to 54% of some machines' CPU time.
**No run is valid**, and none had the final verification. Every read and every checkpoint was verified.

| Run | Zones | Active mounts | Checkpoints, in seconds |
|---|---|---|---|
| A | 64 | 1,504, also for the fill | None. The fill collapsed; see [relays](#relays) |
| B | 64, aged | 112 | 1.44, 0.99, 0.88. Readers: 99.9%, 94% in the worst 10 s, p99 1.04 s |
| C | The drives of B | 1,504 | 1.38, 1.11, 1.49, 2.02, 1.14, 1.96, 1.70, 1.57, 1.86, 2.87, **9.9, 47.2, 40.1, 47.6, 39.2, 31.6, 13.0**, 2.50; then stopped |
| D | 128, 17% of the ageing | 1,504 | 1.63, 1.76, 1.36, 1.39, 0.85, 0.98, 1.77, 3.16, 0.82, 0.95, 3.62, 1.03; then stopped |

Two client machines were replaced before D. Its metadata drives of 512 MiB filled up at 11.5 million files, and all 80 were replaced under load, in five rounds. Ageing then ran at about
half of its earlier pace with nothing writable, and was stopped. The checkpoints began once the cleaner had reached its target.

### What the slow checkpoints waited for

| Checkpoints | Slowest rank |
|---|---|
| C 11 to 17 | **Space**, for 7 of 9 s, 45 of 47, 38 of 40, 46 of 47, 37 of 39, 29 of 30, and 9 of 12 s in `fsync` |
| C 1 to 9 | Always on one of the two machines that lost 35% to 54% of their CPU time. Eight creates took 0.5 to 1.0 s under the kernel's lock, and the renames up to 0.5 s. In three minutes that cover C 3 to 10, no commit took 100 ms in a leader |
| C 10 and 18 | Drives, for 1.4 and 1.7 s, with nothing writable |
| D 1 to 4, 7, 8 and 12 | Always on the one machine that lost 42% of its CPU time, with the same pattern |
| D 11 | The same pattern on another machine, whose mount did not run for 0.32 s. The reason is unknown |
| D 5, 6, 9 and 10 | On other machines: 0.2 to 0.5 s for the creates, 0.4 to 0.65 s for the drives, 0.03 to 0.06 s for the rename |

**The first guess, a stalled mount, was wrong for these runs.** No session expired. The first run's 32 s were in a create, so it may have had another cause.

C began with 382 writable segments, had none after five checkpoints, and then spent the reserve, from 2,500 empty zones to 500. The cleaner copied 31 MB/s throughout, beside 7.8 MB/s of churn, with drives that were 58% busy in the median.
`status` was `healthy` in 99 of 122 samples. Two things may lengthen the stall, and were not separated: below the reserve a burst gets no further segments for throughput, and one segment takes 6 MB/s;
and a starved burst borrows other streams' segments, so its removal frees fewer whole ones. D fell from 800 writable segments to between 100 and 200, of a target of 680.

The appends that time out after 15 s are the cleaner's, in the queues of single drives. In C, 64 of one machine's 75 appends above 3 s were on one drive, beside 4 to 8 queued reads.
In D, a tenth of the drives were over 94% busy with readers and writes together, and reads on them took over 16 s. That stretched the verification, so the intervals took 26 to 85 s.

The benchmark's own probe mostly saw stalls of only 10 to 40 ms on the slow machines, because the hypervisor takes their time in short slices. It should also report the stolen share.

With 64 zones, a shard's own share of the free space is about 320 MB by calculation, and a checkpoint has 470 MB. That would explain why `write` waited up to 0.3 s for space. That did not occur in D, and cannot at true size.

### Relays

In A, 1,504 mounts filled the cluster at full speed, and the clients' tunnels dropped packets. A direct ping in TCP's backoff then lost to relayed pings on other connections.
Within two minutes the mounts started 169,000 relays, and 426,000 appends failed; on one host, 70% of those because their path had changed. 85% of the zones were in use for 5.7 GiB of data, probably as sealed tails.
C and D had about 1,200 and 1,000 false relays.

A search now waits four times the third-highest delay of the direct pings that were answered in the last 10 s, up to 5 s. Two faulty nodes do not change that figure.
The cost: after short outages of three nodes, a blocked path gets its relay up to 5 s later. In a test with 15% loss on the caller's link, none of 3,800 calls fails as unreachable.
That test has not run without the change, and **the change has not run at scale**.

## Requests

| Requests a second, in the whole cluster | B | C, before the stalls | D |
|---|---|---|---|
| `ReadBlocks` | 18,500 | 19,300 | 23,500 |
| `GetDriveSpeed` | 10,400 | 11,400 | 22,900 |
| `Ping` | 1,500 | 4,300 | 10,100 |
| `LookUp` and `GetAttributes` | 4,600 | 5,700 | 5,600 |
| `KeepAlive` | 2,400 | 3,200 | 3,400 |
| `ReportActivity` and `WatchCluster` | 1,470 | 1,470 | 2,800 |
| `WaitForRecalls` | 350 | 640 | 560 |
| Confirmation of nodes | 461 | 461 | 467 |
| `AcquireCredit` | 30 | 32 | Under 10 |
| Probes for a leader | Under 14 | Under 18 | 26 |

B also had 1,504 mounts, most of them idle. Range leases, credits and the confirmation of nodes cost little. **Probes of late reads are the load that delay still creates**: up to 1.4 for each read.

Probes for a leader ran every 25 ms while any request was 200 ms old. Now a leader that answers causes none, and two voters each hold one for a second.
A failover takes 0.49 to 0.69 s in the simulator, within its limit of 0.7 s. Held polls, including that for recalls, no longer start pings. No count of the old code exists at this scale.

On one host, with 715c6151, a saving mount sent 2 to 6 `GetAttributes` in a checkpoint of 0.8 to 1.2 s, and 12 to 14 in one of 2.4 s. Eight ranks renew the same directory at once.
Joining those requests, and delaying the keep-alives that follow a create, are not built.

[cleaner-throughput.md](cleaner-throughput.md) has the causes of the cleaner's deficit, and the later runs.

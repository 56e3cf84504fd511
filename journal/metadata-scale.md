# Metadata scale

## Problem

One shard must serve 100,000 lookups/s and 30,000 durable creates/s, hold 16 million files in 256 bytes each,
restart in 60 s and stay below 100 ms while it snapshots. The state machine had been measured alone, never behind
sockets. `bench metadata` was written to do that. Its first run gave 97,000 lookups/s and 14,000 creates/s.

The machine had 32 cores and a load average of 70 to 470 throughout. The same binary gave between 27,000 and 174,000
lookups/s. The leader's threads at one point waited for a core twice as long as they ran. CPU time per operation was the
steadier measure. Unless a table says otherwise, each figure is a single run.

## Creates

Four times the concurrency raised creates only from 14,000 to 16,000/s, with the leader at 1.1 cores: one serial stage,
the task that applies entries. `perf` on a follower showed `search_entry` and the range cursors of `imbl` on top.

- `PagedMap` searched its tree twice and allocated a cursor for each range, and a create runs six entry searches. The
  iterator now reads the first page directly, and builds a cursor only if the caller goes on.
- The intent index is not searched while it is empty.
- The apply task takes the write lock once per 64 entries, not once per entry.

A build took 2 to 5 minutes, so these three were measured only together. Alternating runs, first version against last:

| Load average | Version | Creates/s | Leader's CPU per create | Lookups/s |
|---|---|---|---|---|
| About 290, with a build at the same priority | First | 11,098; 17,088; 15,660 | 41 to 44 µs | 61,410; 55,856; 56,332 |
| | Last | 22,204; 18,812; 20,764 | 36 to 38 µs | 58,898; 65,714; 66,350 |
| Falling from 290 to 130 | First | 24,731; 24,649; 24,758 | 70 to 78 µs | 176,773; 162,825; 253,330 |
| | Last | 33,978; 33,315; 35,264 | 48 to 52 µs | 154,849; 178,405; 177,356 |

Creates gained about 38%. Lookups did not change measurably: they cost 15 to 17 µs in both versions, and follow the cores available.

The wrong guess was that openraft's cost per entry dominates, which suggested packing many commands into one entry. No
openraft symbol reached 1% of either profile, so that was not built. What remains on the leader is flat: the kernel 24%,
the allocator 9% (probably frees from other threads), `memmove` 5%.

## Restart

Snapshots held one record per row, and restoring inserted each into its tree: 1.9 µs per file in the state machine's own
benchmark. They now hold whole pages, which are appended unchanged, and the segment index, which had to be rebuilt in
random order. That costs 141 instead of 124 bytes per file. Loading takes 0.9 µs per file at 1.6 million files and 1.1 to
1.3 µs at 16 million, including a read that alone takes 0.7 µs at 200 MB/s.

## Memory

The state needs 225 bytes per file, but at 16 million files a follower had 283 and the leader 314. The log is in memory, an
entry costs more there than its encoded size, and a snapshot was due only at a quarter of the previous one's size.

| Snapshot due at | Peak bytes per file, followers; leader | Load |
|---|---|---|
| 1/4 of the snapshot | 283; 314 | 29,000 written files/s |
| 1/12 | 256 to 261; 267 | 15,000 creates/s |

The loads differ, so part of that gain is not from the change. The cost is up to 12 snapshot bytes per log byte. The limit at which a
leader refuses commands stayed where it was. The target was still missed at the peak.

**Compact entries.** By calculation from the types, an entry cost about 175 bytes besides its command: openraft's entry has room for a
membership, a `BTreeMap` with ascending keys is half empty, and the first clone of a `Bytes` allocates a reference count. The leader also
kept the encoder's spare capacity. A command of up to 1 KiB is now an exact allocation beside its term and batch number, about 75 bytes,
and each read copies it. The on-drive format is unchanged.

| Peak resident memory | Before | After |
|---|---|---|
| Leader, writing 2.5 million files at 20,000 to 22,000/s | 995 MiB | 836 and 910 MiB |
| Five nodes, above the state's estimate, at 5,000 creates/s after a restart; alternating runs at 3.3 to 3.9 million files | 231 to 265; 220 to 260 MiB | 195 to 227; 189 to 220 MiB |
| Five nodes, after the cleaner has converted 2.5 million staged files | 1,036 to 1,153 MiB | 1,032 to 1,097 MiB |

The last row barely moved. Conversion rewrites every extent, so the likely cause is pages that are copied while a snapshot holds the old
ones. Reading old entries back from the drive was not built.

## Latency during a snapshot

The first run at 16 million files failed badly: a create took 98 ms at the median, later a second, and nodes grew to 6.4 GB.
There were three causes.

1. **A snapshot write came between a log write and its flush**, and the batch was taken before the drive was free. One lock
   around "take the batch, write, flush" and around each snapshot write brought the median from 98 to 49 ms; the second cause may account for some of that. The model's
   floor is about 33 ms, half a cycle of two seeks plus one commit. Wider chunks would shorten the snapshot and lengthen this.
2. **The cleaner converted the staged files** once writes stopped, in commits of 8,192 moves that hold the write lock. That also
   copied most pages while a snapshot held the old ones. Commits now have 512 moves, and readers go before any large entry. The
   conversion had finished before the next run, so the gain of this change is not measured.
3. **The generator** let lookups queue behind creates in one worker, which charged them with its backlog. The recorded figures use
   one process per operation.

The p99 of a typical second was then 70 ms, but that of the whole run was 165 ms. The tail was examined at 2.5 to 3.9 million files, with
5,000 creates/s and 20,000 lookups/s, while sampling each node's run-queue delay from `schedstat` every second. A snapshot second below is one
with a median above 35 ms.

| Version | Workers per client | Create p99 of the median snapshot second | Snapshot seconds above 100 ms | Whole run's p99 |
|---|---|---|---|---|
| Before | 32 | 103 ms | 18 of 29 | 96 ms |
| Before | 256 | 68; 60; 61 ms | 2 of 16; 1 of 14; 0 of 18 | 76; 63; 61 ms |
| Compact entries, purge steps of 2,048 | 256 | 65; 52; 52 ms | 0 of 14; 1 of 15; 0 of 19 | 74; 100; 56 ms |

- **The generator added to the tail.** Each worker has its own arrival times. With 32 workers, those of the busiest client were half utilized
  at 46 ms per create, and queued. The first two rows differ in the worker counts, not in the server.
- **Slow seconds also occur outside snapshots**, with a p99 of up to 94 ms, and lookups, which use no drive, are slow in the same seconds. The leader's
  threads waited for a core 1.3 to 4.7 s per second. That points to scheduling on the overloaded machine, and the run at 17 million files below agrees.
- **Purging** was suspected, because one slow second followed the end of the leader's snapshot. Steps went from 16,384 to 2,048 entries. The
  difference is within the noise of the table, and was not measured by itself.
- **Dropping the state's clone** was a wrong guess: the encoder consumes it page by page.
- **Smaller snapshot writes** were not tried. In the model a write's transfer is 4.6 ms of a 33 ms cycle, and the snapshot would take longer.
- **Staggering** was not built. All five replicas do finish within 4 s of each other. But each spends about 40% of the time in a snapshot at this
  rate, so a quorum of idle drives needs an exact schedule, and none exists at a higher rate.
- **At saturation**, 2,048 creates in flight gave a p99 of 137 ms at 24,900/s before, and 127 ms at 30,200/s after, on a less loaded machine.
- **Conversion of staged files remains a defect.** One run started right after the fill. The cleaner's moves caused back-to-back snapshots, and the leader
  got one core while its threads waited 4 to 6 s per second. Creates had a p99 of 606 ms, and lookups fell behind by up to 8 s. The next run, after the conversion, had 74 ms.
  The conversion does not slow down for foreground load that writes no data.

## Second run at 16 million files

One run, with compact entries, 16.0 million files of 100 bytes and 0.8 to 1.5 million empty ones. Bytes per file count both kinds.

- Filling at 27,600 files/s with the timing model off peaked at 4,038 to 4,120 MiB, or 252 to 258 bytes per file. Without the empty files and their
  estimated memory it is 257 to 263. The first fill had 283 to 314, but also the larger snapshot threshold.
- A restart on the timing model took 22 s until the first answer.
- For 40 s within one snapshot, at 5,000 creates/s from 256 workers per client and 20,000 lookups/s, creates had a p99 of 69 ms and lookups of 13 ms.
  The worst second had 80 ms. In the three samples that were read, each node's threads waited for a core at most 17 ms per second. Six further
  seconds at 15,000 creates/s each had a p99 of 91 to 99 ms.
- A load of 20 writes/s was meant to postpone the conversion of staged files, and did not: the cleaner copied 432 MiB after the restart. Nodes grew from
  about 4,300 to between 5,153 and 5,387 MiB, or 309 to 323 bytes per file. The run was stopped before the snapshot ended, because it had reached its memory budget.

So the latency target held when the nodes got their cores, and the memory target did not.

## Third run at 16 million files

Five separate machines of 4 cores, with the timing model on throughout. At 15,000 to 20,000 files/s a snapshot then takes as long as
the log needs to reach the next threshold, so the log holds up to two snapshots' worth of time. Each row is one run.

| Version | Phase | Files | Peak bytes per file: followers; leader |
|---|---|---|---|
| Relocation leaves inode pages alone, and extents are encoded first | Fill at 20,000/s | 12.2 million | 285 to 291; 300 |
| Also old log entries compressed with LZ4, in pages of 64 | Fill at 16,100/s | 16.0 million | 251 to 252; 258 |
| | The first minute of the conversion | | 274 to 298; 287 |
| Also packed pages for extents and the segment index | Restart, conversion, 5,000 creates/s | 16.0 million, and 0.5 million empty ones that are not counted | 221 to 248; 240 |

The fill rates differ, so part of the second row's gain is not from compression. The first run had slowed to 11,000/s by its end, so
the lower rate may be the machines'; an alternating comparison was lost to a mistake in its schedule.

- **The order of the tables was not enough.** Sixteen writers interleave their inodes, so the conversion of one staged segment touches nearly
  every extent page, within seconds. The two nodes that began a snapshot just before the conversion grew by 700 MiB, and the others by about 400.
- **Pausing the conversion during snapshots** was not built: the leader does not know when its followers write theirs, and under load they always do.
- **Reading old entries from the drive** was not built: it makes every log read asynchronous and fallible, and competes with commits for seeks.
- **Packed pages** store each column as differences from its minimum, in 0 to 8 bytes. That shrinks the state and the copies alike.

The first packed version encoded a page again for each change. With it the restart took 62 s, of which about 30 s replayed 3.7 million moves and
the end of the fill, and creates had a p99 of 247 ms during the conversion. Now an item that fits the columns is spliced in, and at most 1,024
moves are in flight. On one machine with 5 million files, that version converted 50,000 files/s during snapshots, with a p99 of 62 ms for
creates and 15 ms for lookups. Its restart took 15 s.

## Fourth run at 16 million files

Commit 574cab6, on one machine with a load average of up to 480 (55 to 172 during the latency runs), and the timing model on throughout. The drives were
in tmpfs, and five replicas with two snapshots each would need about 50 GB of the 36 GB available. So the cluster had seven nodes, and two of the
shard's five voters were put in maintenance and stopped before the fill. Drives and nodes then peaked at 34 GB.

The machine ran out of memory at 9.2 million files, and the nodes were killed. They answered 24 s after their start, and a second tree was filled to exactly
16,000,000 extents, at 19,300 files/s. The cleaner converted 5.8 million files during that fill. Each latency run added 0.6 million empty files, which
the bytes per file do not count.

| Phase | Resident MiB of the three voters | Bytes per file |
|---|---|---|
| Peak of the fill | 3,261 to 3,496 | 214 to 229 |
| Peak with the first latency run | 3,443 to 3,540 | 226 to 232 |
| Peak of a restart, the second latency run and the rest of the conversion | 3,405 to 3,439 | 223 to 225 |
| No load, after the conversion | 3,214 to 3,305 | 211 to 217 |
| After another restart | 2,892 to 2,964 | 190 to 194 |

The same set-up peaked at 631 MiB with 1.6 million files, so each further file cost 212 bytes. Snapshot size and time grew about ninefold. A conversion
during the fill briefly took one follower to 2,646 MiB at about 10 million files, which is about 277 bytes per file.

A restart during the conversion took 36 s: 3 to 4.5 s until a node listened, 15 s to load the snapshot, and the rest for the election and the replay.
After the conversion it took 22 s.

| 120 s at 5,000 creates/s and 20,000 lookups/s | Create p50; p99; max | Seconds with a p99 above 100 ms | Lookup p99 |
|---|---|---|---|
| First run | 55; 130; 494 ms | 13 | 10 ms |
| Second run | 51; 118; 428 ms | 6 | 9 ms |

**The latency target is missed for creates.** Each of the six snapshots that ended during these runs coincides with a second whose p99 is 240 to 430 ms, while
lookups stay below 30 ms. One such second had no snapshot end and is unexplained. `reset_released_zones` resets the previous snapshot's nine or ten zones
without a pause. The model charges 4 ms for each, but the emulator also punches a hole of 256 MiB, which took 33 to 37 ms in a separate test on tmpfs. That adds up
to the length of the stall. The cause is inferred from these times, not confirmed by a change. A pause between resets, so that commits
run between them, was tried later with about 4 million files, where a snapshot has three zones, and two of five voters stopped. In one 75 s run each, the
create p99 was 66 ms without the pause and 100 ms with it, and the worst second's p99 140 and 128 ms. More snapshots ran during the second, so the runs
prove nothing either way, and the pause was not kept. A first version, which held the log's write lock during each reset and paused until
three quarters of the zones were in use, failed two tests of full drives.

Three voters are the harder case, because no commit can skip the slowest: at 1.6 million files the p99 was 102 ms with three and 75 ms with five. A run
with five voters and 6.4 million files was lost when the machine ran out of memory again.

On the same commit, five voters served 38,600 to 46,800 creates/s and 125,000 to 145,000 lookups/s in three runs, at a load average of 85.

## 1,500 clients

No run knocked a leader over: starting all clients at once caused no election, and killing the leader caused exactly one. But each
client asked all five voters who leads, at its start and every 50 ms while it waited. A probe now asks one voter, in turn.

| | Clients in one process; shards | Time to connect | Slowest operation across a killed leader |
|---|---|---|---|
| All voters | 1,500; 1 | 8.3 s | 2.8 s |
| One voter | 622, in two processes; 4 | 1.9 s, and 4.8 s in a second run | 2.1 s |

The set-ups differ, so this shows only that failover did not get slower.

A first attempt ran 1,244 clients in one process at 10,000 operations/s with 20% reads. It built a backlog and ran out of its 20,000 file
descriptors. Its 2,000 reads/s also exceeded the seeks of 20 drives.

## The memory cap

Writing a test for adding shards showed a dead end: a full shard refused `mkdir` even when the new directory was going to another
shard. With all shards full, added shards could never be reached. Such a name may now use the eighth above the cap.

## Measured figures

All figures are with TLS, five voters, and emulated drives under the HDD timing model. Unless a section says
otherwise, they are from one virtual machine with 32 AMD EPYC cores and 125 GB. **Other work kept its load average
between 50 and 600.** The nodes and load generators ran at a raised priority and still waited for a core, so
latencies include scheduling delay. A node had 4 to 8 worker threads.

```sh
shinglefs local up --dir DIR --nodes 5 --shards 1 --mounts 0 --drive-model hdd \
    --metadata-drive-size 16GiB --drive-size 16GiB --zone-size 256MiB
load="shinglefs bench metadata --threads 4 --config DIR/admin.toml --pids DIR/pids"
```

### One shard's throughput

```sh
$load --files 100000 fill
$load --files 100000 run --seconds 10 --mix create=1 --concurrency 32
$load --files 100000 run --seconds 5 --mix lookup=1
```

| 64 clients; three runs | Per second | p99 | Target |
|---|---|---|---|
| Durable creates | 46,800; 43,000; 38,600 | 73; 73; 80 ms | 30,000/s |
| Lookups | 145,000; 127,000; 125,000 | 17; 19; 20 ms | 100,000/s |

The leader used 2.1 to 2.9 cores. More load adds latency and costs no throughput: a leader with two cores served 15,600
creates/s with 16,384 in flight, and 15,700 with 65,536.

### Several shards

These figures are from separate virtual machines: five of 2 cores for each shard, with a round trip of about 2 ms,
and tunnelled traffic that uses those cores. They are medians of two to six runs;
[the journal](full-topology.md#batching-point-reads) has all runs.

| Per second | 1 shard | 8 shards | Ratio; the target is 6 |
|---|---|---|---|
| Durable creates; per shard 32 clients with 128 in flight | 19,500 | 131,000 | 6.7 |
| Lookups; 32 clients, each with 64 in flight per shard | 130,000 | 877,000 | 6.8 |
| Lookups; 16 clients with 1,024 in flight | 119,000 | 902,000 | 7.6 |
| Lookups; 256 clients, each with 8 in flight per shard | 57,000 | 295,000 | 5.2: **missed** |

A client batches its lookups once four are in transit to one leader. With fewer, each takes its own packet, and on
these machines packets limit a leader.

### One shard's size

`$load --files 16000000 fill --clients 16 --concurrency 400` writes and fsyncs files of 100 bytes, 1,000 per directory. Memory is a
voter's whole resident set, divided by the files that have an extent. Each restart followed a `SIGKILL` of all nodes. The latencies are those of
this load, for 60 or 120 s, while snapshots ran most of the time and the cleaner converted the staged files:

```sh
$load --files N run --seconds 120 --mix create=1 --rate 5000 --concurrency 256 &
$load --files N run --seconds 120 --mix lookup=1 --rate 20000 --concurrency 128
```

The clusters with three running voters had seven nodes. Two of the shard's
voters were in maintenance and stopped, so every commit waited for all three others.

| One cluster each | 1.6 million | 1.6 million | 16 million | 16 million | Target |
|---|---|---|---|---|---|
| Running voters | 5 | 3 | 5 | 3 | |
| Peak memory | 552 to 653 MiB | 528 to 631 MiB | 3,537 to 3,849 MiB | 3,443 to 3,540 MiB | |
| Per file, at the peak | 362 to 428 B | 346 to 414 B | 232 to 252 B | 226 to 232 B | 256 B at 16 million |
| Per file, after the conversion | | 324 to 364 B | | 211 to 217 B | |
| Snapshot | 0.27 GB, in 10 s | 0.27 GB, in 10 s | 2.3 to 2.4 GB, in 82 to 86 s | 2.4 to 2.7 GB, in 79 to 95 s | |
| Restart during the conversion, until the first answer | 6.5 s | 15 s | 37 s | 36 s; 22 s after the conversion | 60 s |
| Create p50 | 42 ms | 51 ms | 45 ms | 55 and 51 ms | |
| Create p99 | 75 ms | 102 ms: **missed** | 67 ms | 130 and 118 ms: **missed** | 100 ms |
| Lookup p99 | 21 ms | 17 ms | 7 ms | 10 and 9 ms | 100 ms |

These runs had no pacing of snapshots and zone resets. Their slowest creates at 16 million files, up to 0.5 s, occurred when a voter reset the zones of its previous snapshot.

At 16 million files, the peak was at most 2% above the estimate that `shard_memory` limits. About 250 MiB of a busy node do not depend on the file count. Inserts into one large directory also copy all of its pages while a
snapshot holds the old ones. A snapshot takes longer under load, because the drive seeks between it and the log. At saturation, creates
have a p99 above 100 ms during a snapshot. [The journal](metadata-scale.md) has the earlier runs.

`$load --files 5000000 --files-per-directory 5000000 list` lists one directory of 5 million entries:

| Interface | Time | Peak memory of the client process |
|---|---|---|
| Client library | 2.7 s | 34 MiB |
| Mount, with `--mount` | 5.4 s | 110 MiB, from 66 MiB before |

### 1,500 clients

The cluster had 10 nodes, 4 shards and 20 data drives. There were 256 FUSE mounts, and 1,244 library
clients in two processes. They ran 5,000 operations/s for 30 s, once:

```sh
run="$load --files 100000 run --concurrency 4 --seconds 30 --mix stat=85,read=4,create=10,save=1"
$run --clients 622 --rate 2075 & $run --clients 622 --rate 2075 & $run --clients 0 --rate 850 --mounts DIR/mnt/*
```

| Operation | Library p50 | Library p99 | Mount p50 | Mount p99 |
|---|---|---|---|---|
| `stat` of a path | 3.9 ms | 28 ms | 4.6 ms | 48 ms |
| Open, read, close | 14 ms | 63 ms | 17 ms | 81 ms |
| Create | 10 ms | 28 ms | 15 ms | 68 ms |
| Create, write, fsync, rename | 68 ms | 121 ms | 75 ms | 190 ms |

The library columns show the worse process. The busiest node used 0.6 cores, and the largest 621 MiB.
The 1,244 library clients connected to all shards in 1.9 s, with no election. In a second run the leader
of the root's shard was killed: there was exactly one election, no operation failed, and the slowest
took 2.1 s.

### A full node

| Measurement | Result | Command |
|---|---|---|
| Start of a node with 24 drives of 74,508 zones of 64 KiB, 85% written; three runs | 0.8 to 1.4 s | `cargo run --release -p shinglefs-zone --example fill_zones -- DIR/nodes/0/data-*`, then `local up` |

The timing model charges nothing for a zone report, which a real drive needs some time for.

## The load generator

`shinglefs bench metadata` runs against any cluster for which it has `admin.toml`. Each library client
has its own connections, sessions and caches. A wrong answer or an error fails the run. The files stay.

| Phase | Does | Checks |
|---|---|---|
| `fill` | Creates `/tree-N`, with N files per directory and the directories on all shards in turn | |
| `run` | Runs `--mix` on Zipf-distributed files. With `--rate`, latency counts from the time an operation was due | Owner, size and content of each file; that each client's new files are listed exactly |
| `list` | Lists the tree | Each name exactly once |
| `burst` | Lets eight ranks of each client create and rename a file in one directory | The listing |

With `--rate`, each of a client's `--concurrency` workers has its own arrival times and runs one operation
at a time. Keep rate × latency per worker below 0.1, or the percentiles include queueing in the generator.

A client that reads data holds two sockets per node, so the open-file limit bounds the clients of one
process. To measure scaling, create a cluster with 1, 2, 4 or 8 shards and five nodes for each, run
`fill` once, start `run --json` on several hosts at once, and add up their `per_second` fields. Add
hosts until the sum stops growing.

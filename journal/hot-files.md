# One file on all mounts

## Problem

1,504 mounts took 5.4 s or more to read one file of 234 MB. The drives are not the limit: with `bench job-start`, four mounts read 294 MB from the drives together, and 286 MB
when they started 1 s apart. But the file lies in one segment, and the links of its eight nodes need 3.5 s for 351 GB.

## Options

| Option | Why not |
|---|---|
| Mounts serve each other | They accept no connections, and a compute node's link belongs to its job |
| The mount decides by the file's size | It cannot know that others are reading. Every cold read would take a second hop |
| The node redirects when its link is busy | It does not know the link's rate, and would react only after the queue has formed |
| **The node counts the readers of each range** | Chosen. The 17th reader of a cell in 250 ms is redirected |

Each mount derives the same 16 nodes from the range's address, and takes one at random. By arithmetic, the busiest of 80 nodes then has about 11 of the 448 copies, and sends for 0.7 s.
With 8 copies it would be about 0.9 s. In `restore/hot_files.rs` of the simulator, 96 mounts on 32 nodes take 1.08 s where the eight links need 1.80 s, and 1.38 s beside a silent node.

A reader verifies each block, so a wrong copy costs a decode and nothing more.

## Even copies

With 16 nodes from a hash of each range, the busiest node had about twice the mean of the copies. Now the eight cells of a stripe take consecutive ranges of nodes, which cover all nodes equally: 10 for each cell on 80 nodes (8ae03fe0).

`shinglefs-sim reads hot-file --nodes 80 --drives-per-node 1 --shards 1 --mounts 375 --background-mounts 0 --link-gigabits 25` has a quarter of the mounts on a quarter of the link rate. Each figure is one run.

| File | The nodes' links need | By hash | Even | Bytes from the drives, times the file |
|---|---|---|---|---|
| 234 MB | 0.35 s | 0.70 s | 0.64 s | 1.1; 1.0 |
| 4 GB (`--size-factor 17`) | 5.98 s | 8.10 s | 7.33 s | 2.0; 1.3 |

So the protocol meets 1.5 s, and 16 GB extrapolate to 29 s, against 30. The 4.0 and 60 s of the [real run](cleaner-throughput.md#job-starts-with-1504-mounts) were probably its hosts' CPUs, which the simulator omits:
for 30 s, each host of 8 cores must pass 196 MB/s through its 94 mounts, in requests of 8 KiB.

# The cleaner's throughput on the full topology

## Problem

With 1,504 mounts on an aged `model-full`, the cleaner copied 31 MB/s beside 7.8 MB/s of churn and still fell behind, until checkpoints waited up to 48 s for space
([checkpoint-tail.md](checkpoint-tail.md#what-the-slow-checkpoints-waited-for)). `model-small` has the same load per drive, and keeps its target.

## The question for many machines

One host cannot hold an aged `model-full` of 128 zones: its drives take 230 GiB. The suspected limit is per node, and needs 23 drives on each of many nodes.
**What bounds the cleaner on 80 nodes, and does the main job then meet T1 and T2 with 1,504 mounts?** The cluster has 80 machines of 3 cores, one for each node, and 16 of 8 for the mounts.
With two nodes on 4 cores, ageing 128 zones was too slow to finish.

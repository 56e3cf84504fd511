# Slow and lossy links

## Problem

A checkpoint took 3 to 8 s beside a lossy or delayed link. `shinglefs-sim main-job` gave each of 18 faults to one node, at random levels and times: an ordinary node, the map's leader and the shard's leader.
All figures are virtual time with `--background-mounts 0`, and round trips of 2 ms. A checkpoint without a fault takes 0.55 to 0.6 s.

| Fault | Ordinary node | Map leader | Shard leader | Shard leader and a second fault: worst of 8 |
|---|---|---|---|---|
| Kill, pause, power loss, one-way partitions | 0.80 | 0.79 | 1.13 | |
| Partition from the other nodes | 0.60 | 0.60 | 0.92 | |
| Partition from the mounts | 0.72 | 0.77 | 1.46 | 1.58 |
| Slow, hung or dead drives | 0.78 | 0.81 | 0.90 | 0.99 |
| Flapping process or link | 0.76 | 0.78 | 1.13 | 1.96 |
| Slow link | 0.66 | 0.63 | 1.57 | 1.75 |
| Lossy link | 0.56 | 0.79 | 2.43 | 2.56 |

Hedges hide any data node. Only the link of the shard's leader matters, because a mount makes about 45 calls to it in succession.

## Loss

Linux waits at least 200 ms before it repeats a packet that no later one has shown to be lost, which is every request and reply of a serial caller. A script measured serial
calls of 100 bytes on real TCP, with nftables dropping packets in both directions. Each figure is the mean round trip of one run, on Linux 7.3 with 250 Hz.

| Loss | Default | `TCP_RTO_MIN_US` of 20 ms | Of 8 ms |
|---|---|---|---|
| 2% | 8.5 ms | 1.3 ms | 0.8 ms |
| 10% | 48.8 ms | 6.7 ms | 4.8 ms |
| 25% | 145 ms | 45 ms | 35 ms |

Every socket now asks for 10 ms. The simulator's model gives 50 ms for the first column at 10%, so it fits. With a timeout of 20 ms there, eight checkpoints beside a leader with 10% loss took 0.68 to 0.96 s,
except for the first at 1.55 s, which probably lost a SYN: that timeout stays 1 s.

Not built: hedged control requests. They add load in an overload, and would be needed for Raft's messages too.

## Injecting these faults without netem

nftables needs root and a network namespace, cannot delay, and tells a node's outgoing connections apart only by a group id. A delay in the process could not show how TCP recovers from a loss.
So `link-fault` delays and blocks in the process, and attaches a socket filter that drops random packets in the kernel. It reaches only the packets that a node receives.

## A slow link of the leader

A leader handed over after round trips above 50 ms for a second, and one more round trip to compare its link with a follower's. A link of 47 ms therefore stayed, and its checkpoint took 1.9 s.

The leader now keeps a mean round trip to each follower, weighted by time, over 0.5 s and over 10 s. The mean is what serial calls pay, for delay and for loss alike. Its own link is slow if three followers exceed 15 ms.
If that is also four times the long mean, it hands over without a comparison, which saves a round trip on the slow link. The load of the process is subtracted from each sample.

| Option | Why not |
|---|---|
| The kernel's own round trip and retransmission count, from `TCP_INFO` | They ignore CPU load, but include delayed acknowledgements, and the simulator would need a model of them |
| The age of an unanswered heartbeat | A heartbeat can wait for the follower's drive |
| Followers depose the leader | They must wait for its lease, which takes longer than a handover on a link below 200 ms |

Twelve checkpoints for each kind gave the shard's leader that fault, and a second node, mostly a leader too, another of these six. The build also had [early creates](directory-lock.md), and the model a retransmission timeout of 20 ms instead of 200.
So the columns differ in three changes, which were not measured apart.

| Fault of the leader | Worst before | Worst; second worst |
|---|---|---|
| Lossy link | 2.56 s | 1.03; 1.00 s |
| Flapping link or process | 1.96 s | 1.46; 1.34 s |
| Slow link | 1.75 s | **2.05**; 1.30 s |
| Partition from the mounts | 1.58 s | 1.49; 1.49 s |
| Pause | | 1.43; 1.26 s |

The 2.05 s had a delay of 373 ms, just above the lease and below the election timeout. Each follower took that silence for its own fault and began its penalty, so the leader compared links first, which cost another delay.
It now skips the comparison also if it has no penalty itself. Alone, that fault took 1.72 s before and 1.34 s after; delays of 200, 300 and 500 ms took 1.10, 1.20 and 0.97 s without the change.

With two faults in each of 72 checkpoints, all 18 kinds on all four targets (`--all-faults --seed 1`), the worst took 1.38 s. In a run of 52 with a fault on each leader, before the early creates, a leader was paused
and its successor then cut off from the mounts. That took 1.56 s, for an election and a search for a relay in succession, and is not changed (K430).

The other estimators of a peer's delay were not merged: those of drives and of relays measure other paths, and no measured fault needed it.

## A lost handshake

The short retransmission timeout shortened the wait before a relay from 800 to 80 ms, while a lost SYN still costs 1 s. With 15% loss, 14 of 38 new connections then got a false relay, and 15 calls failed.
A caller whose pings show losses now waits that second too, for a target to which it has no connection yet. No call fails in that test.

## Real processes

An empty `model-small` without readers, in a development build on a loaded host, gave the shard's leader and one other node a fault of a link or a dead drive in each of 16 checkpoints. They took 0.66 to 0.92 s, and every byte verified.
Only the nine whose leader's fault began before the barrier are evidence. The others probably got it after their end, because the command that injects it took 0.1 to 0.2 s even without a checkpoint.
That run also reported `timing off on 1 drives`, probably for a dead one, which was not examined.

The first attempt at 200 checkpoints on an aged `model-small` aged the cluster with `--checkpoints 1`, and the runs with `--checkpoints 34` refused that layout of files, probably because retention needs more space.

## A successor that the mounts cannot reach

K430 was a paused leader whose successor was cut off from the mounts. Three waits followed each other: the election, 0.6 s until a relay was chosen, and 0.2 s until the stalled calls next looked for one.
A test pauses the leader and cuts off each follower in turn, both at the barrier.

| Change | Checkpoint with the successor cut off | Worst of the seven others |
|---|---|---|
| None | 1.88 s | 1.41 s |
| A new relay wakes the stalled calls | 1.67 s | 1.39 s |
| Also: a mount whose leader is silent checks its paths to the followers, at most every 10 s | 1.30 s | 1.44 s |
| The same after a rebase onto 8ae03fe0, with other changes to placement and handovers | 1.30 s | 1.91 s |
| **Also: relays forward the notices of gaps** | 1.30 s | **1.82 s** |
| Instead of all followers, only the successor is checked, once it is known | 1.63 s | 2.13 s |

**K430 stays open**, and its test is ignored. In the slow checkpoint that was traced, the cut-off node was not the successor. Its relay appeared while appends were in transit, so those failed and left gaps.
The stripes behind them are now hedged after 0.12 s, but a few others waited 0.63 s for one drive, without a known fault. That drive was probably [shared by several segments](bugs/K501-checkpoint-beside-a-failing-leader.md).
Not tried: repeating a failed cell through the new relay, which would leave no gap, but keeps the encoded cells in memory until they are durable.

## 200 checkpoints with real processes

A run of 3efab005 on an aged `model-small`, with two faults in every second checkpoint and a loaded host, was stopped after 59. The first 25 took at most 1.21 s, and 31 of the others over 1.5 s.

| Checkpoints over 1.5 s | Slowest rank |
|---|---|
| 20 | Waited for space |
| 2, of 1.6 s | The host lost 12% and 18% of its CPU time. Commits took 0.9 s, against 0.2 s in the first two |
| 9, of 1.5 to 4.8 s, five of them without a fault | Waited 1.1 to 4.0 s for grants and about as long for drives, and at most 0.51 s for round trips |

The nine all follow the first wait for space. They probably had too few segments to use all drives, as [on the full topology](time-breakdown.md), but the run did not record that. None is explained by a failover or a link.

# Failover, and leaders that are slow

## Problem

A leader that ran for 50 ms in every 950 ms sent just enough heartbeats to stay, and stopped its shard for as long as it stuttered. A clean failure cost 1.4 to 1.7 s.
Unless noted, figures are the longest call of a client in the simulator (`crates/sim/tests/simulator/failover.rs`).

## Election

openraft waits for the lease and then for a random election timeout of up to another lease. The first part is needed for lease reads, and the second only against split votes.
The followers now stand in a fixed order, a twentieth of the lease apart, and one that grants a vote postpones its own turn.

| Election timer | Lease | Kill, power loss or pause | Inbound partition | New terms in 3 groups, with a pause of up to 250 ms each second |
|---|---|---|---|---|
| openraft's | 800 ms | 1.40 to 1.67 s | 2.27 to 3.29 s | |
| In turn | 800 ms | 0.94 to 1.25 s | 1.02 to 1.31 s | |
| In turn | 400 ms | 0.51 to 0.64 s | 0.57 to 0.76 s | |
| In turn, and clients probe every 25 ms instead of 50 | **360 ms** | 0.45 to 0.57 s | 0.50 to 0.65 s | 0 in 30 min (2.4 million calls) |
| The same | 300 ms | 0.37 to 0.51 s | 0.46 to 0.57 s | 0 in 5 min |
| The same | 200 ms | 0.28 to 0.39 s | 0.31 to 0.46 s | 27 in 5 min |

360 ms is the longest of these leases that stays below 0.7 s. The timeouts of polls and terms kept about their length, because they do not affect a failover.

## Slow leaders

A short lease deposes only a leader whose pauses exceed it. Below that, the leader measures itself.

| Fault of the leader | Longest call after the first 5 s: before | After |
|---|---|---|
| Paused for 900 of 950 ms | 4.0 s | 37 ms |
| Paused for 238 of 288 ms | 352 ms | 31 ms |
| Cut off for 161 of 322 ms | 190 ms | 31 ms |
| Link delay of 60 ms; of 541 ms | 149 ms; 6.5 s | 41 ms; 30 ms |
| Flushes take 467 ms longer | 89 ms | 30 ms |

A slow drive matters least, because the followers commit without the leader until its log is full.

What failed:

| Attempt | Result | Change |
|---|---|---|
| Timer lateness and round trips, compared with the followers' | Passed in the simulator, which has no CPU cost. A real node under 4,096 concurrent requests is late by the same measure: 38 new terms in 70 s | A pause is a time without any request. Round trips and drive times count less eight times the mean lateness |
| Only the second of those corrections | 16 new terms in 70 s | With both, none |
| The mean lateness is taken over the last four samples | 1 new term in 400 s on a real node: prompt samples between bursts outweigh the late ones | It is weighted by time |
| The drive's delay includes the batch in progress | 2 new terms in 30 simulated minutes without faults. A batch can include resets and a wait for a snapshot | Only completed frames count, less what a snapshot explains |
| An interval without replies repeats the last sample | A link that is down half of the time was never slow | The next reply accounts for the whole interval |

Not tried: probes between followers, which would let them depose a leader without its help, at the cost of constant traffic. A leader too slow to hand over loses its lease anyway.

## A group whose voters are all slow

Five nodes in an emulated machine on an overloaded host went through 91 terms in five minutes. The election timeout now grows with the number of
recent terms, and such a group hands over only to a voter without a penalty. With each voter paused for 500 ms in 30% of all periods of 600 ms, two
simulated minutes had 28 terms instead of 56. The call count (3,951 against 3,869) and the longest call (1.8 s) hardly changed.

## Machines that all lose CPU time

On [the full topology](cleaner-throughput.md#shapes), leaders handed over 58 times in 50 minutes, at least 47 of them without a fault. A voter reported a delay only for up to 5 s after it, and the rule for links
ignored even that report. So some voter always seemed perfect, and each burst moved the leader.

A voter now also reports a delay that was recent for a fifth of the last two minutes, of its process, its drive or its heartbeats. Both rules need a successor whose report is below a quarter of the leader's delay.
The message is unchanged. In the simulator, each of six machines is in a burst of 1 to 6 s for a third of the time, and then loses 20% to 70% of its slices of 10 to 80 ms.
The figures are three minutes after one of warm-up, with one serial caller and one seed. The first column has only the new report switched off, so it already compares links with recent reports.

| A lost slice | Terms; calls; longest call: without | With |
|---|---|---|
| Delays the machine's packets by 80 ms | 77; 6,767; 463 ms | 1; 6,560; 261 ms |
| Pauses its process | 14; 7,756; 513 ms | 1; 7,760; 513 ms |

On 88db1097, the pauses gave 0 to 5 terms in two minutes with seeds 0 to 5, and 1 to 6 handovers of the shard and the map together. The test's limit of two terms had never run, and failed with three.
Two of those were elections after a pause beyond the lease, which the rule does not concern. So that test now limits the handovers of both groups to two. Its seed has two, and seeds 3 and 4 exceed that.
That left elections and latency unchecked. The test now also limits the terms to two more than the leader's pauses of 270 ms, which can outlast its lease, and each call to 1.5 s. Another test fails if the counted log message changes.

So the handovers bought at most 3% of calls. The history needs about a minute, in which leaders still move. A machine that is bad for minutes, beside voters that are not, still hands over, as it should.
The full cluster's contention was partly of that kind, so its count will not fall to zero.

| Rejected on paper | Why |
|---|---|
| Compare the leader's recent mean with the voters' means over a minute | The peaks of a bursty delay exceed four times its own mean |
| Each voter's highest delay, with a half-life | One fault on each of four voters would keep a leader on a slow link, and miss T2 |
| Hand over only to a voter without a penalty | A follower gets none for its link, and all get one when their leader's delay jumps |

## Single stalls

The next runs on the full topology logged the reasons. In the two samples that were read, every handover without a fault was for a slow link, minutes apart for each group. One delay of 95 ms raises the recent mean above
its limit, and a stalled tunnel causes that without pausing the process. That such stalls were the cause is a guess. A mean now counts only if no prompt reply follows within 40 ms, or a later request is slow too.
Stalls of 120 to 240 ms then cause no handover in the simulator; that test has not run without the change. The checkpoint beside a jump of 373 ms takes 1.37 s, against 1.34 s [earlier](slow-links.md#a-slow-link-of-the-leader).
Neither change was measured on separate machines for this entry.

## One estimator

`MovingMean` and `DelayEstimator` in `crates/environment` now serve a node's pauses, drive and link, a leader's round trips, and a mount's drives and appends. Two mechanisms stay apart.

| Mechanism | Why it stays |
|---|---|
| The map leader's series of outages | It counts outages and has no delay. With the estimator, one restart would list a node as flapping |
| A caller's longest recent ping, before it takes a relay | It needs a maximum of a few samples. A mean would forget the one lost packet that it exists for |

# Liveness under slow and flapping nodes

## Problem

The simulator accepted any call that ended within 300 s, and no fault was slow or periodic. `--liveness` and the fault scenario `slow-nodes` now fail on any error, and on any call above 5 s.

## Simulator

On 638caf7 with the two placement changes below, 37 of the seeds 0 to 49 pass. The other 13 stall in a `close` or `flush`: 12 at 85% or 90% full, and seed 45 at 75%. None failed for `ENOSPC`, or in a read or
a change of names, but a seed stops at its first stall. The model is harsh: it has about 150 segments, and replaces 0.4% of them each second.

In the five seeds whose logs were read, writers wait for zones:

- Each copy frees a zone on the faulty node and takes one elsewhere. After 17 s, that node had 47 of 119 empty zones, and on 12 nodes they return slowly.
- Running copies and stalled streams held 12 to 24 open segments, against a target of 4 writable ones.
- A node that was down for a moment made the rebuild of another urgent, which took every zone. Both must now be down for 5 s. Seed 45 still fails.

The first guess was that a constant was wrong. On 12 seeds that had failed:

| Change | Seeds that pass |
|---|---|
| None | 2 |
| Two copies at once instead of six | 5 |
| Also rebalancing every 0.5 s, no conversion below the target, no worker with a slow drive, and the cleaner's hedges after 0.25 s | 6 |
| Also twice the target | 4 |

None was kept. Not tried: ranking victims by the zones that they free on the nodes that lack them.

## Real processes

`slow-nodes` is 45% full. Only rounds with slow data drives stalled. Segments that one drive had stalled counted as overload, so hedges got no segment. And with nothing writable, the cleaner
chose the slow node for its empty zones, and then ran at its speed. With both changed, 7 calls took over 4 s instead of 27, and the longest 7.7 s instead of 9.9 s. That is one run of each at a load average of 95.
The load matters as much: on 3c4cb58, without those changes, the same seed passes at a load of about 30, and its longest operation takes 3.9 s. Seed 2 passes too. Seed 3 stalls for 11.4 s beside drives
that are five times slower, at a load of up to 78. Of eight failed simulator seeds, seven still fail there.

## Rack outages

With five racks, the loss of one left every segment unprotected, and started unthrottled repair after 5 s. A throttled repair would still rebuild a fifth of all data for nothing, so repair now waits
until the nodes are lost, unless the segment has an erasure elsewhere.

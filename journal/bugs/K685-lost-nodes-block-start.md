# K685: lost nodes without a replica blocked the start after a power cut

## Found by

An independent model-run test of storage nodes under directed faults.

## Symptom

Two nodes were lost and rebuilt, but not removed. After a power cut with two blank voters, the cluster map had no leader.

## Cause

Beside a blank voter, two silent seeds may be voters that the old logs do not know. The fix of [K159](K159-retired-seed-blocks-the-map.md) exempted only removed nodes.

## Fix

Lost and draining nodes are exempt too, since neither can become a voter. The replica's own log may be old, and a lost node may return. So an exempt seed must also be absent from the members in the node's record,
which a majority of the nodes has confirmed before the first poll.

## Cost

A node that returns becomes a member about a second after it can be chosen as a voter. The models have no witnesses; the rule that they check is unchanged, and only its count of silent witnesses differs.

## What remains

The scenario failed in one of seven later runs, so it is marked. It cuts the power as soon as `status` shows the nodes as lost. By reading, the nodes' records drop them only in a later round of polls, about a second afterwards, and until then they still count. The failed run kept no logs, so that is not confirmed.

## Tests

`voters/power_cut_waits_for_lost_nodes_without_replica`.

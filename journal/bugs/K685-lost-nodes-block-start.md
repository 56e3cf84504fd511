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

## Second fix

The scenario still failed in one of seven runs. It cuts the power as soon as `status` shows the nodes as lost, and the nodes' records drop them about a second later. So the records overrode a log that was newer than they were.

Both now carry the map's version, and the later one decides. A record therefore also adopts a later version with equal members, which costs each node one log record for each version of the map.

## Tests

`voters/power_cut_waits_for_lost_nodes_without_replica`, and `nodes_that_were_just_declared_lost_do_not_block_a_start`, which cuts the power within that second.

# K159: a retired node blocked the cluster map after a power cut

## Found by

A model's review of an earlier fix, with a test on real processes.

## Symptom

With two blank voters and one retired node among the seeds, the map had no leader although all five voters answered.

## Cause

The fix of K113 polls the seeds. A silent one counted as a failure without a time limit.

## Fix

After `peer_boot_timeout`, silent witnesses count only if they are three or more, or half of the polled nodes.

`remove` now records the node's address in the map's state. A restarted replica reads those from its own log, and does not count them after that timeout, unless a peer names them as voters.
Earlier releases recorded no addresses, so three nodes that they removed must still be deleted from `seeds`.

## Failed attempts

With only the condition on half of the polled nodes, removed voters formed a second group beside five paused ones.
Ignoring all seeds that the stored map lacks was rejected on paper: they may have joined later, and be those voters.

## Cost

Such a start takes that timeout.

## Tests

The regression scenario `K159`.

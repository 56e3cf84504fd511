# K159: a retired node blocked the cluster map after a power cut

## Found by

A model's review of an earlier fix, with a test on real processes.

## Symptom

With two blank voters and one retired node among the seeds, the map had no leader although all five voters answered.

## Cause

The fix of K113 polls the seeds. A silent one counted as a failure without a time limit.

## Fix

After `peer_boot_timeout`, silent witnesses count only if they are three or more, or half of the polled nodes.

## Why it stays open

Three retired seeds still block until they are deleted from `seeds`. They look like the silent voters of a later group: with only the second condition, removed voters formed a second group beside five paused ones.

## Cost

Such a start takes that timeout.

## Tests

The regression scenario `K159`.

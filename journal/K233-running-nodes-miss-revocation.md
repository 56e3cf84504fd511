# K233: nodes that were paused during a revocation serve the revoked admin

## Found by

A model-run review of the fix for K54.

## Symptom

Three nodes were paused during a forced revocation, and resumed while the cluster map had no leader. Beside a node that knew the serial, the revoked admin replaced the cluster map through them.

## Cause

A node fetched revocations only until its first map. It later asked its seeds while the map had no leader, but discarded their answers.

## Fix

It applies those answers.

## What stays open

Such a node accepts the certificate until it has asked a seed that knows the serial. It asks one each second, and a silent one takes 3 s more. Requiring recent answers of half of the seeds
for a recovery's requests was not tried.

## Tests

The `K233` scenarios, of which `paused_nodes_resume_alone` is expected to fail.

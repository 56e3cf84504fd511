# K233: nodes that were paused during a revocation serve the revoked admin

## Found by

A model-run review of the fix for K54.

## Symptom

Three nodes were paused during a forced revocation, and resumed while the cluster map had no leader. Beside a node that knew the serial, the revoked admin replaced the cluster map through them.

## Cause

A node fetched revocations only until its first map. It later asked its seeds while the map had no leader, but discarded their answers.

## Fix

It applies those answers.

Nodes that resumed while all others were down still served a recovery. Now a node that has not heard from the map leader for 3 s first fetches the revocations of half of its seeds, or of half of the map's nodes,
and of at least three. Those answers admit a recovery's requests for 3 s.

## What stays open

Such a node serves the certificate's other requests until it has asked a seed that knows the serial. It asks one each second, and a silent one takes 3 s more.
The same rule for them would stop all reads and writes on a node that reaches neither the map leader nor half of the nodes. That was not tried.

## Cost

If most nodes and the map's quorum are gone, the `metadata` commands need a restart of the survivors with shorter `seeds`, as they did after a power cut.

## Tests

The `K233` scenarios, of which `paused_nodes_serve_other_requests` is expected to fail.

## Settled

The rules above were replaced by [one confirmation lease](../node-confirmation.md), which closes the open cases. All scenarios are strict.

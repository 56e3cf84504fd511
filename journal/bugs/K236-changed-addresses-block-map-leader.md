# K236: changed addresses keep a restarted map leader from serving

## Found by

A model-run test of the fix of K225, which causes it.

## Symptom

Seven of 12 nodes, none a voter of the map, got new addresses while the cluster was stopped. The voters kept their `seeds`. All nodes started, and the cluster stayed unavailable. Five changed addresses did no harm.

## Cause

`wait_for_accepting_nodes` called only the addresses in its `seeds` and its map. The heartbeats with the new addresses failed until it returned.

## Fix

The leader also announced itself to the senders of those heartbeats.

## Regression

The confirmation of each node by a majority replaced that wait. It counted a node only at its recorded address or at a seed, because a certificate proved a role and no node id.
Otherwise one holder of a revoked certificate could answer for a majority, and keep an isolated node from learning of the revocation. The test was changed to edit `seeds`, which a model-run review of weakened tests found.

## Second fix

`init` has always named a node's certificate `node-ID`. A node that lacks a recent confirmation now also calls the addresses from which it was called, without a relay. Such an answer counts only if the server's certificate names the member that it claims to be,
so one revoked certificate is one vote, as at its recorded address. Its record is ignored until such answers complete a majority, or a revoked node could plant revocations on an isolated one.

## Cost

A node keeps up to 4,096 callers' addresses for 8 s each. Certificates with other names still need `seeds`.

## Tests

`voters/map_leader_serves_after_changed_addresses` no longer edits `seeds`. `moved_members_are_admitted_only_with_their_own_certificates_and_as_a_majority` checks the count.

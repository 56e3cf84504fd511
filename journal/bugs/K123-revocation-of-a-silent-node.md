# K123: a paused node's certificate was revoked without `--force`

## Found by
A model-run test of the operator's procedures, which paused the node during the command.

## Symptom
The node stayed down after it resumed.

## Cause
A failed handshake counted as proof that the node does not use the certificate.

## Fix
The command refuses while a node that is not lost does not answer.

## Cost
A revocation during a node's grace period or maintenance needs `--force`.

## Tests
The regression scenario `K123`.

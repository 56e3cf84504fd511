# K35: admin commands used an outdated cluster map

## Found by
A model-run test of revocation, in which a revoked node kept running while shards were added.

## Symptom
In one run of six, `metadata export` wrote one of four shards and exited with 0, and `quota list` showed a part of the usage.

## Cause
A command took the first map of a random seed, and listed the shards from it at once.

## Fix
Admin commands replace that map with a linearizable read from the map leader, and refuse the certificates that it has revoked.
An export reads it again before it ends, and includes shards that were added meanwhile. `zone-map` and `drive-fault` still need no leader.

## Cost
One more round trip per command. Without a map leader, commands that used to answer from a cached map fail after 30 s.

## Tests
The regression scenario `K35`.

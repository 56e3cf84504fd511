# K413: an accepted write finds no segment

## Found by

`full_small_drives_serve_reads_and_free_space_with_node_down`, once, on a loaded host: 12 drives of 64 zones and four shards.

## Symptom

Two writes of shard 0 had waited 586 s for space when their mount was killed. No bytes were available, 21 zones were empty, four of the nodes had only one, and two other shards each had a half-empty open segment.
A survivor segment was open and 98% written.

## Probable cause

Not confirmed. Since da806d94, credit counted the tail of a survivor segment, which the cleaner can fill first. The last resort needs a zone on ten nodes, and other shards had taken those.

## Change

That tail now counts only once the cluster is exhausted, when the cleaner has no more work.

## What remains

Credit is an estimate, and a shard cannot use another's tail. No test forces the case.

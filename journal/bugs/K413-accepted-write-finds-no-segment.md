# K413: an accepted write finds no segment

## Found by

`full_small_drives_serve_reads_and_free_space_with_node_down`, once, on a loaded host: 12 drives of 64 zones and four shards.

## Symptom

Two writes of shard 0 had waited 586 s for space when their mount was killed. No bytes were available, 21 zones were empty, four of the nodes had only one, and two other shards each had a half-empty open segment.
A survivor segment was open and 98% written.

## Cause

Each of n shards gets credit for 1/n of the last writable segment, but a shard cannot use another's tail, so they need n segments. The last resort took the rebuilds' zones only at the full width,
so on 12 drives the first shard took ten of twelve. `accepted_writes_of_many_shards_commit_at_the_end_of_a_fill` shows that in the simulator, with seed 6.

The first guess was the tail of a survivor segment, which credit counted although the cleaner could fill it first. It now counts only once the cluster is exhausted.

## Fix

The last resort divides the rebuilds' zones among the shards that wait, and accepts any width from 1+2 on. Such a segment still survives two failures, and the cleaner's own reserve can copy it after a deletion.
Seeds 0 to 23 then ran with 4, 6 and 8 shards in turn, and all passed but seed 17, with 8 shards.

## What remains

In seed 17, twelve zones could not give every waiting shard enough. That takes more waiting shards than about a third of the rebuilds' zones; the reference deployment has thousands of those.

| Not built | Reason |
|---|---|
| Round the other shards' credit up to whole segments | A mount's spare credit against its shard's own tail would then block the last segment without being recalled, and the cluster would never count as exhausted |
| Grant the last credit only against the shard's open segments | Those are sealed by age and by faults while the credit lasts, so it needs the same last resort |

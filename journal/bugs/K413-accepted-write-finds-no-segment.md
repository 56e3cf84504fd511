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

That was not enough: after unrelated changes, seed 7 failed with 6 shards. Five shards waited for one segment, and the unwritten tails, 8% of that capacity, exceeded the margin of 5%. So the credit changed too:

- The margin is at least one segment for each shard.
- Within it, a shard's own share is a whole number of segments. Any credit of another shard claims a whole one, and so does a waiting write of a lower shard.
- While another shard waits, a shard without a segment of its own recalls its unused credit. Otherwise an idle mount would block the last segment, and the cluster would never count as exhausted.

Ten pairs of seeds with 4 and 6 shards then passed. The three rules were not measured separately, and their cost to writers within the margin was not measured.

## Stripes that wait for their own zones

Seed 10300083 of 3efab005 stalled for good at 68% full. One shard had nine open segments, nine waiting writes and no victim. A mount commits a file's writes in order, so durable stripes can keep their segments open while an earlier stripe waits for a zone.
Hedges and narrow segments had used the last zones that way. Once a write has waited 15 s, the shard now seals its full segments whose commits have taken as long (83dfd915). Their writers repeat those stripes, and the longest wait gets the first freed segment.
The seed passes with that change alone.

## On real processes

Writers on every shard filled 12 drives of 64 zones three times, with 3efab005. With 4 and 8 shards, every call returned.

| Case | Result | Why it stayed |
|---|---|---|
| 12 shards (K413) | In the third fill, two stripes waited over 114 s at 96.2% full | The 12 empty zones were the cleaner's reserve. Without it, no deletion could free a segment (I13). The tails of the other 11 shards cannot be shared (I5) |
| 4 or 8 shards and a killed node (K415) | At 87% to 88% full, writes and closes waited over 160 s | The available bytes are on the absent node: 11 to 17 zones were empty on the others, of which 11 are the cleaner's reserve. `ENOSPC` for an outage was [rejected](../enospc.md) |

## The tails of other shards

The simulator reproduced the case of 12 shards in 1 of 8 seeds of three fills, with zones of 256 KiB. Two shards waited with half a segment each. The zones of rebuilds were used up, and the other ten shards held tails of up to 88% of a segment.

Those tails now return as zones, and the last resort takes only the columns that it needs: see [backed-credit.md](../backed-credit.md). The same eight seeds then passed, with at most 28 s for a `close`.

Reports are up to a second old, and padding is not predicted, so credit stays an estimate that those two sources have to cover. Granting the last credit only against a shard's open segments was not built. Those are sealed by age and by faults while the credit lasts, so it needs the same last resort.

## What remains

That did not close it. Of twelve further seeds, one failed: 24 writers filled 12 drives of 32 zones in about 5 s. Two shards took the zones of rebuilds, six returned their tails, and one still had 1.1 MB of accepted bytes beside nothing but the cleaner's reserve. Live and accepted bytes were 91% of the capacity, of which 85% was usable.

The probable cause is that a shard's credit claims one segment, while its streams and its cleaner can open several. An exact rule would bind each grant to zones, and so put the placement into the path of each `write`.

## Tests

`simulator::space_waits::accepted_writes_commit_with_as_many_shards_as_drives` shows the remainder, and is ignored because a seed fails only with its own commit. The fixed part has `accepted_writes_of_many_shards_commit_at_the_end_of_a_fill`, and the scenario `space/statfs_counts_segments_of_idle_shards`.

# K415: `close` waited for an absent node

## Found by

A model-run test that filled 12 drives of 64 zones with a node down.

## Symptom

At 87% full, `close` waited for over 160 s, while `statfs` showed 34 MiB.

## Cause

Credit counted the empty zones of the absent node, and one borrowed segment whether or not its zones existed. Ordinary writes borrowed the zones of rebuilds, and the last resort for accepted writes required an exhausted cluster, which an absent node prevents.

## Fix and cost

See [backed-credit.md](../backed-credit.md). With two nodes down from 0% or 60% on, 6 of 6 seeds pass. Before, 3 of 3 outages failed.

## What remains

Bytes that were promised before the outage can exceed the other nodes.

- A reservation of all available bytes needs all nodes. No placement helps: ten of twelve nodes have five sixths of the zones. Only refusing `fallocate` above that share would, which is 60% on ten nodes.
- Two nodes that fail during the last segments of a fill take the tails of all shards with them. Each shard with accepted bytes then needs three zones, and 12 small drives reserve ten for rebuilds. With the outage at 70% to 80% of a capacity of which 85% is usable, 4 of 10 seeds failed. Two of them were [K572](K572-close-waits-beside-restarts.md)'s stalled copy.
- A small reservation during an outage does not count the earlier ones. With two nodes down, calls of 16 MiB reserved 87 to 90% of the capacity, and the write of file 30 of 32 waited. `tests/regressions/run -m K415` shows it.

## Tests

In `simulator::space_waits`: `accepted_writes_commit_while_two_nodes_are_down`, `writes_wait_for_an_absent_node_only_until_it_is_lost`, and `reservation_of_most_available_bytes_commits_while_two_nodes_are_down`, which is expected to fail. Also `allocator::admission::accepted_write_gets_a_narrow_segment_after_a_bounded_wait`.

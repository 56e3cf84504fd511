# Credit that the present drives can place

## Problem

`write` had succeeded, and `close` waited for a deletion or an absent node ([K413](bugs/K413-accepted-write-finds-no-segment.md), [K415](bugs/K415-credit-for-absent-nodes.md), [K572](bugs/K572-close-waits-beside-restarts.md)). Three earlier rules had tightened the credit, and each had left a case. `simulator::space_waits` fills 12 drives with two writers for each shard, and fails if a `close` takes 60 s.

## Decision

One type, `SpaceBacking`, says what backs credit. The allocator uses it too, so the last resort opens exactly when no further unbacked credit is granted.

| Part | Rule | Gain by itself |
|---|---|---|
| Trust in the cleaner | The available bytes count beyond the writable segments only without the absent nodes' capacity, and not at all while no shard has a victim or a write has waited 60 s | Not measured apart from the next two |
| The borrowed segment | It backs credit only if its zones exist. An absent node is no reason to borrow | Before, one such segment was granted again and again |
| The zones of rebuilds | An accepted write takes them after 15 s without that trust, and only as many as its shard's promised bytes need | With these three, an outage of one node went from 0 of 2 seeds to 2 of 2 |
| Tails | They back credit less one row of padding, and only if all their drives are writable. A survivor tail counts once its shard's cleaner is idle | Not measured apart |
| Narrowing | Once a writer has waited 5 s, a shard whose tails back no credit copies them to the narrowest segment that holds their bytes | Beside eleven shards of one byte, a writer fills 72% of 31 segments. Its test had required 40% |

## What failed

- The rebuilds' zones were first divided among the waiting shards. The first shard to wait took all ten, and its tail then backed new writes.
- A shard first kept its tails while any of its writers waited, also for credit. Three such tails stayed unused beside an accepted write.
- The allocator lets the shard with the longest wait open first. That wait can be one for credit, which never ends beside an absent node, so the last resort ignores that order.

| Not built | Reason |
|---|---|
| Always grant as if two nodes were absent | By arithmetic, the cleaner would not be trusted above 74% on 12 nodes, or 80% on 20. A healthy cluster at 85% would ask for credit in its checkpoints |
| Let accepted writes take the cleaner's reserve | A deletion could then free nothing (I13) |
| `ENOSPC` for an outage | [Rejected](enospc.md). The wait ends when the node returns or is declared lost |

## Cost

- Beside an absent node, a small and nearly full cluster grants credit one segment at a time, and its writers no longer borrow the rebuilds' zones.
- A narrow segment has more parity for each byte, until the cleaner widens it.
- Each open segment's last row backs no credit.

# A node serves only while a majority confirms its record

## Problem

K54, K225 and K233 were one fault. A node that had missed a fact, a revocation or a recovery, could not know that, and served. Four rules each covered some requests in some states:
two answers for Raft, half of the seeds for a recovery, fresh answers while the map had no leader, and a restarted map leader's wait for accepting nodes. Three scenarios were marked as failing.

## Options

| Option | Result |
|---|---|
| Refuse only new connections | A paused node keeps its established ones, and those of its old Raft group |
| A lease in the replies to heartbeats | Every election of the map would consume part of it, and the old voters have a map leader of their own |
| Every node asks every node each second | Tried for K225, with 3 s, and undone: 6,320 calls a second at 80 nodes, and a short overload would stop all shards |
| Half of the nodes suffice | Two halves both serve. `credentials/half_of_nodes_do_not_serve_alone` is that case |
| A majority of `seeds` | Five seeds of 80 nodes may be the destroyed voters themselves |
| A majority of all nodes of the map | A cluster that drains and stops half of its nodes, or loses them two at a time, would stop |
| A recovery fences first and restores afterwards | An interrupted command would leave a group that is fenced and has no successor |
| **Three witnesses, a lease of 8 s, a majority of recorded members** | Chosen. By calculation 468 calls a second at 80 nodes; not measured |

One witness would do, but it might hold a revoked node certificate and claim a fresh majority, so a node needs two. For the same reason a member counts only at its recorded address, at a seed, or [with a certificate that names it](bugs/K236-changed-addresses-block-map-leader.md).

The members omit lost nodes, so a minority with the map's quorum could declare the others lost and become a majority. A node therefore adopts a new list only after majorities of the old and of the
new one have answered requests that were sent after it saw that list. The second condition keeps an old map from a recovery from naming nodes that no longer exist.

A blank node keeps its peers' terms only in memory. After a rolling format they belong to the erased filesystem, and would delete the replicas that `create` starts.

`min_map_term` and the tombstones stay with the rules for rejoining, which read them in polls.

## Cost

With half of the members down, every operation waits, also on shards with a quorum. `credentials revoke` with a silent node, and `metadata recover --destroyed`, take 9 s longer.

## Limits

Each needs more than two failures.

- If the operator lists half of the nodes or more in `destroyed_nodes` and they run, they may be a majority. Their state and input equal those after an outage of the minority, such as a rack, which they must tolerate.
- A new list of members reaches all nodes within about 2 s. A partition within that time, together with the return of the lost nodes, can leave a majority of each list.
- A formatted node counts, although it may have lost a fact that only a bare majority had.

## Tests

The `K54`, `K225`, `K233` and `K294` scenarios, `isolated_nodes` in the simulator, and the unit tests of `confirmation/quorum.rs`.

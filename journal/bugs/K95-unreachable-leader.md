# A leader with a blocked port keeps leading and expires every session

## Found by

A model-run test of the metadata service under network faults.

## Symptom

All calls on the shard blocked while `status` was `healthy`. After 30 s locks were lost, and unlinked open files were deleted. A map leader with that fault declared all other nodes lost.

## Cause

Raft appends and heartbeats use the node's outgoing connections, so nothing tested the incoming ones.

## Fix

Each node asks a peer once a second to call it back on a new connection. If several peers answer its pings but cannot call back, the node hands over its groups, ages no session unless it hears a mount, and counts as down. The map leader counts silence only while it hears some other node.

## Failed attempts

At first an unreachable leader aged no session at all. After all nodes' credentials had expired, established connections served every call, and a dead mount kept its locks.

## Cost

One TLS handshake and 20 KB for each node and second. Such a leader is replaced after about 4 s, not 0.6 s.

## Tests

The `K95` scenarios, and `broken_links::unreachable_leader_*` in the simulator.

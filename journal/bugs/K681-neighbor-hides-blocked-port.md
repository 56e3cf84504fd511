# K681: two nodes that only reach each other kept their shard

## Found by

An independent model-run test of storage nodes under directed faults.

## Symptom

A shard's leader and one follower were behind one firewall rule. The leader never handed over, `mkdir` waited for over 50 s, and healthy mounts expired. `status` was `healthy`.

## Cause

One successful callback outweighed all failed ones, and the peer that had succeeded was asked again, alone.

## Fix

A node asks five peers, spread over the racks, and is unreachable if at least two fail and they outnumber those that call back. Once three have called back, it asks one of those each second, in turn, until one fails.

| Option | Assessment |
|---|---|
| Ask one random peer each second | Each node keeps connecting to all others, and a handshake may need the large packets that are dropped |
| Ask five peers each second | Five times the handshakes on a healthy cluster |
| Keep four peers | A leader with two followers behind its fault has a tie |

## Cost

A node keeps three connections for callbacks instead of one. With two failed nodes among five, it asks all peers each second. A fault is noticed up to 2 s later if neighbors share it.
A node still counts as reachable if most of its sample is behind the same fault.

## Tests

`voters/two_nodes_with_blocked_ports_keep_shard`.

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

## A slow failover that this revealed

The further calls changed each seed's timing, and `failover_takes_less_than_700_ms` measured 714 ms for an inbound partition beside a dead voter.
The new leader waited 50 ms for a fourth voter before it requested commit marks, although two voters had not even answered its pre-vote. It now requests them at once in that case.

| Slowest of 8 seeds | Before | After |
|---|---|---|
| Kill | 609 ms | 567 ms |
| Inbound partition | 714 ms | 652 ms |

## Tests

`voters/two_nodes_with_blocked_ports_keep_shard`.

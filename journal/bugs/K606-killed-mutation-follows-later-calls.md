# A killed truncation takes effect after a later `fsync`

## Found by

An independent model-run test of mounts.

## Symptom

Two truncations waited for a paused mount, and the second one's process was killed. A record that was written and synced after its exit was gone when the pause ended.

## Cause

Only `completed_below` fences an abandoned mutation, and the older pending truncation held that back.

## Fix

The window records each mutation that ends without an answer. It admits no further one until that would fence it: older pending mutations first [leave the window](../session-window.md). It also
sends such a request at once, and the reply to the killed call waits up to 300 ms for it. So with a reachable shard, the call has ended on all mounts before its process exits.

Letting the mutation finish before later calls was rejected: a commit would wait for a truncation that waits for another mount's commit, which is K680 again.

## Cost

One or two commits for each abandoned mutation. The fix needs protocol version 10.

Under version 9, the first version let later mutations wait for the older pending ones. An independent test showed that one killed call on each of two mounts then deadlocked both, so version 9 behaves as in 7321e86e.

## A mount that is cut off

No fence reaches the shard then, and the request waited in the socket's send buffer. After the partition, TCP delivered a killed `ftruncate`, which emptied the file that another mount had written and closed since the exit.

Outgoing sockets now have a linger time of zero, so their close discards unsent bytes, also at the death of the process. If the fence takes over 300 ms, the mount closes each control connection with a dropped call that no later response has passed, and only then answers. The other calls of that connection are repeated on a new one.

The linger time loses nothing that a caller relies on. An outgoing socket carries only requests, and closes only when no call awaits a response or all calls fail with an unknown outcome. Responses leave through accepted sockets, which close as before.

## What remains

A request that has reached a node before the partition, and waits there for a recall, an intent or its user's turn, can still take effect after the exit. The leader cannot tell that from a caller that still waits, unless the mount keeps renewing the request.

| Option, not built | Why not |
|---|---|
| Wait for the fence | The killed process could not exit during an outage |
| Give each mutation a deadline, and answer after it | The exit is due 2 s after the signal, so the deadline must be shorter. A truncation whose recall takes longer is refused, loses its barrier, and [can starve](../session-window.md#options-for-the-window) |
| Renew that deadline while the leader waits | It needs a new message each second for each waiting mutation. Untried |

## Tests

`signals/later_write_survives_killed_truncation`, `signals/killed_change_of_cut_off_mount_stays_undone`, the marked `signals/killed_change_waits_in_unreachable_leader`, and `each_request_fences_all_abandoned_ones_and_no_pending_one`, which tries all sequences of seven steps.

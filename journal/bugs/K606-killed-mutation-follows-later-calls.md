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

## What remains

If the shard is unreachable at the kill, the mutation can still take effect after later calls on other shards or mounts. Nothing can fence it there, and waiting would keep the process from exiting.

## Tests

`signals/later_write_survives_killed_truncation`, and `each_request_fences_all_abandoned_ones_and_no_pending_one`, which tries all sequences of seven steps.

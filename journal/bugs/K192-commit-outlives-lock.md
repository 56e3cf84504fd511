# K192: a commit in flight outlived its writer's lock

## Found by

A model-run test of the clients, with network partitions.

## Symptom

A former holder's append landed after the next holder's fsynced one, if the log was on another shard than the lock.

## Cause

The lock was [checked only before a commit began](K147-former-lock-holder-appends.md). The request was then repeated, or waited in a socket, for as long as the session on the file's shard lasted, which can be seconds longer than that on the lock's shard. Renames and other changes had the same gap.

## Fix

While a mount has an exclusive lock, each mutation has a deadline of 5 s on the clock of its shard's leader. A leader refuses one that is late or names another term, and returns its time. The mount repeats it under the same request id, but only while the locks of its senders are certain for 10 s more.

A mutation that has arrived in time is not checked again, so its shard has 5 s for it.

## Cost

A field in each mutation, and an error, in protocol version 7. Such a mount needs one more round trip after a change of leader. A holder's changes wait after 20 s without its lock's shard, instead of 30 s. If a lock is lost during a commit, other files' appends in that commit fail with `EIO` too.

## Tests

The `K192` scenario.

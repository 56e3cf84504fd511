# K39: late writes overwrote the checkpoint of a successor

## Found by

A model-run test with network partitions.

## Symptom

A host was cut off, and its rank was restarted elsewhere, where it rewrote, synced and renamed the same temporary file. When the first host returned, its buffered bytes replaced a part of the published checkpoint.

## Cause

Buffered writes committed without a condition, however late and under any session.

## Fix

Each commit names the data version at its writes' issue. Each replica keeps the ranges and times of recent changes, and the leader refuses an update whose range another mount has changed since. The log has only that decision.

The mount then asks for the ages of those changes. A change that precedes the write is overwritten. One that follows it stays: silently within 5 s, and otherwise with `ESTALE` for the writer, which stops a rank that is still alive. Only durations of monotonic clocks are compared.

With that precondition, a commit at explicit offsets can also be repeated when its session has expired with the outcome unknown.

Three cases remained after that, and have one more rule: if the order is in doubt, the change stays and the writer gets `ESTALE`. That covers a change of leader within 5 s. A truncation now also removes the appends that precede it.

To keep doubt rare, each log entry and each reply to a keep-alive carries the time on its leader's monotonic clock. So a mount can prove that a change preceded its write, also after all nodes have restarted. A shard keeps up to eight times as many changes while they are under 5 s old.

A keep-alive also tells the leader when its term began on the mount's wall clock. So the leader corrects the times of writes for a skew of 100 ms or more.

## Failed attempts

The first version judged coalesced writes by the time of the last, and took a mapped page for a change of all its bytes. A model-run test showed a replaced record and a false `ESTALE`.

Failing a prompt write for an earlier leader's truncation also failed writes that followed it, after a restart.

Rejected in design: a condition only under a later session misses partitions below 30 s. One on the whole file's version fails ranks that write disjoint slices. One on extents cannot see a truncation, and fails after cleaning.

Rounding an append's range to pages overflowed, which a model-run test of the mount found; see `appends/late_append_survives_store_to_header`.

## Cost

About 5 MiB for each replica of a shard. A write onto another mount's bytes that its mount has not heard of takes one more commit and one read. Appends and other writes of one file no longer share a commit. Disjoint writers get a false `ESTALE` if the shard has forgotten the other's change, as by a snapshot and a restart between the write and its commit.

## Tests

`late_writes` in the simulator, with partitions of 0, 8 and 40 s, a failover and a restart. The regression scenario of K39.

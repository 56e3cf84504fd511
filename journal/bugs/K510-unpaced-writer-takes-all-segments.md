# K510: another user's unpaced writes take all segments

## Found by

`bench checkpoint --competitor samples,writes` on an aged `model-small`. Its competitor has its own user id and its own mounts.

## Symptom

No segment stayed writable. Eight checkpoints of 7321e86e took 2.1, 4.7, 5.5, 18.8, 17.0, 18.1, 11.2 and 19.5 s, and the worst waited for space 90% of its time. Longer runs reached 80 s.

## Cause

The competitor took each segment as soon as it was freed, so a checkpoint always started without space and ran at a share of the cleaner's rate. That share was small too: a request lost its user's turn after 1 s, and grants then followed arrival order. The delay of sustained writers, at most 1 s, still left each mount four stripes a second.

## Fix

A sustained writer leaves a headroom of writable segments for other users, and turns apply for any wait while space is scarce. [space-sharing.md](../space-sharing.md) has the options and the figures of each rule.

## Cost

The competitor gets what the cleaner frees beyond the job's demand, and at least one stripe a second on each shard. It waits in `write`. The first version held its grants instead, so its `fsync` took minutes and the upgrade of its mount failed after 60 s ([space-sharing.md](../space-sharing.md#where-the-writer-waits)).

It stays open for writers of the job's own user id, beside which a checkpoint took up to 20 s instead of 83 in the simulator, and on clusters whose cleaner cannot keep up with the job itself.

## Tests

`crates/allocation/tests/allocator/scarcity.rs` runs paced and sustained mounts against a cleaner of a fixed rate, with eight seeds each. Without the headroom, the tests of paced bursts and of throttled mounts fail. Without the weight, that of a burst beside its own user's writers fails.

The simulator's `throttle_delays_writes_and_neither_their_flush_nor_another_user_of_the_mount` checks where the competitor waits. While the grants were held, its flush took 13.9 s and the other user's write 20.5 s.

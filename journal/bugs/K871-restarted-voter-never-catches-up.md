# K871: a restarted voter did not catch up beside a sustained load

## Found by

An independent model-run test of the changes for speed.

## Symptom

A shard of 180 MB on hard disks logged 6 MB a second, and a follower was stopped for 12 s. It then installed one snapshot after another, and the shard had four healthy voters until the load ended.

## Cause

Since the fix of [K501](K501-checkpoint-beside-a-failing-leader.md), the leader reads a snapshot in the same paced turns in which it writes the next one. So the next one completed during each transfer, and its purge dropped the entries after the transferred one.

7321e86e reads without pauses, and caught up after 8 s in one run.

## Fix

While a responsive follower is behind the stored snapshot, the leader starts no further one until its log has half of its limit, and purges nothing until it has three quarters. The transfer then has all turns, and the entries after it remain.
A silent, hung or full follower delays nothing, nor does any follower while the leader's drive is short of space.

| Rejected | Why |
|---|---|
| Only keep the entries | The transfer stays at half of its speed, and the log must cover four times a snapshot's writing instead of three |
| Send the state from memory | openraft continues after the stored snapshot, so it needs the same entries |
| Keep the entries without a bound | A slow follower would stop the group at the log's limit |

## Cost

During a transfer, the leader's log can reach three quarters of its limit, which is the size of the snapshot.

By calculation, a voter still needs a pause of the load if the log grows by more than a sixth to a quarter of the snapshot's size while one is written. For that shard, this is 7 to 11 MB a second.

## Tests

`restarted_voter_catches_up_beside_a_sustained_load` takes 2.9 s of simulated time, and had not caught up after 15 s without the fix. On real processes, the voter of the symptom now catches up after 12 and 13 s.

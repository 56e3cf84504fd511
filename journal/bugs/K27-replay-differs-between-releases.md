# K27: a log had other results after the upgrade

## Found by

Model-run tests of the upgrade, and a model's review of the code.

## Symptom

After the upgrade from 8881a29 to 2004859, up to 1,075 of 3,637 fsynced files of a once-full shard had another file's bytes. `fsck` was clean.

## Cause

`apply` refuses a creation by the memory estimate, which counted the encoded length of recorded responses. 2004859 made the response of a creation one byte longer.
Its replay refused creations that had been acknowledged just below the cap, so later files got other inode ids, and logged writes went to other files.

## Fix

Each command has a rules version, which is inferred for the two releases (docs/internals/format.md). The current estimate uses only constants: no encoded length and no `size_of`.

A log of 8881a29 that 2004859 has continued must keep the results of 2004859. A replica cannot look ahead, since it may lag or have an uncommitted tail. So it keeps the
state before the old commands, and applies them again if a command of 2004859 follows.

The other inputs of `apply` were checked by reading the whole difference between the releases, and by the stored logs. Three more effects differed, without harm:
the quota mark of a file that is written without a link, the trash's horizon, and the trees in a vote. They now depend on the version. The cluster map's commands did not differ.

2004859 may already have made replicas differ, because it replayed from different snapshots. Answers then depended on the leader. So a leader now
[compares the voters' states](../../docs/internals/replication.md#comparison-of-states) after each restart, and only the selected state is served. `status` and `fsck` name the other replicas.

## Failed attempts

Logging the leader's decision was rejected on paper: the leader does not know the effect of its thousands of proposals in flight, so it would overshoot a small shard's headroom.

Erasing the minority automatically was rejected too: the replica with the latest snapshot of 8881a29 may be the only correct one.
So was stopping the shard, because the operator must read its files to choose a state.

## Cost

After a restart of all voters, a shard serves only once three of them have encoded their state. Each restart of one voter makes all five do so.

Until the first new command, a replica holds the old log twice. The first start of a continued log applies its older part twice, the second time in one step.

## Tests

- `stored_logs`. The logs are the first 800 commands of each shard in simulator seeds and scenarios of each release, and all those of `store_full_shard`.
  A build of the release printed each entry that it applied, and ran the test's `apply_and_hash` on them.
- `stored_cluster::full_shard_*` start clusters of both releases, with and without snapshots during the replay, and cut the power.
- `divergent_replicas` restores a shard from two different snapshots.
- `restarted_voter_is_verified_while_another_receives_a_snapshot` shows that a lagging voter delays no later comparison.
- Those and every simulator seed compare the digests of all replicas.

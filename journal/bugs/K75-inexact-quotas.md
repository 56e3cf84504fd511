# K75: quotas refused falsely, were exceeded, or lost files

## Found by

Model-run tests of tenants and of the operator's tools.

## Symptom

1. `EDQUOT` directly after a deletion on another shard.
2. A small change on another shard never counted.
3. `EDQUOT` for the overwrite of a fragmented range.
4. `O_TMPFILE` and `linkat` exceeded an inode limit.
5. A file of a removed tree counted for no tree, although it had a link in one. After a recovery, neither did parts of a tree.
6. A file counted for a tree after its link there was removed, and could not be linked in the tree of its other link.
7. After the fix of 1, a write above a quota blocked the mount's other commits to its shard while any shard had no leader.

## Cause

1. The shard refused by the usage of its last exchange.
2. It did not commit a change below 1/16 of the headroom.
3. The mount read one page of extents, and took the rest for a hole.
4. The link or write with which a file starts to count did not check that usage.
5. Tree ids only rose, and each directory was scanned once.
6. The same, and no index leads from a file to its directories.
7. The shard held the whole commit during the exchange. A commit has several files, and a mount has four in flight.

## Fix

1. The first refusal of a creation, link, commit or write makes all shards exchange their usage. Only the second is final.
2. Every change is committed.
3. The mount reads pages until the write fits or the range ends.
4. Both check it.
5. Each shard scans its directories again after a removal, a recovery and the upgrade. A file ranks its trees by the ones that remain.
6. The unlink queues the file, and its shard searches all entries for the other links. A mode bit exempts a file whose links were all made in its tree.
   A link that would fail with `EXDEV` waits for the search, and so does an `EDQUOT`, for up to 2 s. An inode that returns from the trash takes the tree of its directory.
7. The shard refuses only that file's update, at once. The mount requests the exchange outside of its four commits, and then repeats the same chunks.

## Why it stays open

Until its search ends, a file counts for its old tree. Waiting before a refusal removed the false `EDQUOT` only where a search takes under 2 s, and one reads all entries of the cluster. It does not stop the file's new tree from accepting writes above its quota meanwhile (`quotas/limit_holds_after_link_removal`): that tree is unknown until then, so every write under any quota would have to wait.

While a shard has no leader, a refusal waits for its usage. Enough such writes fill their mount's buffer (`quotas/waiting_writes_leave_write_buffer`, which passes with a buffer of four times the size). One such creation stops the mount's mutations on its shard after 4,096 more (`quotas/waiting_creation_blocks_no_other_mutation`).

A file that an earlier release left in a wrong tree stays there until `metadata recover --accept-loss` runs, which restores no group that has a quorum.

## Failed attempts

Two prototypes addressed the writes above a quota after a link's removal. Each ran `quotas/limit_holds_after_link_removal` five times, and removed 50 such links (a development build on a loaded machine).

| Build | Failed runs | Time of an `unlink` |
|---|---|---|
| Unchanged | 5 | 19 ms |
| Each shard has an index from inodes to its entries, which the search reads | 5 | 15 ms |
| The same, and `unlink` waits for the search | 0 | 133 ms |

The index alone leaves the delay, because the search still polls all shards in the background. The wait was not kept. It limits `rm -r` of a tree of hard links to 8 files a second, and makes each such `unlink` depend on a leader of every shard.
It also needs the index to end soon on a large cluster, which adds a row for every entry while a file already takes 252 of its 256 bytes.

## Cost

An `EDQUOT` takes a request to each shard, and waits while one has no leader, and for up to 2 s during a search. Like any call that waits for such a shard, a write keeps its part of the mount's buffer, and a creation or link its slot in the session's window of 4,096 mutations. A shard logs up to ten more entries per second. A rescan reads all entries in quota trees, and a search all entries of the cluster.

## Tests

The simulator's `quotas` tests, those of the state machine, and `tests/regressions/run -m K75`.

## Resolution

The sections above describe a4452cf6.

- A scan now records every tree in which it finds a file with several links, and the file counts for each. So the other tree needs no news of an unlink. Charging both only during the search was rejected on paper: another shard could spend its allotment before it learned of the charge.
- `EDQUOT` waits for the whole search, but only if that concerns one of its quotas.
- A write waits for [credit](../credits.md) before it enters the buffer. A creation that waits for another shard is answered with `QuotaUnconfirmed` within 4 s, and its mount sends it again under a new sequence number, so the window moves on.

It costs a row for each such file, and a rescan after the upgrade, which can raise a tree's usage. A write to such a file is checked only against its newest tree, because an account has one tree.

## The stall that remained

`quotas/waiting_writes_leave_write_buffer` still blocked in 3 of 12 runs, and in 1 of 6 later ones. The first guess was the shard's share of the free space, against which waiting writes count.
But the blocked call was in the mount: its 64 writes of 1 MiB filled the 56 MiB for stalled writes, and the eight that were spilled filled the 8 MiB into which spilled writes are loaded. They held that while they waited for credit.
The other file's write needed it only if it missed the fast path. A write through the page cache always does, and `quotas/waiting_writes_leave_memory_for_other_files` failed in both runs before the fix.

A spilled write now takes its credit first, and is loaded from a budget whose holders wait only for the write buffer. Write-backs of mapped pages, and the comparison of an append with its caller's memory, use a second budget.

| Option | Why not |
|---|---|
| Take the credit before the wait for predecessors | A predecessor could wait for the credit that its successor holds |
| Wait until credit is available, and take it after the load | All waiting writes pass that check at once, and eight of them block again |
| One load at a time for each quota | Its holder can wait for a spilled predecessor |

## Write-backs and large appends

Write-backs that waited for a quota could still fill the second budget, and appends above 1 MiB the 64 MiB for whole appends. `quotas/waiting_stores_leave_memory_for_other_files` and `quotas/waiting_appends_leave_memory_for_other_files` both block without the fix.

- A write-back waits for its predecessors, loads its pages to find the stores, and releases them. It loads them again once it has its credit.
- An append that has no credit after 0.1 s becomes a stalled write, in memory or in a temporary file. It is then loaded from the budget whose holders wait only for the write buffer.

| Rejected, by reasoning | Why |
|---|---|
| The append keeps its copy and only returns its permit | Each waiting file would add up to 64 MiB of memory |
| It reads its caller's memory again after the wait | It then holds its lease and its change, for which a fault on that memory can wait |

`appends/large_appends_are_whole_after_rate_limit` checks the bytes of appends that have waited, of which 56 MB were spilled in one run.

It costs a second read of each spilled write-back, and up to 64 MiB more memory while a spilled append is loaded. An append that cannot be spilled keeps its part of the 64 MiB.

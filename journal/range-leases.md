# Range leases

## Problem

Up to a4452cf6, a mount accepted a write first and ordered it later. A commit carried the data version of its writes; the leader compared its ranges with a history of
recent changes, and on a conflict the mount compared the wall times of its writes with those of the other changes. That needed three replicated histories (65,536 changes,
removed ranges and explicit times), one of single write times at the leader, the clock of each mount, and reservations against starvation.

Each history had an overflow bug (K260, K310, K333, K342, K184), each clock a race (K338, K273, K184), and stores have no time at all (K138, K161, K339). Ten ids stayed open after
about thirty fixes, and the manual needed 25 lines to say when a write survives.

## Decision

A mount leases a range before it accepts a write or caches a page that a mapping can store to. Another mount's conflicting call recalls the lease, which commits
the earlier change first. So the order of commits is the order of calls, and no time or history is consulted.

| Option | Result |
|---|---|
| Exclusive page leases | Rejected. FUSE reports no store, so each fill beside an `O_RDWR` handle would need ownership, and loaders with the default mode of `numpy.memmap` would evict each other. A prototype reached 165 rows/s |
| One lease for each file, write-through while it is shared | Rejected. A shared-file checkpoint would wait for a commit in each write |
| The last commit wins | Rejected. It withdraws a released promise |
| Ranges in the Raft log | Rejected. Each grant would cost a commit. Only the set of holders is logged |
| `Write` exclusive by byte; `Map` and `Append` shared | Chosen. The three-way merge remains for the stores of two mounts |

## Details, and what they replaced in the first design

**A logged holder whose leases are unknown holds everything.** The first design had a grace period after a failover, a `Reclaim` of all leases, and a separate rule that shrinks the creator's
lease at the first conflict. One event serves all three: `Report` asks a holder for its leases, and it first gives up those that it does not use. So the leader has no soft state for a file that only its
creator writes, until the `Close`, which travels in a keep-alive.

**One ordered channel instead of sequence numbers for each grant.** With independent requests, a delayed `Release` can undo a later grant, and a recall can overtake its grant. Epochs for each file
fix the first, but livelock on the second. Numbering the messages and the events of a session makes both impossible, whichever request carries them: an exchange, a keep-alive or the recall poll.
Grants and releases are differences, so a release that crosses a grant never touches the same bytes.

**The session is the epoch.** A commit is sent under the session of its leases, so the existing check of sessions fences it. The proposal to end the epoch of a holder whose recall takes 30 s was dropped: it would lose the
writes of a live mount during a stall of the drives.

**Truncations, holes and `utimensat` need no lease.** The leader recalls for them and blocks conflicting grants until the commit. That also works for a file that the caller has not opened, and saves a round trip and a logged holder.
A truncation recalls from the new size on, and all appends. The proposal started at the smaller of both sizes, but a write below the new size commutes with an extension.
A hole over a mappable file takes a lease anyway, because it blocks local write-backs while it waits, and with them this mount's own recalls.

**Expiry keeps a row, not a hash.** The proposal compared an extent hash and the file's last removal version. The cleaner changes hashes, and a disjoint hole would fail the write, which a4452cf6 did not do. Instead, the end of a session turns
each of its holder rows into one with the file's data version. Later writes leave extents with newer origins, and later removals enter the row. It lives until that mount closes the file or the inode is deleted, so no load on other files can evict it.
It joins its nearest ranges above 1,024 separate holes in that file.

**Stores after an expiry conflict by byte, as far as they show.** The first version let a committed page conflict with every write in it, because a store can repeat a value. That failed a rank whose slice merely shares a page with
a mapped one, which a4452cf6 had handled (K39). So a commit still names the first and last changed byte of each page, and the row remembers the bytes around them as unchanged. A store that repeats a value stays invisible there: FUSE does not report it.

**The recall poll is the existing one.** It now waits 10 s instead of 460 ms if the mount has a session, and also returns lease events. So a checkpoint sends no further request.

## Deadlocks

The kernel's invalidation locks each page, and writes back a dirty one. A prototype deadlocked in the first three ways; the others were found by reading the waits of the mount.

| Cycle | Rule | Test |
|---|---|---|
| A `READ` waits for a lease with its pages locked | Those pages have no valid copy. The recall abandons its invalidation and continues around them | `recall_passes_waiting_fills` |
| Waiting readahead uses up `max_background`, so no write-back is delivered | It stays at its maximum | `recall_passes_waiting_readahead` |
| A cached `WRITE` waits with its last page locked, if that page is unreadable | The request does not show that. The recall races the invalidation with a write-back, which skips clean pages | `recall_passes_waiting_cached_writes` |
| A write-back waits for an earlier local write, which waits for a lease | A write joins that order only once it has its lease | The same |
| Two truncations suspend the write-backs that the other one waits for | After 1 s, a truncating mount releases the range that the other truncation removes. Stores there that end up inside the file fail with `ESTALE` | `truncations_beside_stores_do_not_deadlock` |
| The recall of a [`Record` lease](bugs/K4-append-is-split.md) waits for the rest of a call, whose next lease would wait behind the recalling request | The holder's requests overtake waiting ones | `remote_append_follows_whole_record` |
| Two expired mounts each reclaim a part of what the other needs | One request takes the hull of all ranges | |

## Costs

A dead or partitioned holder now delays conflicting calls until its session ends, after 30 s. A file's only writer holds all of it, so the first call of a second mount conflicts wherever it is.

Debug builds, 10 nodes and 4 mounts on one host of 32 cores whose load average was 65 to 85, so only large differences count. Each figure is the median and range of 9 runs in seconds, in three
alternating sets. A run ends with each rank's `fsync`. The new build also has space credits.

| Workload on one file | a4452cf6 | Range leases |
|---|---|---|
| 32 ranks write slices of 2 MiB, 128 KiB at a time | 0.74 (0.51 to 0.80) | 0.76 (0.65 to 0.90) |
| 4 ranks write 8,192 interleaved rows of 1 KiB in ascending order | 0.37 (0.27 to 0.53) | 0.36 (0.31 to 0.64) |
| The same in random order | 0.42 (0.30 to 0.57) | **7.82** (6.14 to 10.62) |
| The same through mappings | 1.27 (1.05 to 1.51) | 1.05 (0.81 to 2.33) |
| For comparison: 8 ranks each create, `fsync` and rename 25 files | 1.98 (1.66 to 2.54) | 2.12 (1.55 to 2.94) |

Unpredictable small writes to a file with several writers pay one round trip each, which took about 3.6 ms on that host. The prediction of strides avoids it for ordered rows. Not tried: granting a random writer the free space around its write,
which makes the next recall likely; and accepting the write before its grant, which brings back the problem. [Interleaved rows in random order](shared-file.md#rows-in-random-order) are now predicted.

The nodes' trace of 20 rounds of create, write, `fsync`, `close` and rename on one mount shows the same requests for each file as with a4452cf6: three lookups, and one creation, stripe grant, commit and rename.
There was no `ExchangeLeases`, and no new `WaitForRecalls` in place of six. The `shared-file` benchmark with 512 ranks has not been run.

## The main job

`bench checkpoint --profile model-small --scale 256 --zones-per-drive 128 --checkpoints 5 --interval 8`, release builds on 32 cores, alternating, on two clusters that a4452cf6 had aged.
d7444985 also has credits and the confirmation of nodes. Every byte was verified. Worst and median, in seconds:

| Pair | `standard`, a4452cf6 | d7444985 | `shared-file`, a4452cf6 | d7444985 |
|---|---|---|---|---|
| 1 | 0.709, 0.615 | 0.673, 0.597 | 1.150, 1.073 | 1.265, 1.177 |
| 2 | 0.597, 0.564 | 0.710, 0.620 | 1.116, 1.014 | 1.218, 1.107 |
| 3 | 0.594, 0.567 | 0.704, 0.595 | 1.045, 0.948 | 1.072, 0.988 |

`shared-file` is 4 to 10% slower in each pair; the cause is not established. In pairs 2 and 3, `standard` is not valid for either commit, because the cleaner was idle in too many intervals.

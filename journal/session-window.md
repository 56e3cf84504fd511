# Waits, and what they hold

## Problem

Five reproducers (K680) hung mounts while `status` said `healthy`. A session's window admitted no mutation 4,096 past the oldest pending one. A truncation stays pending
until another mount has committed, and that commit needs a slot of its own window. K663, K664 and K687 were cycles of the same kind. Large constants hid all of them.

## Options for the window

None of the rejected options was built, so they have no measurements.

| Option | Why not |
|---|---|
| A larger window, or a timeout of the wait | The cycle stays, and a dead mount still stops unrelated calls until the timeout |
| The leader refuses a truncation that must wait, and the mount resends it | Its barrier ends with the refusal. A busy writer then takes the lease back, and the truncation can starve. Keeping the barrier needs a timer, and each retry a log entry |
| Recall in a request before the mutation | One more round trip for each truncation, and a change of leader between the two brings the wait back |
| The mount withdraws its oldest mutation when the window is full | It starves a transaction, which takes longer than the withdrawal |
| A table of slots, as in NFS 4.1 | Each slot keeps its last result for the session's life, and a later request no longer fences an abandoned one |
| Each request lists the older pending ones | Up to 4,096 numbers in every log entry |
| **`RetainRequests`** | Chosen |

When the window is full, the mount commits the list of its pending mutations. The shard keeps those valid, with their results, after `completed_below` has passed them. The
request has the one sequence number above the window that shards have always accepted. So it covers every wait of a mutation, whatever it waits for, and the waiting mutation
keeps its position. It costs one commit per 4,096 mutations beside a waiting one, and one when that ends. A session that never fills its window sends nothing new.

It needs protocol version 10. Under version 9 the shard cannot accept a sequence number beyond the window, and the options without a new form are the ones that starve.

## The waits for another process

| Wait | Holds | Its end needs | Cycle |
|---|---|---|---|
| Truncation, `utimensat`, hole, clone or seal for a recall | A slot, a permit of its method, the barrier, the kernel's inode lock; an admission slot for 250 ms | The holder's commit and release | Was K680. The slot leaves the window, commits have their own permits, and lease messages need no slot |
| Unseal for the holders of the seal lease | A slot and a permit of its method | Replies to recalls, and keep-alives | No: neither needs a slot |
| Mutation for an intent or a participant | The same, a name's mutex and its own intents | Other leaders | No: a conflict aborts. A shard without a leader stopped the window too, and no longer does |
| Creation for the confirmation of a quota | A slot, a pending handle, the directory's lock | The report of closed files | Was K663 |
| Write for the confirmation of a quota | Its range lease, its handle | The answer to `CheckHandle` | Was K664 |
| Write for a range lease | The inode's lock, locked pages | The holder's commit and invalidation | No: a recall takes no inode lock and skips those pages. Removals behind it are K695 |
| Append for its caller's memory | The inode's lock, permits for the record | A fill, which needs a lease | Was K687, when it also held its lease |
| Later part of a record for a lease | The `Record` lease | Other mounts' releases | No: its requests overtake those that wait |
| Two truncations for each other's pages | The inode's lock, which suspends write-back | The other's write-back | **Yes, in the kernel.** After 1 s, `yield_to_truncations` gives up pages whose stores the truncation removes anyway |
| Commit for a grant, a drive or a leader | Buffer memory, a permit of `CommitWrites` | Nodes only | No |
| Lock request for its holder | A position in the queue; no slot | An unlock | Only the application's own |
| Batch for its mutations | `CHANGE_PERMITS` | Those mutations | No: no commit or recall takes them |

One cycle remains in theory. A hole in a mappable file holds its range lease while it waits for a permit of `ChangeRange`. That needs 4,096 waiting calls of `fallocate` on each
of two mounts.

## Tests

Simulator seeds from 10,000,000 on have windows of 2, 8 or 4,096 mutations, and fail if a workload does not end after the faults. `waits.rs` has directed tests with a window of 8.

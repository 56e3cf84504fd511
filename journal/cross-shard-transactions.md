# Cross-shard transactions

## Problem

mkdir, rmdir, link, unlink and rename can touch up to five shards, must be atomic (P2), and must be
finished by the servers. The kernel serializes them per directory, so their latency matters, and all
512 ranks call mkdir on the same name at the start of a checkpoint.

## Options

Only the last was built. The commit counts are by design, not measured.

| Design | Serial commits before the reply | Verdict |
|---|---|---|
| Ordered steps without atomicity, and a repair pass | 2 | A reader can see both names or neither |
| Textbook two-phase commit: begin, prepare everywhere, decide | 3 | The begin record and the coordinator's intent are unnecessary |
| Parallel commit: all intents at once, committed when all exist | 1 | Recovery must prove that a missing intent can never appear, and the client's result has no single record |
| Presumed abort, with the coordinator's steps in the decision | 2 | Chosen |

The state machine plans the operation again when it applies the decision, and refuses it unless the
prepared steps equal that plan. So the coordinator holds no intent, and a single-shard operation is
the same code with no participants.

Presumed abort needs proof that no decision can follow. Every command carries the term of the leader
that built it and has no effect in another term. A leader has applied all earlier terms, so only its
own in-memory set of transactions can be undecided.

A prepare that arrives after its transaction was finished creates a second intent, and the coordinator
would still answer "committed". Remembering finished transactions would need a bound on message delay.
Instead each intent gets a sequence number, the decision names it, and any other intent aborts.

## Measurements

Model: simulated time, HDD timing on the metadata drives (4 ms per flush), no CPU cost. Means of 100
operations in a row, so each also queues behind its predecessor's third, background commit.

| Operation | Latency |
|---|---|
| Create, rename or mkdir on one shard | 4.0 ms |
| mkdir on another shard | 12.6 ms |
| Rename of a file to another shard | 13.8 ms |
| Move of a directory to another parent | 22.4 ms |
| 512 concurrent mkdirs of one name, in total | 20 ms |
| 512 concurrent mkdirs of distinct names in one parent, in total | 17 ms |

Requests for one name queue on an in-memory mutex of the coordinator. One prepares; the other 511
find the name and record their failure in a shared commit. Intents cover one name, not its directory.

## Exact failures

A failure such as `ENOTEMPTY` combines reads from up to three shards: the source entry, the target entry and the
directory that would be removed. It is right only if all of them held at one instant.

| Option | Outcome |
|---|---|
| Read the entries again after the failure | The first version. It misses a directory that is renamed away, filled, emptied and renamed back |
| Let a participant hold an intent for a failed step | Exact, but every vote gets a second meaning. Not built |
| A version in each directory | Exact, but a busy parent would starve the failure. Not built |
| **A second transaction of steps without effect** | They require the remote reads. While its intents exist, the coordinator plans again, and then aborts it |

The loop check needs no second transaction, because the first one still holds its intents and the topology lock. A failure
with a remote cause now costs one more commit, and waits for no lease.

The first attempt livelocked: the abort of the failed transaction was sent in the background, and its intents refused the
confirmation every time. The coordinator now waits for that abort.

## What went wrong

- The model test found that a rename onto another link of the same file returned success from a stale
  read of the target's shard, because it had no steps to check. It now prepares a step that changes nothing.
- The plan was to answer failed preconditions from a linearizable read, with no log entry. That breaks
  I11: the client may have sent the request twice, and the delayed copy can succeed under a later leader
  after the client has seen `EEXIST`. The shard cannot know whether a copy exists, so failures are
  logged. The kernel looks a name up first, so such failures are rare outside races.
- A proposal that fails with `NotLeader` releases its in-memory state but may still be committed by the
  next leader. A concurrent request that had already confirmed leadership could then answer "aborted".
  Found by reasoning, not by a test. Such answers are now refused until a later entry of the term commits.

## Checks

The state machine's test interleaves up to eight operations on three shards, repeats messages, crashes
coordinators and restores snapshots, for 150 seeds. It compares every visible entry with a model after
every step. The service's test runs opposing renames through 18 failovers; it also passed 36 further
seeds with HDD timing.

## Cost of each operation

| Operation | Serial commits before the reply | Latency, model |
|---|---|---|
| Lookup, attributes, open, listing, a stripe grant | 0 | |
| Create, rename, mkdir or remove within one shard; a write commit; a lock | 1 | 4 ms |
| Opening a segment | 1, after one round trip to its nodes | |
| mkdir, rmdir, link, unlink or rename across shards | 2 | 13 to 14 ms |
| Moving a directory to another parent | 2, and a walk to the root | 22 ms |
| 512 concurrent cross-shard mkdirs: one name; distinct names | | 20 ms; 17 ms for all |

The latencies are simulated time, with the HDD timing model on the metadata drives and no CPU cost.
Serial operations are means of 100 in a row. A mutation that fails also costs one commit. If its failure depends on
several shards, as `ENOTEMPTY` can, it first commits intents that hold those shards' part of the cause.

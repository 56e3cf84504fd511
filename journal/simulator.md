# The simulator

## Problem

The promises must hold under combinations of faults that a test on real processes reaches rarely and
cannot repeat. The simulator has to run the production `Node` and `Client`, end all tasks of a process
at once, freeze a process, and replay a seed exactly.

## Scheduling

| Option | Verdict |
|---|---|
| One runtime, with crashes and pauses applied at the network and the drives | Rejected without measuring. Tokio cannot abort or hold a group of tasks, so a paused process's timers still fire, and the bugs that a pause exposes stay hidden |
| turmoil | Rejected without measuring. It steps every host on every tick and brings its own network |
| One paused runtime per process, stepped only when it has runnable tasks or lags by 8 ms | Chosen |

Three details decide whether a seed replays:

- Each paused clock starts at a different real instant, and its timer wheel is aligned to that instant.
  So no `Instant` may cross runtimes. The network runs on a runtime of its own, which each stream
  enters for every poll, and drives sleep on their process's clock.
- A runtime drops its tasks in an order that depends on a process-wide task counter. The streams of a
  crashed process are therefore collected and closed afterwards, in the order of their creation.
- The release profile aborts on a panic, so each seed of a range is a child process.

No nondeterminism was found in the production code.

## Checks

Reading the drives cannot tell a defect from an injected fault, and races with the cleaner. So the
simulated drives record what was written, flushed and reset, and the audit compares the segment tables
with that record. A missing flush is then found at the next audit, without needing a crash.

"At most two failures until repair has finished" needs a definition of finished that does not trust
the system. A round ends only when every committed block on the drives equals the record. That check,
not a lost byte, found bug 4.

## Cost

Measured on a shared machine with a load average far above its core count.

The first profile took 20 CPU seconds for seed 0. The guess was that stepping the runtimes dominates;
`perf` showed a flat profile, and the request counts showed the cause. Another seed made 21,405 refused
segment acquisitions for 180 commits (bug 3), and drives with 21 zones and 8 open-zone slots kept the
cleaner copying all the time. With the backoff, more zones and shorter rounds, seeds 0 to 15 took 0.3
to 4.8 CPU seconds, 1.8 on average, for 26 to 120 simulated seconds. The two changes were not measured
separately.

## Bugs found

| # | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | fsck reported two segments in one zone | A restart drops an unwritten binding, and the empty segment stays leased | fsck ignores segments without a committed block |
| 2 | Five zones stayed in use after everything was deleted | Probably a repeated `AllocateColumn`, whose first zone stays pending for ten minutes. The symptom has not recurred | A pending column is released when its source is replaced or freed |
| 3 | A waiting writer caused 40 log entries a second per stream | A refused acquisition is committed, and was retried every 25 ms | Backoff up to 500 ms |
| 4 | A column in a dead zone was never rebuilt after a restart, and its drive was never reconciled again | Reading the zone's header failed the whole pass | A dead zone has no valid header. Scenario test |
| 5 | **Wrong bytes.** A file under a lock contained a write of an earlier holder | The holder was paused past its session. Its `close` failed but left the write buffered, and the mount's next lock let it commit | A lost lock drops the buffered writes. Scenario test |
| 6 | A truncation could take effect after its lock was lost. Found by reading while writing the lock model | It was resent under a new session | It uses the lock's session. Scenario test |
| 7 | On a full cluster that had lost a drive, cleaning and rebuild stopped for good | Concurrent tasks took 1+2 destinations as soon as three zones were empty, and none could finish | Destinations are at most two columns short, and generations share pooled segments while nothing is writable |
| 8 | The same, and writers waited for ever instead of getting `ENOSPC` | Lost columns counted as a victim's yield, and any reclaimable garbage deferred `ENOSPC` | Only readable columns count. After 45 s with nothing writable, any width is allowed and `ENOSPC` is no longer deferred |

The first attempt at bug 8 took copied bytes as the cleaner's progress. The seed still failed.

Bugs 7 and 8 have one root that remains: a cleaning task does not reserve its whole destination before
it starts. With a reserve of two zones per drive and a missing drive, the cleaner can still use up its
reserve. Writers then get `ENOSPC`, and repair waits until files are deleted or the drive returns.

## Mutations

The four mutations of `tests/mutations/run.py` were compiled into one binary and selected at run time,
because the script's five builds took too long on the loaded machine. Seeds ran from 0 upwards.

| Mutation | First failing seed | Violation |
|---|---|---|
| `data-flush` | 0 | I3: a committed block was not flushed |
| `lease-fence` | 3 | I3: the committed length exceeded a column |
| `retry-fence` | 1 | A repeated rename failed, and its entry was at no expected path |
| `read-hash` | 2 | P5: a log had a corrupt record |

## Mistakes in the tests

- A scenario flipped the same bit in three columns and expected an error, but the read succeeded with
  the right bytes: two equal errors cancel in P, and the writer's hash confirmed the decode.
- A crashed client left its fill files behind, so repair had no space. Its successor now deletes them.
- A misdirected write of a blank drive's label makes the node refuse that drive, which is correct and
  needs an operator. Labels are no longer damaged.

The simulator also showed that a data drive that stalls for 30 s while its node starts stays unused
until the next restart, and that a pooled narrow segment is widened only after its age limit.

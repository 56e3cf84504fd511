# K610: an unlock succeeded after its holder's write was lost

## Found by

An independent check of recorded histories under faults.

## Symptom

A process wrote a data file under the lock of an index, and the worker died. The unlock succeeded, and the next holder read the new index with the old data.

## Cause

An unlock waited until the dependent writes were committed or dropped, and did not ask which. A successor did not know of any dependency.

## Fix

A file's dropped writes list the exclusive locks that they depended on, by the locks' handles. An unlock or a downgrade fails once if such a file is still incomplete. A `close` fails too, because the release of an `flock` lock has no caller. That holds for every cause of a drop.

For buffered writes, a file records only the lowest and the highest of those handles. A record for each pair of lock and file would grow with their product.
Failing every inherited lock after any loss was rejected: one program's lost log line would fail another's transaction.

## Cost

If a write depends on several locks, its loss by a crash also fails those whose descriptors were opened between theirs. A `close` through an `flock` lock reports only the losses that have already happened.

## Tests

`locks/unlock_succeeds_after_lost_write`, `locks/only_dependent_unlock_reports_lost_write` and `restored_drops_give_the_same_record`.

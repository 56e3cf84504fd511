# K608: a killed worker made an appender repeat bytes

## Found by

An independent test of worker replacement.

## Symptom

A `writev` of two requests returned a short count although all its bytes were committed. The program wrote the rest again, and no call failed.

## Cause

A successor answers a resent write with `EIO`. If an earlier request of that call has succeeded, the kernel returns a short count instead, so the program never learns that the outcome is unknown.

## Fix

Such an append counts as a dropped write, so the next call through the descriptor fails. The exception is a request that the caller's arguments show to be the whole call. A write at an offset needs nothing, because its repetition changes no byte.

Keeping the remainder's record until the last reply was rejected: it covers only appends that are buffered as a whole, and not those above 64 MiB or of unknown callers.

## Cost

After a kill during a large append, or during any append of an unknown caller, the program must open the file again.

## Tests

`mounts/killed_worker_gives_no_short_append`.

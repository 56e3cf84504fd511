# K890: a dropped append failed reads of committed bytes

## Found by

A model's reading of the code, after the [stricter byte model with worker kills](../test-strictness.md#earlier-losses) had a failed read below the file's size. That run could also have met an earlier dropped range.

## Symptom

After a mount had dropped an append, a writable descriptor's read of bytes that another mount had appended earlier failed with the drop's error.

## Cause

A dropped append has no offset, so a writer's reads beyond the size fail. That size was the cached one.

## Fix

Such a read fetches the size before it fails.

## Cost

One request for a read that would fail, which now waits during an outage.

## Tests

`dropped_append_fails_no_read_of_earlier_remote_appends` in the simulator fails without the fix.

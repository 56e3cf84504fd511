# An append from the file's own mapping deadlocks

## Found by

An independent model-run test of mounts.

## Symptom

An append of 2 MiB from a mapping of the same file hung, together with another mount's write at the end or `utimensat`.

## Cause

The mount read the rest of the record from its caller's memory while it held the `Append` lease. The fault's fill queued behind the other mount's request, which waited for that lease.

## Fix

A write reads its caller's memory with neither a lease nor a change in progress, and then takes the lease again. That also covers the comparison of a call's prefix, and a mapping of another file.
The first wait for the lease stays, so that appends beside a dead mount hold no copies of their records.

## Cost

Beside a conflicting writer, an append can wait for its lease twice. During the second wait its record is outside the budget of 64 MiB, because another mount's append may need those permits first.

## Tests

`appends/append_from_own_mapping_returns`.

# An append across 1 PiB is accepted, and drops an earlier append

## Found by

An independent model-run test of clients.

## Symptom

`write` succeeded, `fsync` gave `EFBIG`, and an earlier append that fitted was dropped with it.

## Cause

Only writes with an offset were checked against the size limit.

## Fix

Under its lease, an append adds its length to the known size and the buffered appends. Above the limit, it commits those, fetches the size, and fails with `EFBIG` if it does not fit.

An independent test showed that the first version missed this mount's committed appends, so the bug remained after an `fsync`. The known size now includes that of the latest commit's reply.

## Cost

Each append takes two more uncontended locks.

## What remains

Mounts share the `Append` lease. If their appends cross the limit only together, the later commit still fails, and its writes are dropped with `EFBIG`.

## Tests

`appends/append_beyond_size_limit_keeps_earlier_append` and `appends/append_beyond_size_limit_fails_after_fsync`.

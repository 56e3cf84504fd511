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

Mounts share the `Append` lease, so their appends could still cross the limit together: of seven accepted records, three were dropped. Above half of the limit, an append therefore also takes the [`Record` lease](K4-append-is-split.md), whose grant follows the other mounts' commits and has their size. Below that, all write buffers together cannot reach the limit.

## Cost

Each append takes two more uncontended locks. Mounts that append to a file above 512 TiB take turns, with a commit for each.

## Tests

`appends/append_beyond_size_limit_keeps_earlier_append`, `appends/append_beyond_size_limit_fails_after_fsync` and `appends/appends_of_two_mounts_stop_at_size_limit`.

# K617: after a kill, a mapping missed another mount's write

## Found by

An independent test of worker replacement.

## Symptom

For 13 to 47 ms after the write had returned, the mapping had the old bytes.

## Cause

`ReplaceSessions` ended the leases of the cached pages, and the successor dropped those pages later.

## Fix

It drops them [first](../successor-pages.md), also behind dirty and locked pages. The first version stopped at a dirty page whose write-back a truncation had suspended, which a scenario showed in 6 of 6 runs.

## Cost

See that entry, which also lists the remaining cases.

## Tests

`mounts/mapping_follows_remote_write_after_kill`, `mounts/mapping_follows_remote_write_behind_busy_pages` and `mounts/mapping_follows_remote_write_behind_truncation`.

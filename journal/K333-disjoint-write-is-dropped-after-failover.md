# K333: a disjoint write is dropped after a disconnection and a failover

## Found by

Simulator seed 10500804 of d73f0b99. Seed 10600002 of 676ce60a has the same error, after several nodes had restarted.

## Symptom

Clients changed different bytes of two shared pages, by stores and by writes. One was cut off for 14 s while two leaders were killed and a node lost its drives. Its buffered write was then dropped, with the error that a mount reports as `ESTALE`.

## Cause

Not confirmed. A leader that has started from a snapshot knows only the extents of another mount's write-back, and not its stores, so it would report the whole page as changed. [K260](K260-forgotten-change-drops-disjoint-bytes.md) describes such forgotten changes.

## Why it stays open

No fix has been tried, and it has not been shown on real processes.

## Tests

None. Only that commit replays the seed.

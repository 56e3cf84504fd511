# K94: pages contradicted each other or the promises

## Found by

A model's comparison of all pages with each other and with the code.

## Cause

Limits were added to one page, and the promise on another was left as it was.

## Fix

| Contradiction | Settled by |
|---|---|
| A late voter could undo a rename; the order of a start | K3, and one stated timeout after a power cut |
| Zeros in cached reads | K2 |
| A renamed directory's old name; two winners of a rename | K5, K16, K65 |
| `close` through `io_uring` | K98 |
| Deletion on full metadata drives | K77 |
| `ENOSPC` with a node down | K17 |
| Two columns on one node | K96 |
| Failures "per stripe", but three metadata drives lose changes | P1 names Raft groups too. Five voters cannot survive three losses |
| `ENOMEM` under pressure, against "overload stalls" | I12 names the host's space. A mount that stops reading requests would also stall the deletions that end the pressure |
| When another mount sees a write | Close-to-open on every page |
| Two tables of `health` | One, from the code |
| Full metadata drives "as at the memory cap"; procedures beside applications; reseated cables; what a mount stores; the rebuild's target; the drive count; a restart's wait; a rebuild without a spare node | Each page states what the code does |
| A TLS record layer that does not exist | Deleted |

## Tests

Those of the bugs above. No test reads the prose.

# K850: each waiting shard yielded to another

## Found by

The simulator, in one of ten fills of twelve shards, while [K413](K413-accepted-write-finds-no-segment.md) was reproduced. No release has it.

## Symptom

One segment was writable and no credit was outstanding, but the writers of all shards waited for over 130 s.

## Cause

The fix of [K672](K672-high-shards-starve.md) ranked the shards by the age of their oldest request. An age grows from report to report, and a shard's own report in its summary can be a heartbeat older than the others. Eight requests had begun within 0.2 s, so each shard saw at least three older ones.

## Fix

A request takes a ticket above those of all reports, and keeps it. The lowest ticket goes first, and the lower shard among equals. A start time would be stable too, but a wrong clock would starve its shard.

## Cost

A request loses its position in a failover. The field belongs to protocol version 10.

## Tests

`waiting_request_keeps_its_ticket_and_precedes_later_requests`, and the bound on writes in `simulator::space_waits`.

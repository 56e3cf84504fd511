# A failure or a drain destroyed the trash

## Found by

A model-run review of the project's history, and a model-run test of the operator's commands.

## Symptom

On a nearly empty cluster, `trash restore` failed after one of five nodes had been down beyond the grace period, or after three drives of sixteen nodes had been absent for 5 s.

## Cause

Repair released a retained segment whenever it could not rebuild it at once: without a spare node, with three erased columns, with an undecodable block, or after two failed attempts.
The trash also yielded if slow drives or missing reports made no segment seem writable, although every node had empty zones.

## Fix

Repair releases nothing. It repeats failed rebuilds, and keeps a segment that has no destination. Such a segment is a notice in `status`, so `wait-healthy` still ends.
`DrainRule` lets a drain or removal leave it behind, unless it would then lack three columns, or a drain would take its last parity; `drain --wait` then says what it waits for. A restore makes the segment live, and repair narrows it.
Because damaged trash now exists, a restore names each file with bytes that cannot be decoded, and exits with 1. The trash yields to a deficit only if some node lacks zones.

Repair at first skipped undecodable trash altogether, so it blocked the drain of its other drives. Their columns are now copied, parity included, so the segment still returns with the absent drives.

Without a spare node, such trash still blocked a drain after the operator had removed three of its drives, although it could never be decoded again.
The drain now waits only for a data column that holds bytes of a deleted file that is still whole. While the absent drives are in the map they may return, so it waits for every column.

Putting the column on a node that already has one was rejected: it survives no further node failure, and the tables assume one column per drive.

## Cost

Without a spare node, a drain costs the trash one parity column. A second such drain, or one that would take the only copy of a deleted file, waits until the trash is restored, purged or expired. A restore makes one more request for each 1,024 entries.

## Tests

The last six tests of `simulator::trash`, `repair_of_trash_continues_after_failures`, `deficit_is_unreliable_while_no_node_lacks_zones`, and the scenarios `K12`.
The simulator's wait for repair now skips a retained segment's column that is lost or recorded as damaged, if no node can take it. Seeds 10100039 and 10100750 damage such a column on a draining node of ten.

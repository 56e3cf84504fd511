# Columns on one node counted as independent

## Found by

A model-run review of the documents.

## Symptom

After drives had moved between nodes, `maintenance on` could permit a stop that made data unreadable: with three columns on the node, or two and one erasure elsewhere.

## Cause

Any number of shared nodes made a segment merely degraded, which the check takes as one missing column. A draining drive was not counted at all.

## Fix

The survey counts all intact columns of a node as one. Such a segment is then unprotected, and `maintenance on` is refused. The moved drive is still accepted, since its columns are better readable than lost.

Its repair is urgent, like that of two lost columns: it has its own queue, ignores `repair_bytes_per_second`, preempts a running move and yields to no writer.

## Cost

A moved drive causes a burst of urgent repair, of up to its size.

## What no protocol can avoid

The columns share a host from the moment the drive is attached, before any software can act. Refusing the drive leaves the segment with one column less, and the failure of that host
and one other still erases three: in a run of the scenario in which the new node did not use the drive, all 20 files were unreadable too.
Only a drain before the move avoids it. `repair/files_survive_moved_drive` shows the interval until repair, in which the move and two failures are three faults.

## Tests

`repair_of_two_columns_on_one_node_is_urgent`, `repair/columns_on_one_node_are_urgent`, and `survey_counts_columns_on_one_node_as_one` with `maintenance_is_refused_while_segments_have_no_redundancy`.

# K731: `maintenance on` permitted the stop of half of the nodes

## Found by

An independent model-run test of the operator's tools.

## Symptom

One of five racks had 8 of 16 nodes. `maintenance on --rack` said that all eight may be stopped, and then every call waited.

## Cause

The check covered stripes and Raft groups, but not the majority of nodes that confirms each node.

## Fix

One check compares the maps before and after a change of a node's mode or a drive's drain. It refuses a change that lowers the nodes that are up and not in maintenance below that majority.
A change that lowers nothing is accepted, so a node that is down can always be drained. `status` names a rack without which the others are no majority.

## Cost

Such a rack can be stopped only in parts.

## Tests

`racks/maintenance_keeps_majority_of_nodes`.

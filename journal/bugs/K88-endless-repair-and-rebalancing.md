# Repair and rebalancing never ended on an idle cluster

## Found by

Model-run tests of the data path.

## Symptom

Beside a refused copy of a drive, repair wrote 201 MiB in 90 s for a drive that held 19 MiB. With two new drives in one node, rebalancing wrote 1,115 MiB in 120 s on a node that stored 79 MiB.

## Cause

The node of the refused copy reconciled it, and reported the columns of the original as damaged. Rebalancing ranked sources by the fill of their node, so the new drives took columns from each other.

## Fix

A node reconciles and scrubs only the drives that the map lists on it. A drive that returns to it is verified again.
The map leader publishes the drives that are destinations, or would be after losing a column, and no move takes from those.

## Cost

One more table in the summary that nodes receive.

## Tests

The regression scenarios `K88`.

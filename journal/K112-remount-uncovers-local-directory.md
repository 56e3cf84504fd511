# K112: a remount uncovered the local directory

## Found by

A model-run test of the operator's tools.

## Symptom

Files that a job saved during an automatic remount went to the host's disk, where the new mount hid them.

## Cause

The dead mount was detached before the new process had connected to the cluster.

## Fix

The new mount starts in a temporary directory, and is moved beneath the dead one, which is then detached. Before Linux 6.5 it covers the dead one instead. Another user than root can do neither, and detaches the dead mount just before mounting.

## Cost

None.

## Tests

The regression scenario of K112.

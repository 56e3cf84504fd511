# K295: `maintenance` counted a faulty voter twice

## Found by

A model-run test of the operator's procedures.

## Symptom

With two failed metadata drives, or two divergent replicas, `maintenance on` was refused for both nodes. After one was replaced, `maintenance off` waited for the other.

## Cause

The check subtracted the node from the healthy voters, which already lacked it. The wait expected a healthy voter on every running node.

## Fix

Both leave out the voters that are divergent or have a failed drive.

## Tests

`administration/maintenance_counts_faulty_voter_once`.

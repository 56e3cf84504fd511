# K188: `umount` waits for an unreachable cluster

## Found by

A model-run review of the write path.

## Symptom

While the cluster is down, plain `umount` of an idle mount hangs. `umount --no-canonicalize` returns at once.

## Cause

The `umount` of util-linux 2.38.1 first calls `stat` on the mount point. That request for the root's attributes waits for the cluster, like any other.

## Why it stays open

No fix has been tried. Answering with the root's expired attributes would also let other callers see an old mode or owner.

## Tests

The `K188` scenario, an expected failure.

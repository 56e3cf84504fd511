# One full host filesystem stalled all writes

## Found by

A model-run test of the data path.

## Symptom

With the filesystem below one of 12 nodes full, writing 16 MiB took over 100 s, and `status` was `healthy`.

## Cause

Such a write error counted for nothing. The zones of the drive stayed empty, so placement preferred its node ever more.

## Fix

After the error, the drive refuses binds and reports no empty zone, and `status` is `degraded` and names it. A test write every 5 s ends that.
The drive is not failed, because its data is readable, and one filesystem may hold all drives of a local cluster.

## Cost

None.

## Tests

The regression scenario `K86`.

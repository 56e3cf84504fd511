# K201: a refused write padded another mount's rewrite

## Found by

A model-run test of the clients.

## Symptom

A mount had a refused write at 1 MiB. Another mount truncated the file, wrote 4 bytes and closed it. A later `open` on the first mount had the old size, and read zeros after those bytes.

## Cause

The fix of K186 ordered refused writes only for a read that overlapped them. But their end also determines the size, and the length of other reads.

## Fix

A query of the attributes, or a read beyond the committed size, orders them if another mount may have set the size.

## Cost

Up to three more requests for such a call, while the file has refused writes and a later change by another mount.

## Tests

The `K201` scenario.

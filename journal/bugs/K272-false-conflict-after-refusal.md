# K272: false conflict after refusal

## Found by

A model-run test of the mount.

## Symptom

One mount alone writes and stores to a file while a quota is full for a moment. Once the quota has room again, the mount drops stores as if another mount had overwritten them, and each `fsync` fails with ESTALE.

## Cause

If a fill may have raced with a cached write, the mount leaves the page's base unchanged and drops the page. If that page was dirty, its write-back had the write's bytes and the old base, so they counted as stores.
Beside refused stores, that write-back and the next one were combined. The merge then found a base without the write, committed bytes with it, and other stored bytes: a conflict of the mount with itself.

## Fix

A cached write keeps its bytes until it has dropped those pages. A write-back in that time adds them to its base, unless the page resembles the old base more, as one does that was filled after the kernel's copy.

## Tests

`quotas/stores_commit_after_refusal`.

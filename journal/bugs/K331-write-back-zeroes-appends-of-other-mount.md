# K331: a write-back zeroes another mount's appends

## Found by

A model-run review of the fix of K330.

## Symptom

One mount appends and fsyncs records. Processes of another store to a header in the same page, call `fstat` and close the file. Some records become zeros, and every call succeeds. On an overloaded host, c6e99a02 lost up to 11 of 2,400 records, in five of eight runs.

## Cause

As in [K276](K276-extension-zeroes-bytes-of-other-mount.md), a fill during a raise has bytes above the kernel's size. The kernel zeroes those for a write-back. The page keeps its version, so its next write-back could commit the zeros without a merge.

## Partial fix

The rest of that page counts as padding, which forces the merge. One of 16 runs still lost records.

## Why it stayed open

The cause of that loss is not known. The kernel may zero the page at one size and send it at a larger one; such zeros are the same as stores, and K276 has two failed attempts to tell them apart.

The fix does not cover a file that this mount has written through the cache. With such files, it exposed [K330](K330-short-write-back-zeroes-base.md) on a single mount, and was undone.

## Cost

A merge for each write-back of such a page after the file has grown, until its next fill.

## Tests

The `K331` scenario.

## Final fix

The kernel does send zeros from an earlier size. A fill now [raises the size first](../last-page.md), and the scenario is strict.

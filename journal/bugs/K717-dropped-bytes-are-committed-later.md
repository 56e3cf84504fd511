# K717: A store commits the dropped bytes of its page

## Found by

An independent model-run test of the clients. K719 is the same bug with a seal as its trigger.

## Symptom

A write that was dropped with a lost lock, or a store that a seal had refused with `EROFS`, was committed for all mounts once any process stored to another byte of that page: 3 of 3 runs each.

## Cause

A drop leaves its bytes in the kernel's page and in that page's base. While no other mount has changed the file, a write-back commits whole pages.

## Fix

A file remembers the ranges of all its drops while it has a state on the mount. A write-back that overlaps one gets a precondition that no file meets, so it is merged, and commits only the bytes that differ from the base.

| Rejected option | Why |
|---|---|
| Invalidate the pages at the drop | A store can precede the invalidation, and the mapping's next access would get `SIGBUS` |
| Omit the unchanged bytes in the write-back | A write-back that waits for credit has listed its parts before the drop, and the number of extents has no bound |
| Use the record of dropped writes | A merge can mark a range as replaced while the page still has the dropped bytes |

## Cost

Each later write-back of such a page takes a refused commit and a read. A store of another value to a dropped byte, in a page that was not filled again, counts as a conflict. Its descriptor has an error already.

A write-back whose encrypted temporary file cannot be read back is dropped without a new base, so a later store to its page still commits it.

## Tests

`locks/unrelated_store_commits_no_dropped_write` (K717) and `mappings/store_refused_by_seal_stays_dropped` (K719).

# An old size in a reply discards stores

## Found by

A model-run test of the mount.

## Symptom

Beside `chmod`, `touch` or `link` of a file that another mount extended, stores below the size from `fstat` were lost or got `SIGBUS`.

## Cause

The kernel applies the size in the replies to `SETATTR`, `LINK` and `CREATE` unconditionally, whenever their caller next runs. If another request had raised the size meanwhile, it truncated its pages.

## Fix

Such a reply has the newest size that the mount has reported, and no raise passes it until the kernel has applied it. Its caller holds the inode's lock until then, so the mount
waits for that lock with a call of its own. `SEEK_END` may hold the lock itself, so it waits only 15 ms, and the next `stat` repeats the raise.

## Failed attempts

A store still faulted once under load. By the code, a raise stopped waiting when the reply fetched a newer size, although that could still be smaller than its own. It now waits for that size too.

Two of five runs still had one fault each. A trace showed an `fstat` whose raise counted as outdated, because a lowering had just fetched a later version, although that was larger. An older size is now outdated only if it exceeds the later one.

## Cost

The first `stat` that sees growth after such a call waits for the inode's lock, for at most 10 s.

## Tests

The `K46` scenario, which then passed in ten of ten runs, and a unit test of `cache_state.rs`.

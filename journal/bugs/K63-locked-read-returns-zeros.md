# A read under a lock returns zeros beyond the end

## Found by

Model-run tests of the mount, and a random load with a checker.

## Symptom

After another mount had shortened a file, about half of the reads at certain sizes ended in zeros.

## Cause

Only a short fill lowered the kernel's size. The kernel ignores its size if anything else changes the inode meanwhile, such as another fill or lock, and then returns the padding as data.

## Fix

The mount keeps an upper bound on the kernel's size, and answers no fill that ends below it. It first lowers the size by a lookup [of its own](K45-read-into-mapping-is-lost.md), and reads it back with `statx`.
It does the same before it reports a smaller size, because a caller that applies one truncates the pages at an unknown later time.

A mount that was moved finds its path in `mountinfo`, by its device number. If it cannot lower the size, as after a lazy unmount, it fails the readahead across the new end, so that the kernel requests that page alone.

The lowering deadlocked with local truncations of a mapped file, until a timeout of 1 to 4 s. It writes back dirty pages, which a truncation suspends; and after its reply, a truncation waits for the fill that waits for the lowering.
The mount now ends such a wait after 75 ms if `/proc` shows that the other thread waits for a page, and no other request of the file could release it.

## Failed attempts

The lookup that lowers the size waits for the fill's page. As the first lookup of its name, it also blocked the `statx`, until the timeout. The mount now reads the size first.

## Why it stays open

A detached mount of root uses a [private mount](../private-mount.md). Any other opens the reader's `/proc/PID/fd/N` with `O_PATH`, checks its identity, and lowers the size by a forced `statx`. All its other calls on a file take that way too.
For an unknown reader, the kernel still ignores the size of the short fill if a write or another short fill overlaps it. That is a limit of FUSE: no notification lowers a size, a descriptor of its own root would keep the mount from being unmounted, and a clone of the mount needs root too.

The timeouts remain if the holder of the inode's lock is unknown, or is not the latest truncation. The kernel takes page locks inside that lock, and a fill arrives with its page locked, so no order of the mount's steps avoids the cycle.
At load averages above 100, a call took over 0.95 s in 3 of 12 runs of the scenario, against 3 of 3 before.

## Cost

A few milliseconds for the first cached read after a truncation. Beside a cached write that extends the file from its old size and waits for the same page, the fill waits 3 s and is then short.

## Tests

The `K63` scenarios, of which `truncations_stall_mapped_file` is expected to fail, and `page_cache::cached_read_ends_at_size_of_shortened_file`.

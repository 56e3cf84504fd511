# A mapping misses another mount's extension

Fixed within the last page. Open for later pages.

## Found by

An independent model-run check of recorded histories.

## Symptom

A mount with an `O_RDWR` descriptor maps a file with room for growth, and another mount writes after its end. Until a local `fstat`, the mapping gave zeros in the last page, and `SIGBUS` after it.

## Cause

The write recalls the last page, but its next fill stopped at the kernel's size, because [the kernel can zero bytes above that](../last-page.md). A fault beyond the size sends no request at all.

## Fix

A fill that reaches the kernel's size raises it to the size of its lease's grant, under the inode's lock. The fill has locked the padded page, so nothing must be dropped.

The lock's holder may be a write that waits for that fill. So the fill gives up once its own attempt sleeps for the lock after 200 ms, returns the padded page, and raises the size when the lock is free. A fixed timeout, the first version, would also expire on a loaded host.

## Cost

Each such fill asks for the attributes, which the mount has usually leased. It waits up to 1 s for a shard that is down, and up to 200 ms beside a local write.

## What remains

A load after the last page gets `SIGBUS` until a call on that host has seen the size. The kernel's size would have to rise before the other mount's write returns. None of these was built:

| Option | Obstacle |
|---|---|
| Raise the size in the recall of the range after the end | The write is not accepted yet, an append has no end, and further writes under the same lease cause no recall. So the mapping's mount must take the lease back after each write, with a commit and two round trips |
| Keep the kernel's size far above the file's | Cached reads would return padding |
| Poll the size of mapped files | A program that is told the new length still gets `SIGBUS`, but only sometimes |

The first needs new lease messages, and is exact while the hosts are in contact. No option is exact beyond that: `filemap_fault` compares the page with the size before any request, so a cut-off mount can neither learn the size nor delay the load. Each extension would have to wait without limit for every host that has the file open.

## Tests

`mappings/mapping_follows_extension_of_last_page` fails on 7321e86e. `mappings/mapping_misses_remote_extension` shows what remains.

An independent test beside local writes found zeros for about 5 of 50 remote records, and 100 local writes with `fsync` took 12.2 s instead of 1.8 s (`mappings/mapping_follows_extension_beside_local_write`, marked).

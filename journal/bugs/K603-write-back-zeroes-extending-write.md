# A write-back zeroes an extending write on Linux 6.17 and later

## Found by

An independent model-run test of mounts, on Linux 6.18. [The last page](../last-page.md) had listed it as a limit for `O_RDWR`, without a run on such a kernel.

## Symptom

One thread wrote records at the end of a file, and marked them through a mapping. After a successful `fsync`, 9 of 1,417 records were zeros (Debian's 6.18.15 under qemu). The mount's own periodic write-back was enough.

## Cause

The kernel copies the write into the last page and unlocks it, but raises its size only at the end of the call. A write-back in between zeroes the page from the old size on.
Before the mount has read the request, that changes the request. Later it changes only the page, and the next write-back commits those zeros as stores.

## Fix

It applies from FUSE 7.44, which Linux 6.16 has too, to releases below 7.3, and only to a write above the size in a last page that can be dirty.

- If that part of the request has a zero, the mount takes it from the caller's memory. For a call with several requests, the offset argument or the descriptor's position gives the index.
- If the caller is unknown, the mount drops the page. If that page has had a write-back since the last write, the call fails with `EINTR` or returns a short count.
- The page is dropped before the reply, and its next fill raises the size first. Until then the part is padding, so a write-back that arrives late fails `fsync` instead of committing zeros.

| Option | Why not |
|---|---|
| Bypass the cache on such kernels | Exact for all callers, but each `mmap` then drops all pages, which loses [reads into mappings](K45-read-into-mapping-is-lost.md) |
| Only make `O_WRONLY` bypass it | `O_RDWR` stays exposed |
| Raise the size when the request arrives | The request can have the zeros already, and a refused write would leave the size |
| Fail every write with zeros beside a cached last page | A log of binary records without any mapping would fail |
| Look only for a part that is all zeros | The kernel can zero the page while it copies the request |

## Cost

On those kernels, a read of the last page after each extending write pays a fill, and a dirty last page is written back with each. The reported loop made 2,808 records in 30 s instead of 128,085, with the fix forced on Linux 7.3 by `setarch --uname-2.6` (development build, load average about 100 on 32 cores).
That drop can also lose a direct read into that page (K45).
An unknown caller gets `EINTR` for an extending write with zeros after any store to that page, whether or not the kernel has zeroed it. Beside a loop of stores under qemu, one needed 40 s for 8 records.

## A wrong guess

The first version ended its wait for the drop once the invalidation slept without a request, as for a page that the writer has locked. A write-back that is preempted between its zeroing and its request looks the same, and
the test got `ESTALE` from the padding on an overloaded host. The mount now also writes that page back through its own mount point, which waits for such a write-back and not for a locked clean page. That wait is limited to 5 s.

## Tests

On 6.18.15 under qemu, with the nodes on the host, `mappings/extending_write_only_descriptor_keeps_bytes` and `mappings/extension_beside_write_backs_keeps_bytes` fail on 7321e86e, and pass with the fix, the second in 4 of 4 runs. The fix slows the first to 54 records there, so that pass shows little.
Linux 7.3 has no such zeros, so both pass there either way. The second still runs the fix there, which shows only that it does no harm.

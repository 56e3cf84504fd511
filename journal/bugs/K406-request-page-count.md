# K406: a request was assumed to hold 256 pages

## Found by

A model-run audit, from reading.

## Symptom

None was observed. With pages of 64 KiB, a request holds 16, so another mount's append could split a `writev` of 17 to 127 short buffers.

## Cause

The test for a further request of one call compared with a constant.

## Fix

The count is that of the `FUSE_INIT` reply, 1 MiB of pages, up to `fs.fuse.max_pages_limit`. The kernel applies that limit without telling the mount, so the mount reads it. If it cannot, it inspects every vectored append.

## Tests

Unit tests in `mount/capabilities.rs` and `context/write_calls.rs`. No kernel with large pages has run it.

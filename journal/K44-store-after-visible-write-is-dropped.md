# A store after a visible write is dropped

## Found by

A model-run test of the mount.

## Symptom

A consumer marked records through its mapping as soon as it saw them. A fifth of the marks were missing after `msync`.

## Cause

While a `write` was in progress, every write-back omitted its range, also that of a page which had been filled with the new bytes. An append omitted the range at the kernel's old size.

## Fix

`ChangeTable` orders writes, fills and write-backs. A fill has all or none of a write, and only pages with none omit its range. An append omits nothing. A direct read of a mapped file returns
only after the stale pages are gone, so that no store which follows it can reach one.

A cached write has the same races, because the kernel unlocks the page between its copy and its request. It takes its bytes from a write-back that has overtaken it, and drops a page that may have been filled again in between.

## What remains

After the reply to a hole punch, the kernel itself zeroes the range. A store into the hole before `fallocate` has returned can be lost. That is read from its source, not observed.

## Cost

A fill waits for a stalled write to its range, and is repeated if one begins during it.

## Tests

The `K44` scenario, `page_cache::store_after_visible_write_is_kept`, `page_cache::cached_write_survives_refill_of_its_page`, and the unit tests of `changes.rs` and `cached_writes.rs`.

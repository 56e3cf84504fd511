# K330: a short write-back zeroed the base of its page

## Found by

A model-run review of the fixes of K276.

## Symptom

A process wrote a record at the end of a file and stored into it, while another process closed the file and another mount wrote to a different page. Fsynced stores of zeros were lost in 19 of 36 files. Other stores failed with a false `ESTALE`.

## Cause

A write-back that ends at the old size does not overlap the extending write, so the two are not ordered. It replaced the whole base, with zeros for the write's bytes. The next merge then took stored zeros for unchanged bytes, and the write for another mount's change.

## Fix

A short write-back keeps the base up to the end of the cached writes since the latest fill. A lock orders that with the update by such a write. After a fill of another page in between, it still zeroes that part.

## Failed attempts

At first it kept the whole rest. But the kernel zeroes the page above its size for a write-back, and those zeros then replaced another mount's appends in 11 of 12 files.

## Cost

One more copy of a page for each such write-back.

## Tests

The `K330` scenarios. It lost 2 to 7 of 1,800 records in each of five runs of a debug build.

## Final fix

A short write-back now [replaces only its own bytes](../last-page.md) of the base. Both scenarios are strict.

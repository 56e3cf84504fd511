# K330: a short write-back zeroed the base of its page

## Found by

A model-run review of the fixes of K276.

## Symptom

A process wrote a record at the end of a file and stored into it, while another process closed the file and another mount wrote to a different page. Fsynced stores of zeros were lost in 19 of 36 files. Other stores failed with a false `ESTALE`.

## Cause

A write-back that ends at the old size does not overlap the extending write, so the two are not ordered. It replaced the whole base, with zeros for the write's bytes. The next merge then took stored zeros for unchanged bytes, and the write for another mount's change.

## Fix

A short write-back replaces only its own part of the base. A lock orders that with the update by a cached write.

## Cost

One more copy of a page for each such write-back.

## Tests

The `K330` scenario.

# K352: a write a few bytes beyond the end took 17 or 420 ms

## Found by

A model-run test of the mount.

## Symptom

One process wrote records of 100 bytes at a stride of 128, and read each back. The median `pwrite` took 17 ms, or 419 ms if the process also evicted the page. c6e99a02 took 0.04 and 0.12 ms.

## Cause

The fix of [K277](K277-read-returns-zeros-below-own-write.md) dropped the padded page although no other mount had written to it. Each write then waited 15 ms for readers, and 200 ms twice if it had locked that page itself.

## Why it stayed open

An attempt read the exposed padding through the client, and kept the page if it was all zeros. Both medians fell to about 1 ms, but that read opened the race of [K362](K362-write-back-beside-gap-write-zeroes-record.md) for every such write: 68 of 90 files lost a record, against none before. It was undone.

## Tests

`coherence/padded_records_do_not_stall`.

## Final fix

The write [detects that it has locked the page](../last-page.md#the-page-that-a-write-has-locked-k352-k197), and does not wait for its own thread's read. The scenario is strict.

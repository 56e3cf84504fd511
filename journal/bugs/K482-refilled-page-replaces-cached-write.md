# A refilled page replaces the bytes of a cached write

## Found by

The byte model without faults: seed 3730422, the 423rd of its run. It failed again within a minute of repetitions.

## Symptom

A `write` through the page cache returned its count, and the file kept its old bytes there. No call failed.

## Cause

The kernel copies a write into its page before it sends the request, so a write-back can overtake that request with newer stores. The mount therefore takes the write's bytes from any later write-back.
But while the write waits for its lease, the page can be dropped, filled without those bytes, and written back for a store elsewhere. The write then stored the old bytes again.

## Fix

Only the write-back of a page without a refill replaces a write's bytes. That is decided when it arrives, because the next invalidation ends the record of the refill.

A fill that has preceded the kernel's copy can count as a refill too, since no request shows the copy. A store to the write's own bytes, before that call has returned, can then lose to it.

## Tests

`mappings/cached_write_survives_reread_page` fails on b064f5e3.

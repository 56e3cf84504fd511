# K352: a write a few bytes beyond the end took 17 or 420 ms

## Found by

A model-run test of the mount.

## Symptom

One process wrote records of 100 bytes at a stride of 128, and read each back. The median `pwrite` took 17 ms, or 419 ms if the process also evicted the page. c6e99a02 took 0.04 and 0.12 ms.

## Cause

The fix of [K277](K277-read-returns-zeros-below-own-write.md) dropped the padded page although no other mount had written to it. Each write then waited 15 ms for readers, and 200 ms twice if it had locked that page itself.

## Fix

If the exposed padding is shorter than a page, the write reads that range through the client. If it is all zeros, the page stays, because a new fill would return the same. Other bytes, an error or a timeout of 1 s drop it as before.

## Cost

Such a write takes a round trip to the shard: both medians are about 1 ms in a debug build on a loaded host. During an outage, one such write waits 1 s.

## Tests

The `K352` and `K277` scenarios.

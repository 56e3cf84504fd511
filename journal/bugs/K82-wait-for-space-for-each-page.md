# A full cluster makes an unlock wait for each page

## Found by

Model-run tests of the mount on a full cluster.

## Symptom

An unlock or `rename` took 0.3 s for each dirty page, and held its lock or directory meanwhile.

## Cause

An invalidation writes back one page at a time, and each write-back waited for space anew.

## Fix

After a [refusal](K38-refused-write-back-reverts-mapping.md), further write-backs join the refused stores without a wait, and a flush stops at its first refusal. The pages are also [written back in bulk](K45-read-into-mapping-is-lost.md). The rename of 8 MiB now fails after 0.7 s.

## Cost

None.

## Tests

The `K82` scenarios.

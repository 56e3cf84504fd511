# K301: an upgrade purges a part of a full trash

## Found by

A model-run test of the upgrade from 5349e9c to c6e99a02, on real processes.

## Symptom

With `shard_memory = "2MiB"`, the trash is at its memory limit with 35 files of 1,000 extents. A restart keeps all of them, but the upgrade purges 10.

## Cause

The trash estimated its extents from the size of their type. That got an `ExtentOrigin`, which raised the estimate from 45 to 63 bytes. In the trash the origin is a constant, and takes no bytes in a packed row.

## Fix

The trash uses `EXTENT_ROW_BYTES`, as the live state does. No command's result depends on this estimate. The same upgrade then kept all 35 files.

## Test

`memory_estimate_of_an_extent_is_that_of_earlier_releases`.

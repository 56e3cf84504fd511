# K47: holes that were exact to the byte corrupted sparse archives

## Found by

A model-run test of applications.

## Symptom

`tar --sparse` and `bsdtar` exited with 0 and wrote archives from which other readers got wrong bytes or no later members.

## Cause

The archivers assume that each range of data but the last is a multiple of 512 bytes.

## Fix

`SEEK_HOLE` and `SEEK_DATA` count an aligned block of 4 KiB as data if any extent overlaps it.

## Cost

A sparse copy has up to 8 KiB of zeros for each hole.

## Tests

`holes_are_punched_and_found_on_other_mount`, and the regression scenario of K47.

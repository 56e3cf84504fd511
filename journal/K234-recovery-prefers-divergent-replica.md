# K234: a recovery prefers a divergent replica to a verified one

## Found by

A model-run test of the operator's procedures.

## Symptom

A full shard was upgraded from 8881a29 through 2004859, which left one replica divergent. After the loss of three metadata drives, the recovery chose it, although a verified one survived.
Of 773 files, 266 then returned wrong bytes.

## Cause

`list_sources` ranks replicas only by their log positions. A replica also forgets its verification in a restart.

## Why it stays open

No fix has been tested, and no test shows the bug.

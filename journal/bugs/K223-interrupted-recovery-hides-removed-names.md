# K223: an interrupted recovery hides the names that it removed

## Found by

A model-run test of the operator's procedures.

## Symptom

After SIGINT, neither `metadata recover` nor its repetition printed a name that it had removed. Once, the repetition failed because `lost+found-TIME` existed.

## Cause

The command printed its changes only at the end. Two runs in one second chose the same directory name.

## Fix

Each change is printed before it is made. A directory name that exists is skipped.

## Tests

The `K223` scenario.

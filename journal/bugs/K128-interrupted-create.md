# K128: an interrupted `create` could not be completed

## Found by
A model-run test of the operator's procedures, which interrupted it after the first map.

## Symptom
The repetition was refused, and the root directory belonged to root instead of the caller.

## Cause
The refusal skipped the last step.

## Fix
After a refusal, `create` still assigns the root directory if that is the only inode and has never been changed.

## Cost
A refusal can take 10 s longer.

## Tests
The regression scenario `K128`.

# K124: a recovery ignored newer replicas on failed drives

## Found by
A model-run test of the operator's procedures, in which three metadata drives failed temporarily beside two lagging voters.

## Symptom
The plan named a replica, which normally loses nothing. 20 of 20 fsynced files were lost.

## Cause
A node with a failed drive listed no replica.

## Fix
The node reports where each log ended when the drive failed. The plan names those that are ahead, and `--accept-loss` refuses until that plan has been displayed ([K28](K28-recovery-discards-a-source.md)).

That also holds if the plan's source is a copy or an export. The plan of an earlier outage does not count, because its positions differ.

## Cost
A node that restarts with its drive still failed does not know its logs. The plan then only names the drive, and must be displayed too.

## Tests
The regression scenario `K124`.

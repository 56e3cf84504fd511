# K193: a job with an inherited lock escaped the fence for 10 s

## Found by

A model-run test of the clients, with network partitions.

## Symptom

After `flock 9; job &` and a partition, the job's append committed after the next holder's.

## Cause

The mount caches a process's ancestors and its inherited files for 10 s each. The second omits the files that an ancestor has opened, and could outlast the first. The job then had neither the exited shell as an ancestor nor its file.

## Fix

The inherited files are cached under the whole list of ancestors.

## Cost

One more scan after an ancestor's exit.

## Tests

The `K193` scenario.

# K281: a lock holder's write waited for an outage

## Found by

A model-run review of the fixes of K140.

## Symptom

Without any quota, a small write under an exclusive lock waited for the end of an outage instead of being buffered.

## Cause

It renewed its quota credit to learn of a first quota, and that request had no timeout.

## Fix

The poll of K140 replaces that renewal, and ends after 1 s. It is skipped once the shard misses keep-alives. An idle file that has a quota still waits for its renewal.

## Tests

The `K281` scenarios.

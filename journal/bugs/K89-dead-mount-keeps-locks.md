# K89: a dead mount kept its locks while leaders changed

## Found by

Model-run tests of the metadata shards and of recorded histories.

## Symptom

With a new leader every 20 s, a lock was still held 140 s after its mount had died.

## Cause

Each leader started every session's idle time at zero.

## Fix

The leader commits the idle times of silent sessions each second, and the next one continues them. A keep-alive is acknowledged only after its session's idle time
is removed, because the mount relies on its locks for 30 s from then.

At most 20 s are inherited, so that a leader which no mount could reach does not make its successor expire every session. So a session ends only in a term of over 10 s.

## Cost

Up to 16 log entries for a dead mount, and a commit for a keep-alive that is over 4 s late.

## Tests

`idle_time_adds_up_across_leaders_until_a_renewal`, and the regression scenario.

# K275: a drive is closed just after it has recovered

## Found by

The simulator, with seed 10300313 of 04a95b5.

## Symptom

Three dead drives work again at 39.8 s. Reads still get `EIO` at 50.0 s, after the 10 s that the simulator allows.

## Cause

Their nodes close them at 40.3 s, before the next attempt at recovery, which comes every second. `supervise_drive` then slept 10 s before it reopened them. So a drive could stay unused for 11 s. One that recovered just after a failed reopening also needed over 10 s, with its start and its registration.

## Fix

A closed drive is reopened every 5 s, so at most 6 s pass between two attempts. It is still closed only after 10 to 20 s of failure. The simulator's limit is unchanged.

## Cost

A failed or absent drive is opened twice as often, so the intervals in which another program can open it are half as long.

## Tests

`physical_drive_is_served_after_a_failure_of_any_duration`, which fails at 19.25 s without the fix. Only 04a95b5 replays the seed, and it was not rerun there with the fix.

# K275: a drive is closed just after it has recovered

## Found by

The simulator, with seed 10300313 of 04a95b5.

## Symptom

Three dead drives work again at 39.8 s. Reads still get `EIO` at 50.0 s, after the 10 s that the simulator allows.

## Cause

Their nodes close them at 40.3 s, before the next attempt at recovery, which comes every second. `supervise_drive` then sleeps 10 s before it reopens them. So a drive can stay unused for 11 s.

## Why it stays open

No fix has been tried, and the check is unchanged.

## Tests

None. Only that commit replays the seed.

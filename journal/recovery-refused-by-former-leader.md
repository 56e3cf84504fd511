# A leader without a quorum refused a recovery

## Found by

A model-run test of the operator's procedures, and an intermittent failure of the scenario `recovery/connection_reset_erases_no_replica`.

## Symptom

Seconds after three voters were lost, `metadata recover --accept-loss` failed with "cannot be restored while node 8 leads it".

## Cause

The surviving leader had not stepped down yet, and the command took its refusal for permanent.

## Fix

The refusal is a temporary error. The command repeats its survey and its plan for up to 30 s, so a group that has regained its quorum is left alone.

## Cost

A lasting refusal takes 30 s.

## Tests

That scenario meets the refusal in about one run of eight.

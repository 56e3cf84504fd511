# A decode waited 1.5 s although a healthy column was unused

## Found by

The simulator test `checkpoint_faults`, after an unrelated change of timing.

## Symptom

With one node paused and another cut off, a restore took 2,074 ms. The limit is 2,000 ms.

## Cause

A decode compared a late source only with the first spare of its initial ranking. If that one had turned slow too, it ignored the healthy spare behind it.

## Fix

Spares that have turned slow go last. That restore takes 1,200 ms.

## Cost

None.

## Tests

`checkpoints_and_restores_keep_their_limits_under_pairs_of_faults`.

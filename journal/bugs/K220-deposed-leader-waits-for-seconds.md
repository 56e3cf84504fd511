# K220: an unstable group had no leader for seconds after a lost election

## Found by

`elections_become_rare_if_all_voters_pause_for_longer_than_the_lease`, which passed or failed after unrelated changes.

## Symptom

Over 12 seeds, that test's longest call took 1.2 to 3.8 s, against a limit of 4 s.

## Cause

A candidate won its pre-vote just as the paused leader resumed and appended an entry. Its higher term deposed the leader, but its log was then too old to win.
After many terms, the followers waited five leases for a leader that no longer existed, and the deposed leader ten.

## Fix

A deposed leader that hears of no successor stands within two leases, however many terms have passed.

## Cost

None seen: 25 to 32 terms in two minutes, against 27 to 32.

## Tests

`excess_terms_delay_a_follower_but_not_a_deposed_leader`. On the same 12 seeds, the longest call takes 1.2 to 2.4 s.

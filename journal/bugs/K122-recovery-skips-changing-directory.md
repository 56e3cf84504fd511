# K122: a recovery reported success, but left a directory without a name

## Found by
A model-run test of the operator's procedures, in which a program kept writing during the recovery.

## Symptom
`metadata recover` exited with 0, and the fsynced files of that directory had no path.

## Cause
The repair dropped a disagreement whose inode had changed between two listings, and took the empty rest for agreement.

## Fix
It succeeds only if no disagreement is in both listings. Otherwise it fails after 16 listings, and asks to stop the applications and repeat the command.

## Failed attempts

A failed repair first hid the names that it had already removed, as a model-run test showed. They are now printed in both cases.

## Cost
None.

## Tests
The regression scenario `K122`.

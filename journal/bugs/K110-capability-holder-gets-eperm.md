# K110: a user with `CAP_FOWNER` got `EPERM` after another mount's `chown`

## Found by

A model-run test of the clients.

## Symptom

`chmod` and `chown` failed for a process with the capabilities that was not root.

## Cause

Once the owner had changed, the mount did not know which one the kernel had checked, and required the caller to be the owner.

## Fix

The mount [reads the kernel's copy back](K51-permission-checks-use-old-attributes.md), and accepts its decision.

## Cost

None.

## Tests

`permissions/capabilities_apply_after_remote_chown.py` and `capabilities_apply_after_change_of_owner`.

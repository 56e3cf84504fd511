# K166: import turned an ACL's mask into the group's mode

## Found by

A model-run test of the operator's tools.

## Symptom

A private file that was shared with one user became writable for its group.

## Cause

With an ACL, the group bits of a mode are its mask. The ACL was dropped and the mode kept.

## Fix

The mode loses each permission that an entry of the ACL denies to a member of that class, for directories and archives.

## Cost

Users who had access only through the ACL lose it.

## Tests

The regression scenario `K166`, and `mode_grants_no_more_than_the_acl`.

# K912: `tree copy` lost owners without `CAP_FSETID`

**Found by** an independent model-run test of the operator's tools.

**Symptom.** In a container that had dropped that capability, user 0 became the owner of each small file in a copy within shinglefs. `cp -a` keeps the owners.

**Cause.** A batch kept the source's permissions only for a caller with `CAP_CHOWN`, `CAP_FOWNER` and `CAP_FSETID` together.

**Fix.** `CAP_CHOWN` keeps the owner. The setuid and setgid bits stay only if the `chmod` after a `chown` could set them.

**Test.** `trees/tree_copy_keeps_owners_with_chown_capability` compares the result with that of `cp -a`.

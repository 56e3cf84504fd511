# K647: root could not seal a directory without an execute bit

**Found by** independent model-run tests of permissions and of the operator's tools.

**Symptom.** `tree seal` and `tree unseal` failed for the modes 000, 600 and 644.

**Cause.** The mount applied the rule for executing a file to directories.

**Fix.** `may_access_directory` has the kernel's rule, for `CAP_DAC_READ_SEARCH` too.

**Cost.** None.

**Tests.** `trees/root_seals_directory_without_search_bit.py`, `trees/root_cannot_seal_unsearchable_directory.py`.

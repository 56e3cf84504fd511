# K644: `tree unseal` reported success for files that stayed sealed

**Found by** an independent model-run test of the user guides.

**Symptom.** With a link in another sealed tree, the file stayed sealed and the command exited with 0.

**Cause.** The mount reported only that this directory's seal was gone.

**Fix.** An unseal with `XATTR_REPLACE` gives `EMLINK` for such a file. Links within the tree are unsealed in any order, so the command asks that only in a second walk, names each file, and exits with 1. A mount of 7321e86e ignores the flag.

**Cost.** A second walk of a tree that has hard links.

**Tests.** `trees/unseal_reports_success_for_sealed_files.py`, `trees/unseal_follows_links_and_old_seals.py`.

# K623: a user made a sealed file that root could not remove

**Found by** an independent model-run test of permissions.

**Symptom.** A seal request on a regular file with two links succeeded, and no `tree unseal` undid it.

**Cause.** A seal belongs to a directory, and only that directory's unseal removes it. Nothing checked that the target was one.

**Fix.** The request gives `ENOTDIR`. An unseal also removes such a seal that 7321e86e has left. From reading: a file could also leave its directory between the lookup and the seal, beside an unseal. So a seal looks its names up again, and is removed from each file that has left. No test shows that race, and a worker that dies between the two steps leaves the seal.

**Cost.** A second lookup of each sealed or unsealed file.

**Tests.** `permissions/root_can_unseal_every_file.py`. `trees/unseal_follows_links_and_old_seals.py` covers old seals with `$SHINGLEFS_PREVIOUS`.

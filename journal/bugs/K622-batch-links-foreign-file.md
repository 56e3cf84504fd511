# K622: a batch linked another container's `O_TMPFILE`

**Found by** an independent model-run test of permissions.

**Symptom.** A confined process tried consecutive inode ids, and got a name for another process's unnamed file, even with `O_EXCL`.

**Cause.** `Link` required only the owner.

**Fix.** The caller must have a descriptor of the file, which must have been created in that directory without `O_EXCL`, and not named by the mount since.

**Cost.** One scan of the caller's descriptors for each batch of up to 64 links.

**Tests.** `permissions/batch_links_only_reachable_files.py`, `permissions/batches_allow_no_more_than_system_calls.py`.

An independent test showed that an `O_PATH` descriptor, which Landlock does not check, sufficed for `list`. That attribute is now refused with `no_new_privs` too. A process with `CAP_SYS_ADMIN` needs no such flag, and still passes (`permissions/attributes_respect_landlock`, marked).

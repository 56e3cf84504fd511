# K621: a saved token read a file after `chmod 700` of its directory

**Found by** an independent model-run test of permissions.

**Symptom.** A new process cloned the new content of a file whose path gave it `EACCES`.

**Cause.** A token was a keyed hash of the inode and the user, valid as long as the worker.

**Fix.** A token is the number of the caller's descriptor. For a directory, the mount checks the search permission and the entry again; see [batch-authority.md](../batch-authority.md).

**Cost.** One lookup for each source. Unknown callers and processes with `no_new_privs` get no changing batch.

**Tests.** `permissions/saved_token_expires_with_access.py`, `permissions/batches_allow_no_more_than_system_calls.py`, `trees/commands_work_without_batches.py`.

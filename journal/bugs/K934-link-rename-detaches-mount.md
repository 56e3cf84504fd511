# K934: a rename between two links detached the mount over one

**Found by** an independent model-run test of the guards.

**Symptom.** A user repeated `rename(link, masked)` beside `utime(link)`. After about six calls, the mount over `masked` was gone. It needs no write permission in the directory of `masked`.

**Cause.** To tell two links from one that another mount moves, the mount compared the file's change time before and after its queries of both names. After any change it gave the target an alias, and the kernel invalidated that dentry.

**Fix.** An unchanged time of the target's directory proves the same. A user who can change both times may write to that directory, and can remove the name from another mount anyway (K933).

**Test.** `names/rename_keeps_covering_mount`.

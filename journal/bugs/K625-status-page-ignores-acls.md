# K625: the status page showed paths that an ACL hides

**Found by** an independent model-run test of permissions.

**Symptom.** `/status.json` and `/metrics` showed a path below a directory with `g:2001:---`. From reading, a cached path outlived a `chmod` by a minute.

**Cause.** Only the mode was tested, and whole paths were cached.

**Fix.** Each named user and group needs read and search permission too. Each refresh of the page checks all ancestors, and only the name of a parent's child is cached.

**Cost.** Two or three point reads for each ancestor of a burst's directory, at each refresh.

**Tests.** `permissions/status_page_applies_acls.py`, `permissions/status_page_follows_chmod.py`.

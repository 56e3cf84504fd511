# K930: user 0 without capabilities could replace a worker

**Found by** an independent model-run test of the guards.

**Symptom.** A process in the host's namespaces, with user id 0 and no capability, called `unshare(CLONE_NEWUSER)` just after its `connect`. The supervisor ran its executable at about the 11th attempt.

**Cause.** The check of K620 compared the user namespace first, and read the capabilities afterwards. In between, the peer gained all of them in a namespace of its own.

**Fix.** It reads the capabilities first. No process can return to an outer user namespace, so capabilities that precede a matching namespace apply in it. The checks of FUSE requests have no such window, because the calling thread is blocked.

**Test.** `permissions/new_user_namespace_cannot_replace_worker`.

# K724: A holder's descendant escapes the fence once its parent has exited

## Found by

An independent model-run test of the clients.

## Symptom

A holder started a background writer through a shell, without the lock's descriptor. After the loss of the lock, that writer replaced the next holder's synced bytes.

## Cause

Descent was read from the current chain of parents, and an orphan's leads to `init`.

## Fix

A process has the session of its original parent, unless it leads its own. So one whose parent has another session is an orphan. It counts as a holder, with its descendants, if it has a holder's session and started after the open of the locked file.

| Rejected option | Why |
|---|---|
| Every later process of the session or process group | It would fence the siblings of a job, whose ancestors are known |
| The kernel's stream of process events | It needs the host's namespaces and `CAP_NET_ADMIN` |

## Cost

An unrelated orphan of that session and age is fenced too. An orphan escapes if it is older than the open, has called `setsid`, or was adopted within its own session, as by the first process of a container. After a worker's replacement, only the sessions of live holders are known.

## Tests

`locks/lost_lock_fences_orphaned_descendant`.

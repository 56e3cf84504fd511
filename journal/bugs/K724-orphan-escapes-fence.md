# K724: A holder's descendant escapes the fence once its parent has exited

## Found by

An independent model-run test of the clients.

## Symptom

A holder started a background writer through a shell, without the lock's descriptor. After the loss of the lock, that writer replaced the next holder's synced bytes.

## Cause

Descent was read from the current chain of parents, and an orphan's leads to `init`.

## Fix

A process has the session of its original parent, unless it leads its own. So one whose parent has another session is an orphan. It counts as a holder, with its descendants, if it has a holder's session and started after the open of the locked file.

That first rule missed an orphan that is adopted within its own session. The scenario passed on a host, and failed in CI; under `unshare --pid` it failed with the same message. In a container, the first process usually shares the session of all others. `/proc` shows which process is first in its namespace, so its children now count as orphans too. An independent test showed that this fenced an unrelated container of the session, so they count only for holders that descend from that process or are in its pid namespace. The second condition was missing at first, and the orphan of a holder that had entered with `nsenter` escaped.

| Rejected option | Why |
|---|---|
| Every later process of the session or process group | It would fence the siblings of a job, whose ancestors are known |
| The kernel's stream of process events | It needs the host's namespaces and `CAP_NET_ADMIN` |

## Cost

An unrelated orphan of that session and age is fenced too, as is a later child of the container's first process. An orphan escapes if it is older than the open, has called `setsid`, or was adopted by a subreaper of its own session: only a process itself can read `PR_GET_CHILD_SUBREAPER`. So does one that a holder has started in a container which the holder is not in itself: it looks like the unrelated container's job. After a worker's replacement, only the sessions of live holders are known.

## Tests

`locks/lost_lock_fences_orphaned_descendant`, `locks/lost_lock_fences_orphan_in_container`, `locks/lost_lock_fences_orphan_of_entered_container` and `locks/lost_lock_spares_unrelated_container`. The marked `locks/lost_lock_fences_orphan_of_subreaper` shows the remainder. Each gives the holder a new session, so that the process that runs the tests does not decide the result.

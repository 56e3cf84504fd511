# K620: a container ran its own executable as root on the host

**Found by** an independent model-run test of permissions.

**Symptom.** A container with a read-only bind, user 0, no capability and the host's network ran `shinglefs upgrade mount /data`. The host's supervisor started the container's binary as its worker.

**Cause.** The supervisor's socket is abstract, so it belongs to the network namespace, and the supervisor checked only the peer's user id.

**Fix.** `authorize_peer` requires what an unmount needs: `CAP_SYS_ADMIN`, and the supervisor's user namespace, mount namespace and root directory. A pidfd of the peer rules out a reused process id. The user id of the `connect` is still checked, because an ordinary user could otherwise connect and then execute a setuid program.

| Option | Result |
|---|---|
| Hide the address | `/proc/net/unix` lists it |
| The command passes a descriptor that proves its privilege | The command of 7321e86e passes none, and a rollback runs that command |
| Compare `uid_map` instead of the user namespace | A process with `CAP_SETUID` can give a child namespace the identity map |

A supervisor is never upgraded, so those of 7321e86e keep the old check. These options were considered for a new worker, and only the last was built:

| Option | Result |
|---|---|
| Refuse the drain | The supervisor has started the executable before it asks |
| Shut down the supervisor's listener | No further upgrade and no rollback |
| Clear `SO_PASSRIGHTS` on that listener, and set it during an upgrade | A peer that connects in a loop wins that interval |
| Clear it, and set it only on one accepted connection | Chosen. The worker publishes its own listener, checks the peer, and starts a relay process, which outlives it and forwards the reply. After a rollback, the relay restores the option |

**Cost.** `upgrade mount` is refused from outside the mount's namespaces, also for the host's root. An old supervisor stays open on Linux 6.9 to 6.15, without `CAP_SYS_PTRACE`, and after a rollback. Before 6.9, it refuses every upgrade.

**Tests.** `permissions/container_cannot_replace_host_worker.py` and `permissions/only_unmounter_replaces_worker.py`. The second fails with 7321e86e, and passes with a real supervisor of 7321e86e in `$SHINGLEFS_PREVIOUS`, through two upgrades and rollbacks. Its first stand-in for an old supervisor renamed the whole field in a copy of the binary, and still guarded itself, apparently because the compiler compares the name in pieces.

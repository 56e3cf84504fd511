# K932: a failed first upgrade of an old mount blocked all later ones

**Found by** an independent model-run test of upgrades.

**Symptom.** The new worker of a mount of 7321e86e died during its takeover, and the old binary continued. Each later `upgrade mount` failed after 5 s.

**Cause.** The new worker had already made the supervisor's listener refuse descriptors (K620), and its relay had ended with it.

**Fix.** If the kernel refuses the descriptor, the command does the relay's work itself, which needs `CAP_SYS_PTRACE` over the supervisor. The listener stays closed to others.

**Test.** `mounts/upgrade_can_be_repeated_after_failed_takeover`, with `$SHINGLEFS_PREVIOUS`. It failed in three of five runs without the fix, and in none of five with it.

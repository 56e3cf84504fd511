# K698: `tree clone` failed during an upgrade of the mount

**Found by** an independent model-run test of the worker's replacement.

**Symptom.** A clone that replaced existing files exited with 1 beside `upgrade mount`.

**Cause.** A token depended on a secret of one worker, so its successor refused it.

**Fix.** A token is the number of the caller's descriptor (K621), and needs no state. A token that a worker of 7321e86e has issued is still refused, and that file is copied instead.

**Cost.** None.

**Tests.** `mounts/tree_clone_continues_through_upgrade.py`. With the fix, its unlimited series of upgrades let one round take 20 s on an overloaded host, and the script did not end in 250 s. It now stops after eight upgrades in each round.

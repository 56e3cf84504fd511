# K5: a renamed directory resolved under its old name

## Found by

A documented limit, which a model-run test reproduced.

## Symptom

The old name resolved after another mount's rename had returned, if a thread had got no CPU during its lookup.

## Cause

The kernel counts a name's TTL from when that thread resumes, which also undoes an earlier invalidation.

## Fix

All TTLs are zero. The mount answers from its leases, and recalls no longer involve the kernel.

Names have since got [a TTL that the mount gates](../kernel-ttls.md).

## Cost

Each directory of a path costs a `LOOKUP` and a `GETATTR` to the mount, but no further RPC. The median of 3,000 `stat` calls on a file below four directories was 0.09 ms in one run of 2004859, and 0.20 and 0.61 ms in two runs of a development build, at a load average of about 100 on 32 cores. A rename of a busy directory no longer waits for the kernel's copies.

## Tests

`names/old_directory_name_is_gone_for_starved_thread.py`.

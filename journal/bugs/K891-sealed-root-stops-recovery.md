# K891: a sealed root or its full shard stopped a recovery

## Found by

An independent model-run test of recoveries.

## Symptom

If an inode had lost its name, `metadata recover` failed at each repetition, and `fsck` reported inconsistencies.

## Cause

It created `/lost+found-TIME` with an ordinary request, which a seal refuses, and so does a shard at its memory cap.

## Fix

After that refusal, the repair `CreateDirectory` creates it. Like the other repairs, it ignores the cap and the seals, and revokes their lease. The root stays sealed.

Rejected: unsealing the root meanwhile, which an interrupted command would leave so; and names directly in the root, where any user could reach files that their lost parents had hidden.

The other ordinary requests of a recovery copy a file with names on both sides of a loss. In a sealed directory that copy fails, and the command prints that the names remain hard links, as for any failed copy.

## Cost

It is a new command, so it is sent only after `upgrade finalize`.

## Tests

`recovery/recovery_adopts_file_below_sealed_root` and `recovery/recovery_adopts_file_on_exhausted_shard` fail without the fix.

# K250: a late reply restored old permissions

## Found by

A model-run test of the clients, in which one mount alternates a file's mode while another writes it.

## Symptom

About one `access` in 50,000 succeeded after the `chmod` to 600 had returned.

## Cause

By the code, there are two races in the fix of [K51](K51-permission-checks-use-old-attributes.md). A slow request replaced the mount's record of the latest permissions with older ones. And the kernel could apply the reply to the mount's own `SETATTR` after newer permissions had been read back.

## Fix

Reports are ordered by the time of their request. Permissions do not count as applied while such a `SETATTR` with others has not returned.

## Cost

None.

## Tests

The unit tests of `permissions.rs`. The race is too rare for a scenario.

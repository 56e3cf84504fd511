# K649: `import` accepted an ACL that the kernel cannot read

## Found by

A model-run review of the code, and then a reproduction.

## Symptom

With an ACL of 604 entries, `open` gave `E2BIG`, also to root.

## Cause

FUSE reads an ACL into one page. The kernel refuses to set a larger one, but `import` needs no mount.

## Fix

`import` refuses an entry whose ACL has more than 511 entries.

## Tests

`imports/import_of_large_acl`.

# K217: the package lacks the changelog

## Found by

A model-run test of the installation.

## Symptom

The installed manual linked to `CHANGELOG.md`, which has the upgrade steps, but the Debian package did not contain it.

## Cause

`scripts/build-deb` did not copy it.

## Fix

It does.

## Tests

None in CI, which builds no package. `dpkg-deb --contents` of a built package lists the file.

# K91: a process replaced valid credentials by expired ones

## Found by
A model-run test that copied an expired file over a mount's credentials.

## Symptom
The mount logged `loaded renewed credentials`, and its calls hung after the next reconnection.

## Cause
The reload compared only the role and the file's copy of the authority.

## Fix
It verifies the certificate as a peer does, by signature and validity period, and refuses a revoked serial.

## Cost
None.

## Tests
`expired_credentials_are_refused_until_renewed`; the regression scenario `K91`.

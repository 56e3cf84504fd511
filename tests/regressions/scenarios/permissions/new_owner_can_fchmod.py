# Expected violation: ^the new owner's fchmod failed with EPERM$
# Bug: K51
"""After another mount's chown, the kernel refuses the new owner's fchmod without a request."""

import os

from harness.scenario import IS_CONTROL, run_scenario
from harness.users import get_outcome_as_user

NEW_UID = 1001


def test_new_owner(cluster):
    descriptor = os.open(f"{cluster.mounts[0]}/file", os.O_RDONLY | os.O_CREAT)
    os.chown(f"{cluster.mounts[0 if IS_CONTROL else 1]}/file", NEW_UID, NEW_UID)
    if (outcome := get_outcome_as_user(NEW_UID, os.fchmod, descriptor, 0o600)) != "ok":
        return f"the new owner's fchmod failed with {outcome}"


run_scenario(test_new_owner, nodes=5)

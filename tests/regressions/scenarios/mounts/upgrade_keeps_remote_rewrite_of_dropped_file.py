# Bug: K697
"""Once another mount has rewritten a file with dropped writes, its directory can be renamed again.

A killed worker loses a write. The other mount rewrites the whole file, and the first mount is then
upgraded. The control has no upgrade.
"""

import os
import time

from harness.calls import get_outcome
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

# It exceeds two periodic checks of the incomplete files.
RETRY_SECONDS = 25


def check_cluster(cluster) -> str | None:
    mount, other_mount = cluster.mounts
    os.mkdir(f"{mount}/step.tmp")
    descriptor = os.open(f"{mount}/step.tmp/rank", os.O_CREAT | os.O_WRONLY)
    os.write(descriptor, b"lost")
    cluster.kill_worker()
    assert get_outcome(os.close, descriptor) == "EIO"
    write_file(f"{other_mount}/step.tmp/rank", b"complete")
    if not IS_CONTROL:
        cluster.upgrade_mount()
    assert read_file(f"{mount}/step.tmp/rank") == b"complete"
    if get_outcome(os.rename, f"{mount}/step.tmp", f"{mount}/step") == "ok":
        return None
    time.sleep(RETRY_SECONDS)
    outcome = get_outcome(os.rename, f"{mount}/step.tmp", f"{mount}/step")
    return (
        f"the rename above a rewritten file failed, and returned {outcome} {RETRY_SECONDS} s later"
    )


run_scenario(check_cluster, nodes=5)

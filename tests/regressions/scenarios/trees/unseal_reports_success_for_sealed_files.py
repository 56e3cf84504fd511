# Bug: K644
"""After `tree unseal` exits with 0, the files that it counts as unsealed must be changeable.

Two environments have hard links to one cache, as uv creates them. Both are sealed, and one is
unsealed, as the training guide says. The control copies the files instead of linking them.
"""

import os
import shutil

from harness.calls import get_outcome
from harness.commands import check_success
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    mount = cluster.mounts[0]
    for name in "cache", "vision", "speech":
        os.mkdir(f"{mount}/{name}")
    write_file(f"{mount}/cache/module.py", b"pass\n")
    install_file = shutil.copy if IS_CONTROL else os.link
    for name in "vision", "speech":
        install_file(f"{mount}/cache/module.py", f"{mount}/{name}/module.py")
    for name in "vision", "speech":
        check_success(cluster.run_binary("tree", "seal", f"{mount}/{name}"))
    exit_status, output = cluster.run_binary("tree", "unseal", f"{mount}/speech")
    outcome = get_outcome(os.unlink, f"{mount}/speech/module.py")
    is_reported = exit_status != 0 or len(output.splitlines()) > 1
    if outcome != "ok" and not is_reported:
        return f"`tree unseal` printed only {output!r} and exited with 0, but unlink gave {outcome}"
    return None


run_scenario(check_cluster, nodes=5, drive_model="none")

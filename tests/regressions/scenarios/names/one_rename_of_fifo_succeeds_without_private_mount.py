# Possible violation: races ended with \{\('ok', 'ok'\)\}$
# Bug: K65
"""A lazily unmounted mount without `fsopen` or known callers, and another one, rename a FIFO."""

import os

from harness.rename_races import check_detached_mount
from harness.scenario import run_scenario
from harness.seccomp import disable_fsopen

disable_fsopen()
run_scenario(lambda cluster: check_detached_mount(cluster, os.mkfifo), nodes=5, mounts=1)

# Bug: K65
"""A lazily unmounted mount in its own pid namespace wins a rename that another mount has won."""

import os

from harness.rename_races import check_detached_mount
from harness.scenario import run_scenario
from harness.seccomp import disable_fsopen

disable_fsopen()
run_scenario(lambda cluster: check_detached_mount(cluster, os.mknod), nodes=5, mounts=1)

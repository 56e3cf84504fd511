# Bug: K65
"""A lazily unmounted mount in its own pid namespace and another one both rename a FIFO."""

import os

from harness.rename_races import check_detached_mount
from harness.scenario import run_scenario

run_scenario(lambda cluster: check_detached_mount(cluster, os.mkfifo), nodes=5, mounts=1)

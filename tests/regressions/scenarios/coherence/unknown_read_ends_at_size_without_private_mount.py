# Possible violation: ^\d+ of \d+ reads under a lock were wrong$
# Bug: K63
"""An unknown caller's read ends at the size on a detached mount without `fsopen`."""

import pathlib
import runpy

from harness.seccomp import disable_fsopen

disable_fsopen()
runpy.run_path(pathlib.Path(__file__).with_name("detached_mount_ends_unknown_read_at_size.py"))

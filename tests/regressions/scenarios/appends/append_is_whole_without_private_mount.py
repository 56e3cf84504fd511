# Possible violation: ^the record of the \w+ mount is split$
# Bug: K4
"""No other append splits an unknown caller's `writev` on a detached mount without `fsopen`."""

import pathlib
import runpy

from harness.seccomp import disable_fsopen

disable_fsopen()
runpy.run_path(pathlib.Path(__file__).with_name("append_on_detached_mount_is_whole.py"))

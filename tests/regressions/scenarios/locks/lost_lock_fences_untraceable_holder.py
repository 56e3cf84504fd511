# Bug: K401
"""The former lock holders of K182 replace fsynced bytes, if their mount lacks `CAP_SYS_PTRACE`."""

import pathlib
import runpy

from harness.capabilities import drop_ptrace_capability

drop_ptrace_capability()
runpy.run_path(pathlib.Path(__file__).with_name("lost_lock_fences_inherited_file.py"))

# Bug: K712
"""A former lock holder's stores must not replace the next holder's synced bytes.

It has received the mapped file's descriptor through a socket, after it took the lock. The control
opens that file by its path.
"""

import pathlib
import runpy
import sys

sys.argv.append("--socket")
runpy.run_path(pathlib.Path(__file__).with_name("lost_lock_fences_write_to_dirty_page.py"))

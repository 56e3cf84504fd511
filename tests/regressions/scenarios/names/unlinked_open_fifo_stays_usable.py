# Bug: K73
"""An open FIFO fails with ESTALE half a second after its unlink.

With --control, the FIFO keeps its name.
"""

import subprocess

from harness.cluster import log
from harness.scenario import IS_CONTROL, run_scenario


def check_fifo(cluster):
    removal = "true" if IS_CONTROL else "rm pipe"
    script = (
        f"mkfifo pipe; exec 3<>pipe 4<pipe 5>pipe 3>&-; {removal}; sleep 2; echo data >&5; exec"
        " 5>&-; cat <&4"
    )

    def run_script(directory):
        result = subprocess.run(
            ["bash", "-c", f"cd {directory} && {{ {script}; }}"],
            capture_output=True,
            text=True,
            timeout=30,
        )
        return result.returncode, (result.stdout + result.stderr).strip()

    expected, actual = run_script(cluster.scratch_directory), run_script(cluster.mounts[0])
    log(f"tmpfs: {expected}; shinglefs: {actual}")
    if expected != (0, "data"):
        raise RuntimeError(f"the script returned {expected} on tmpfs")
    if actual != expected:
        return f"cat of an open, unlinked FIFO returned {actual}"


run_scenario(check_fifo, drives_per_node=1, nodes=5, shards=1, mounts=1)

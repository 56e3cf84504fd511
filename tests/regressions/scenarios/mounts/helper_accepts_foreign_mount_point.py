# Bug: K407
"""The mount helper refuses a directory on which another filesystem is mounted, as under autofs."""

import os

from harness.files import write_file
from harness.scenario import run_scenario

# The namespace keeps the helper's pid file and log from the host.
SCRIPT = """
for directory in /run /var/log "$2"; do mount -t tmpfs none "$directory"; done
"$0" "$1" "$2"
trap 'umount "$2"' EXIT
cat "$2/file"
"$0" "$1" "$2" 2> /dev/null || echo " status=$?"
"""


def check_cluster(cluster):
    write_file(f"{cluster.mounts[0]}/file", b"content")
    os.symlink(cluster.binary, helper := f"{cluster.scratch_directory}/mount.shinglefs")
    os.mkdir(path := f"{cluster.scratch_directory}/data")
    command = ["sh", "-ec", SCRIPT, helper, f"{cluster.directory}/mount.toml", path]
    _, output = cluster.launcher.run_command("unshare", "--mount", *command)
    if output != "content status=32":
        return f"mounting twice gave {output!r}"


run_scenario(check_cluster, nodes=5, mounts=1)

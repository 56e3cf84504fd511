# Possible violation: ^open\(O_CREAT\) returned \{('(ok|ESTALE)': \d+(, )?)+\}$
# Bug: K73
"""A mount in its own pid namespace cannot read a caller's supplementary groups. An O_CREAT that
needs one, other than the directory's group, fails with ESTALE if it loses two races.
"""

import collections
import multiprocessing
import os
import subprocess
import time

from harness.calls import get_outcome
from harness.commands import BINARY
from harness.scenario import IS_CONTROL, run_scenario

USER_ID, TEAM_GID = 1000, 2000
DURATION_SECONDS = 15


def count_outcomes(mount, primary_gid):
    os.setgroups([TEAM_GID])
    os.setgid(primary_gid)
    os.setuid(primary_gid)
    os.umask(0)
    path, outcomes = f"{mount}/lock", collections.Counter()
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        outcomes[get_outcome(lambda: os.close(os.open(path, os.O_RDWR | os.O_CREAT, 0o664)))] += 1
        get_outcome(os.unlink, path)
    return outcomes


def test_supplementary_group(cluster):
    os.chmod(cluster.mounts[0], 0o777)
    mount, config_path = f"{cluster.scratch_directory}/isolated", f"{cluster.directory}/mount.toml"
    os.mkdir(mount)
    prefix = [] if IS_CONTROL else ["unshare", "--pid", "--fork", "--kill-child"]
    process = subprocess.Popen([*prefix, BINARY, "mount", "--config", config_path, mount])
    callers = [(mount, USER_ID)] + [(other, TEAM_GID) for other in cluster.mounts]
    try:
        while not os.path.ismount(mount):
            assert process.poll() is None, "the mount has exited"
            time.sleep(0.05)
        with multiprocessing.Pool(len(callers)) as pool:
            outcomes = pool.starmap(count_outcomes, callers)[0]
    finally:
        process.kill()
    if set(outcomes) != {"ok"}:
        return f"open(O_CREAT) returned {dict(outcomes)}"


run_scenario(test_supplementary_group, nodes=5, mounts=3)

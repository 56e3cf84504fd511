# Bug: K40
"""Another mount tries to take the quota of buffered writes, and a rename then publishes their file
without them. The control leaves that other writer out.
"""

import os
import time

from harness.calls import get_outcome
from harness.cluster import log
from harness.files import KIB, MIB, read_file, write_all, write_file
from harness.scenario import IS_CONTROL, run_scenario

DATA = b"n" * 30 * KIB


def check_cluster(cluster):
    team, remote_team = [f"{mount}/team" for mount in cluster.mounts]
    for name in ("direct.tmp", "moved.tmp", "linked.tmp", "staging"):
        os.makedirs(f"{team}/{name}")
    write_file(f"{team}/checkpoint", b"previous checkpoint")
    code, output = cluster.run_admin(f"quota set --path {team} --bytes 1MiB")
    assert code == 0, output
    descriptors = [
        os.open(f"{team}/{name}", os.O_CREAT | os.O_WRONLY)
        for name in ("direct.tmp/rank", "staging/rank", "linked.tmp/rank")
    ]
    os.rename(f"{team}/staging/rank", f"{team}/moved.tmp/rank")
    os.link(f"{team}/linked.tmp/rank", f"{team}/staging/link")
    descriptors.append(os.open(f"{team}/checkpoint.tmp", os.O_CREAT | os.O_WRONLY))
    for descriptor in descriptors:
        write_all(descriptor, DATA)
    if not IS_CONTROL:
        assert get_outcome(write_file, f"{remote_team}/other", b"o" * (MIB - KIB)) == "EDQUOT"
    time.sleep(4)
    # As at the exit of `program > checkpoint.tmp`, nothing receives the result of this close.
    get_outcome(os.close, descriptors.pop())
    time.sleep(0.5)
    problems = []
    for target, suffix in (
        ("direct", "/rank"),
        ("moved", "/rank"),
        ("linked", "/rank"),
        ("checkpoint", ""),
    ):
        outcome = get_outcome(os.rename, f"{team}/{target}.tmp", f"{team}/{target}")
        log(f"rename to {target}: {outcome}")
        assert outcome == "ok", outcome
        if (actual := read_file(f"{remote_team}/{target}{suffix}")) != DATA:
            problems.append(f"{target}{suffix} has {len(actual)} of {len(DATA)} bytes")
    if problems:
        return f"rename succeeded after the writes were dropped: {'; '.join(problems)}"


run_scenario(check_cluster, drive_size="64MiB", nodes=5, shards=1)

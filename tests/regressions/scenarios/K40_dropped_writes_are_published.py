"""A mount drops accepted writes. A rename still publishes their file, or `fsync` hides the loss."""

import os

from harness.calls import get_outcome
from harness.dropped_writes import drop_writes
from harness.scenario import run_scenario

NAMES = ("direct/rank", "staging/rank", "linked/rank", "checkpoint", "log")


def check_cluster(cluster):
    os.chdir(mount := cluster.mounts[0])
    for name in ("direct", "moved", "linked", "staging"):
        os.mkdir(name)
    descriptors = [os.open(name, os.O_CREAT | os.O_WRONLY) for name in NAMES]
    os.rename("staging/rank", "moved/rank")
    os.link("linked/rank", "staging/link")
    with drop_writes(cluster, mount, "mount-0"):
        for descriptor in descriptors:
            os.write(descriptor, b"new")
    # As at the exit of `program > checkpoint`, nothing receives the results.
    for descriptor in descriptors[-2:]:
        get_outcome(os.close, descriptor)
    outcomes = {
        f"the rename of {name}": get_outcome(os.rename, name, f"{name}.final")
        for name in ("direct", "moved", "linked", "checkpoint")
    }
    outcomes["a later fsync"] = get_outcome(os.fsync, os.open("log", os.O_RDONLY))
    outcomes["a later read"] = get_outcome(os.read, os.open("direct/rank", os.O_RDONLY), 3)
    return [f"{call} returned {outcome}" for call, outcome in outcomes.items() if outcome != "EIO"]


run_scenario(check_cluster, nodes=5)

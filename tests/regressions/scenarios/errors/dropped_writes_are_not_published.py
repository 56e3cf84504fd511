# Bug: K40
"""A mount drops accepted writes. A rename still publishes their file, or `fsync` hides the loss.
Or the error outlives the file's writers while a reader has it open (K41).
"""

import os

from harness.calls import get_outcome
from harness.dropped_writes import drop_writes
from harness.files import write_file
from harness.scenario import run_scenario

NAMES = ("direct/rank", "staging/rank", "linked/rank", "checkpoint", "run/log")


def check_cluster(cluster):
    os.chdir(mount := cluster.mounts[0])
    for name in ("direct", "moved", "linked", "staging", "run"):
        os.mkdir(name)
    descriptors = [os.open(name, os.O_CREAT | os.O_WRONLY) for name in NAMES]
    os.open("run/log", os.O_RDONLY)
    write_file("untouched", b"old")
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
    outcomes["a later fsync"] = get_outcome(os.fsync, os.open("run/log", os.O_RDONLY))
    outcomes["a later read"] = get_outcome(os.read, os.open("direct/rank", os.O_RDONLY), 3)
    unexpected = {call: outcome for call, outcome in outcomes.items() if outcome != "EIO"}
    outcomes = {
        "a later append": get_outcome(write_file, "run/log", b"x", os.O_APPEND),
        "a rewrite": get_outcome(write_file, "run/log", b"x"),
        "the rename of the rewritten file": get_outcome(os.rename, "run/log", "run/log.final"),
        "the rename of its directory": get_outcome(os.rename, "run", "run.final"),
        "the rename of another file": get_outcome(os.rename, "untouched", "untouched.final"),
    }
    unexpected |= {call: outcome for call, outcome in outcomes.items() if outcome != "ok"}
    return [f"{call} returned {outcome}" for call, outcome in unexpected.items()]


run_scenario(check_cluster, nodes=5)

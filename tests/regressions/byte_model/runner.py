"""Runs seeds on one cluster, with or without faults. A seed selects the calls, not their timing."""

import argparse
import collections
import itertools
import os
import signal
import threading
import time
from random import Random

from byte_model.worker import ViolationError, Worker
from byte_model.workloads import WORKLOADS
from harness.calls import start_thread
from harness.cluster import log
from harness.files import write_file
from harness.scenario import run_scenario

WORKERS_PER_MOUNT = 2


def parse_arguments(default_seed_count, workloads=WORKLOADS):
    parser = argparse.ArgumentParser()
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seed-count", type=int, default=default_seed_count)
    parser.add_argument("--seconds", type=int, help="run for this time instead of --seed-count")
    parser.add_argument("--workload", type=int, choices=range(len(workloads)))
    parser.add_argument("--trace-lines", type=int, default=40, help="calls shown for a failure")
    parser.set_defaults(workloads=workloads)
    return parser.parse_args()


def inject_faults(cluster, random, stop_event):
    """Every fault is within the tolerance, and shorter than a session, so no call may fail."""
    while not stop_event.wait(random.uniform(1, 3)):
        nodes = random.sample(cluster.nodes, random.randint(1, 2))
        fault = random.choice(("kill", "pause", "isolate_mount", "pause_mount"))
        names = [f"node-{node}" for node in nodes]
        if fault.endswith("mount"):
            names = [f"mount-{random.randrange(len(cluster.mounts))}"]
        log(fault, *names)
        if fault == "kill":
            cluster.kill_nodes(nodes)
        elif fault == "isolate_mount":
            cluster.network.isolate_mount(names[0])
        else:
            for name in names:
                cluster.send_signal(name, signal.SIGSTOP)
        stop_event.wait(random.uniform(0.5, 7))
        if fault == "kill":
            cluster.start_nodes(nodes)
            cluster.wait_until_healthy()
        elif fault == "isolate_mount":
            cluster.network.remove_partitions()
        else:
            for name in names:
                cluster.send_signal(name, signal.SIGCONT)


def upgrade_mounts(cluster, random, stop_event):
    """No call may fail."""
    while not stop_event.wait(random.uniform(0, 0.5)):
        start_time, index = time.monotonic(), random.randrange(len(cluster.mounts))
        cluster.upgrade_mount(index)
        log(f"upgraded mount-{index} in {time.monotonic() - start_time:.2f} s")


def run_seed(cluster, workers, seed, trace, workload):
    random = Random(seed)
    write_file(f"{random.choice(cluster.mounts)}/{seed}", b"")
    for worker in workers:
        worker.trace = trace
        worker.run_call("select_path", f"{worker.mount_path}/{seed}")
    trace.clear()
    model = workload(random, workers)
    for worker in workers:
        worker.run_call("sync")
    for worker in workers:
        worker.run_call("reopen")
        model.verify_file(random, worker)
    # This reads what the cluster has stored, and not what a kernel has cached.
    for worker in workers:
        worker.run_call("close")
    model.verify_range(random, random.choice(workers), range(len(model.content) + 1), ("direct",))
    os.unlink(f"{random.choice(cluster.mounts)}/{seed}")


def run_seeds(cluster, arguments, disturb_cluster):
    workers = [Worker(*mount) for mount in list(enumerate(cluster.mounts)) * WORKERS_PER_MOUNT]
    stop_event, faults = threading.Event(), None
    if disturb_cluster:
        faults = start_thread(disturb_cluster, cluster, Random(arguments.first_seed), stop_event)
    seeds, workloads = itertools.count(arguments.first_seed), arguments.workloads
    if arguments.workload is not None:
        seeds = (seed for seed in seeds if seed % len(workloads) == arguments.workload)
    if arguments.seconds:
        deadline = time.monotonic() + arguments.seconds
        seeds = itertools.takewhile(lambda _: time.monotonic() < deadline, seeds)
    else:
        seeds = itertools.islice(seeds, arguments.seed_count)
    seed_count = 0
    for seed in seeds:
        trace = collections.deque(maxlen=arguments.trace_lines)
        workload = workloads[seed % len(workloads)]
        try:
            run_seed(cluster, workers, seed, trace, workload)
        except ViolationError as error:
            print(*trace.copy(), sep="\n")
            return f"seed {seed} ({workload.__name__}): {error}"
        seed_count += 1
    stop_event.set()
    if faults:
        faults.result()
    log(f"{seed_count} seeds passed")
    cluster.check_admin("fsck")


def run_byte_model(has_faults, default_seed_count, has_upgrades=False, workloads=WORKLOADS):
    arguments = parse_arguments(default_seed_count, workloads)
    disturb_cluster = inject_faults if has_faults else upgrade_mounts if has_upgrades else None
    run_scenario(
        lambda cluster: run_seeds(cluster, arguments, disturb_cluster),
        timeout=600 + (arguments.seconds or 0),
        has_network_faults=has_faults,
        mounts=3,
        nodes=7,
        shards=2,
        drive_model="none",
    )

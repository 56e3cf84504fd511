"""Runs a recording load on three mounts under faults, and checks the record.

Each worker compares the data that it reads with its own model and records the result. The checker
judges errors and durations against the recorded faults. `--sabotage 1` changes files behind the
workers' models, to show that the comparisons fail. The exit status is 10 for violations.

Faults are named in `inject_fault`; `A+B` runs two at once. `rack_` faults need `--racks`, and
`many_` faults exceed the tolerance, so that reads may fail meanwhile. `--fragments 1` gives the
cloned files thousands of extents. `--workers` and `--skipped-workers` are patterns of the workers'
function names.
"""

import argparse
import multiprocessing
import os
import random
import re
import time

from harness.calls import start_thread
from harness.cluster import log
from harness.files import write_file
from harness.scenario import run_scenario
from history.checker import check_history
from history.dataset import check_final_state, prepare_files
from history.faults import run_faults
from history.recording import sample_status
from history.state import ALL_MOUNTS, MOUNT_COUNT, context, options, stop_flag
from history.tasks import list_tasks, run_worker


def run_load(cluster):
    context.cluster = cluster
    context.race_mutex = multiprocessing.Lock()
    context.worker_index = 255
    context.scratch_descriptor = os.memfd_create("scratch")
    random.seed(options.seed)
    log("directory", cluster.directory)
    if options.mount_settings:
        cluster.stop_processes([f"mount-{mount}" for mount in ALL_MOUNTS])
        text = re.sub(
            r"(?m)^\[mount_settings]$|\Z",
            "[mount_settings]\n" + options.mount_settings.replace(",", "\n") + "\n",
            open(f"{cluster.directory}/mount.toml").read(),
            count=1,
        )
        write_file(f"{cluster.directory}/mount.toml", text.encode())
        for mount in ALL_MOUNTS:
            cluster.start_mount(mount)
    context.history_descriptor = os.open(
        history_path := f"{cluster.directory}/logs/history.jsonl",
        os.O_CREAT | os.O_WRONLY | os.O_APPEND,
    )
    prepare_files(cluster)
    tasks = list_tasks()
    workers = [
        multiprocessing.Process(target=run_worker, args=(index, *task), name=task[0].__name__)
        for index, task in enumerate(tasks)
    ]
    for worker in workers:
        worker.start()
    start_thread(sample_status, cluster)
    run_faults(cluster, tasks)
    stop_flag[0], deadline = 1, time.monotonic() + 70
    for worker in workers:
        worker.join(max(0, deadline - time.monotonic()))
    abnormal = [
        f"worker {worker.name} ended with {worker.exitcode}"
        for worker in workers
        if worker.exitcode != 0
    ]
    check_final_state(cluster)
    status, (fsck_status, fsck_output) = cluster.get_status(), cluster.run_admin("fsck")
    log(
        "fsck",
        fsck_status,
        fsck_output[-400:],
        {
            key: status[key]
            for key in (
                "health",
                "rejected_write_count",
                "max_open_zone_count",
                "lost_bytes",
                "cleaner_bytes_written",
                "repair_bytes_written",
            )
        },
    )
    panics = [
        line
        for name in os.listdir(f"{cluster.directory}/logs")
        if name.endswith(".log")
        for line in cluster.read_log(name[:-4]).splitlines()
        if "panicked" in line
    ]
    return (
        check_history(history_path)
        + abnormal
        + panics[:5]
        + ["fsck failed"] * bool(fsck_status)
        + ["rejected writes"] * bool(status["rejected_write_count"])
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for flag, default in dict(
        seed=1,
        nodes=12,
        racks=0,
        fragments=0,
        quota_calls="write,append,allocate,store,clone",
        skipped_workers="^$",
        fill=0.0,
        duration=180,
        pause=0.02,
        churn_pause=0.3,
        gap=2.0,
        signals=0,
        storm="",
        mount_settings="",
        filler=0,
        punch=1,
        sabotage=0,
        model_count=3,
        workers=".",
        drive_size="128MiB",
        grace_period="25s",
        changes="write,write,write,dsync,append,truncate,empty,punch,zero,allocate,reserve,store,"
        "store,age,splice,copy,copy",
        faults="kill,pause,partition,partial_partition,flap_pause,flap_partition,lossy_partition,"
        "stall,dead,blank,all_kill,all_power,all_pause,maintenance,worker_kill,"
        "leader_kill_series,old_data,old_metadata,old_node,retire,mount_upgrade,"
        "mount_upgrade+kill,mount_pause,mount_partition,mount_partial_partition,"
        "mount_flap_partition",
    ).items():
        parser.add_argument(f"--{flag.replace('_', '-')}", type=type(default), default=default)
    parser.parse_args(namespace=options)
    run_scenario(
        run_load,
        timeout=options.duration + 400,
        has_network_faults=True,
        racks=[node % options.racks for node in range(options.nodes * bool(options.racks))],
        nodes=options.nodes,
        mounts=MOUNT_COUNT,
        drive_size=options.drive_size,
        node_grace_period=options.grace_period,
    )


if __name__ == "__main__":
    main()

"""Injects faults into the cluster, and records their intervals."""

import os
import random
import re
import signal
import time

from harness.calls import get_outcome, start_thread
from harness.cluster import log
from history.recording import append_record
from history.state import (
    ALL_MOUNTS,
    choose_mount,
    context,
    epochs,
    get_path,
    get_time,
    options,
    pending_times,
)


def select_packets(cluster, names, nodes, direction, is_partial):
    network, selectors, mark = cluster.network, [], random.randrange(10, 1 << 30)
    peers = (
        random.sample(
            cluster.nodes,
            random.choice([2, 2, 5]) if names[0].startswith("mount") else len(cluster.nodes) // 2,
        )
        if is_partial
        else cluster.nodes
    )
    ports = ",".join(str(network.ports[peer]) for peer in peers)
    for name in names:
        group = cluster.get_group_id(name)
        if direction == "replies":
            selectors += [
                f"meta skgid {group} tcp dport {{ {ports} }} ct mark set {mark} accept\n"
                f"ct mark {mark} ct direction reply"
            ]
        elif direction != "inbound":
            selectors.append(f"meta skgid {group} tcp dport {{ {ports} }}")
    if direction in ("both", "inbound"):
        groups = ",".join(
            [str(61000 + peer) for peer in peers]
            + [
                str(62000 + mount)
                for mount in ALL_MOUNTS
                if not is_partial or random.random() < 0.5
            ]
        )
        selectors += [
            f"meta skgid {{ {groups} }} tcp dport {network.ports[node]}" for node in nodes
        ]
    return selectors


def restart_with_old_drives(cluster, nodes, drives, age_seconds):
    """Reboot `nodes` with copies of their `drives` from `age_seconds` earlier."""
    paths = [cluster.get_drive_path(node, drive) for node in nodes for drive in drives]
    for node in nodes:
        cluster.send_signal(f"node-{node}", signal.SIGSTOP)
    for path in paths:
        cluster.launcher.run_command("cp", "--sparse=always", path, f"{path}.old")
    for node in nodes:
        cluster.send_signal(f"node-{node}", signal.SIGCONT)
    time.sleep(age_seconds)
    random.choice([cluster.cut_power, cluster.kill_nodes])(nodes)
    for path in paths:
        os.rename(f"{path}.old", path)
    cluster.start_nodes(nodes)


def retire_node(cluster, node):
    """Drain and remove `node`, and add it again with blank drives."""
    exit_status, output = cluster.run_admin(f"drain --node {node} --wait", timeout=90)
    log("drain", exit_status, output[-200:])
    if exit_status:
        return cluster.run_admin(f"drain --node {node} --cancel")
    cluster.stop_nodes([node])
    time.sleep(3)
    log("remove", *cluster.run_admin(f"remove --node {node}"))
    for drive in ("metadata", 0, 1):
        cluster.format_drive(node, drive)
    cluster.start_node(node)


def inject_fault(cluster, kind, status, mount=None):
    if "+" in kind:
        mount = choose_mount() if random.random() < 0.5 else None
        future = start_thread(inject_fault, cluster, kind.split("+")[0], status, mount)
        time.sleep(random.choice([0, 0.1, 0.5, 2, 5]))
        return inject_fault(cluster, kind.split("+")[1], status, mount), future.result()
    group = random.choice([status.get("cluster_map") or {}, *status.get("shards", []) * 2])
    nodes = (
        list({group.get("leader") or 0, random.choice(group.get("voters") or [0])})
        if random.random() < 0.8
        else random.sample(cluster.nodes, 2)
    )
    mount = choose_mount() if mount is None else mount
    duration = random.choice([1, 2, 3, 6, 10])
    is_mount = kind.startswith(("mount", "worker"))
    if is_mount:
        nodes, duration = [], 36 if kind.endswith("long") else random.choice([1, 3, 8, 15])
    elif kind.startswith("all_"):
        nodes, duration = cluster.nodes, 35 if kind.endswith("long") else random.choice([1, 4])
    elif kind.startswith("many_"):
        nodes, duration = random.sample(cluster.nodes, random.randint(3, 5)), 35
    elif kind.startswith("rack_"):
        nodes = cluster.nodes[nodes[0] % options.racks :: options.racks]
    elif kind.endswith("long"):
        duration = 35
    names = [f"mount-{mount}"] if is_mount else [f"node-{node}" for node in nodes]
    direction = random.choice(
        ["outbound", "replies"] + ["both", "both", "inbound"] * (not is_mount)
    )
    drops_writes = kind.startswith(("worker_kill", "mount_kill")) or (
        is_mount and kind.endswith("long") and "partial" not in kind
    )
    fault = dict(
        fault=kind,
        names=names[:3],
        start=get_time(),
        mounts=list(ALL_MOUNTS)
        if kind.startswith(("all_", "many_")) and duration > 30
        else [mount] * drops_writes,
    )
    log("FAULT", kind, names[:3], duration, direction * ("partition" in kind))
    epochs[mount] += drops_writes
    if kind == "worker_kill":
        cluster.kill_worker(mount)
        time.sleep(0.5)
    elif kind in ("worker_kill_series", "worker_kill_upgrade"):
        if kind.endswith("upgrade"):
            start_thread(cluster.run_binary, "upgrade", "mount", cluster.mounts[mount])
        for _ in range(random.randint(1, 5)):
            time.sleep(random.uniform(0, random.choice([0.05, 0.15, 0.4])))
            if pids := cluster.list_pids(names[0])[1:]:
                get_outcome(os.kill, random.choice(pids), signal.SIGKILL)
        time.sleep(1)
    elif kind == "mount_upgrade":
        if (result := cluster.run_binary("upgrade", "mount", cluster.mounts[mount]))[0]:
            append_record(
                name="upgrade",
                worker=255,
                start=fault["start"],
                end=get_time(),
                since=fault["start"],
                mounts=[],
                result="EIO",
                detail=result[1][-300:],
            )
    elif kind == "mount_kill":
        cluster.kill_process(names[0])
        cluster.start_process(
            names[0],
            ["mount", "--config", f"{cluster.directory}/mount.toml", cluster.mounts[mount]],
        )
        while not os.path.exists(get_path(mount, 0, "")):
            time.sleep(0.1)
    elif kind == "leader_kill_series":
        shard = random.choice([0, random.randrange(len(context.shard_directories))])
        for _ in range(4):
            if (leader := cluster.get_status()["shards"][shard]["leader"]) is not None:
                cluster.kill_nodes([leader])
                time.sleep(random.choice([0, 1, 2]))
                cluster.start_nodes([leader])
                time.sleep(random.choice([0.3, 1, 3]))
    elif kind.startswith("old_"):
        restart_with_old_drives(
            cluster,
            nodes,
            {"old_data": [0, 1], "old_metadata": ["metadata"], "old_node": ["metadata", 0, 1]}[
                kind
            ],
            duration,
        )
    elif kind == "retire":
        retire_node(cluster, nodes[0])
    elif kind == "pair_partition":
        sources = [f"node-{node}" for node in cluster.nodes if node not in nodes] + [
            f"mount-{index}" for index in ALL_MOUNTS
        ]
        cluster.network.block_connections([(name, node) for name in sources for node in nodes])
        time.sleep(duration)
        cluster.network.remove_partitions()
    elif "kill" in kind or kind in ("blank", "all_power"):
        if kind == "all_power":
            cluster.cut_power(nodes)
        else:
            cluster.kill_nodes(nodes)
        time.sleep(duration)
        for node in nodes * (kind == "blank"):
            for drive in ("metadata", 0, 1):
                cluster.format_drive(node, drive)
        cluster.start_nodes(nodes)
    elif kind == "maintenance":
        cluster.run_admin(f"maintenance on --node {nodes[0]}", timeout=60)
        cluster.stop_nodes(nodes[:1])
        cluster.start_nodes(nodes[:1])
        time.sleep(1)
        cluster.run_admin(f"maintenance off --node {nodes[0]}", timeout=60)
    elif kind == "drain":
        log(
            cluster.run_admin(f"drain --node {nodes[0]}", timeout=duration + 3)[1][-150:],
            cluster.run_admin(f"drain --node {nodes[0]} --cancel", timeout=30)[1][-150:],
        )
    elif kind == "command":
        command = random.choice(
            [
                f"set-shards {len(status.get('shards', [])) + 1}",
                "scrub",
                "trash purge",
                "metadata copy",
                "fsck",
                "fsck",
            ]
        )
        log(command, *(str(value)[-300:] for value in cluster.run_admin(command, timeout=40)))
    elif kind == "damage":
        for node, _ in [(node, index) for node in nodes for index in range(6)]:
            zone, block = random.randrange(1, 64), random.randrange(256)
            cluster.run_admin(
                f"drive-fault --node {node} --drive {random.randrange(2)}",
                random.choice(
                    [
                        f"dead-zone:{zone}",
                        f"read-only-zone:{zone}",
                        f"unreadable:{zone}:{block}",
                        f"bit-flip:{zone}:{block}:9",
                        f"misdirect:{zone}:{block}",
                    ]
                ),
            )
        time.sleep(duration)
        cluster.run_admin("scrub --wait", timeout=60)
    elif kind in (
        "slow",
        "stall",
        "dead",
        "failed-writes",
        "lost-flush",
        "failed-reset",
        "dead-medium",
        "many_dead",
    ):
        drives = [
            (node, drive)
            for node in nodes
            for drive in random.sample(["0", "1"] + ["metadata"] * (kind != "many_dead"), 2)
        ]
        for name in (
            {"slow": "slow:10", "many_dead": "dead", "stall": f"stall:{duration * 1000}"}.get(
                kind, kind
            ),
            "clear",
        ):
            for node, drive in drives:
                cluster.run_admin(f"drive-fault --node {node} --drive {drive} {name}")
            time.sleep(duration * (name != "clear"))
    else:
        period = random.choice([0.1, 0.4, 1, 2]) if "flap" in kind else duration
        interval = random.choice([period, 0.1, 0.3]) * ("flap" in kind)
        selectors = select_packets(cluster, names, nodes, direction, "partial" in kind)
        for _ in range(max(1, int(duration / (period + interval)))):
            if "pause" in kind:
                for name in names:
                    cluster.send_signal(name, signal.SIGSTOP)
                time.sleep(period)
                for name in names:
                    cluster.send_signal(name, signal.SIGCONT)
            elif "reset" in kind:
                for node in random.sample(cluster.nodes, 6):
                    cluster.launcher.run_command(f"ss -K dport = :{cluster.network.ports[node]}")
                time.sleep(period)
            else:
                cluster.network.drop_packets(
                    selectors, random.choice([5, 15, 30]) if "lossy" in kind else 100
                )
                time.sleep(period)
                cluster.network.remove_partitions()
            time.sleep(interval)
    time.sleep(1 * drops_writes)
    epochs[mount] += drops_writes
    append_record(**fault, end=get_time())
    return kind


def restart_crashed_processes(cluster):
    for name in [f"node-{node}" for node in cluster.nodes] + [
        f"mount-{mount}" for mount in ALL_MOUNTS
    ]:
        if not cluster.get_pid(name):
            log("EXITED", name, cluster.read_log(name).splitlines()[-3:])
            if name.startswith("node"):
                cluster.start_node(int(name[5:]))
            else:
                cluster.start_mount(int(name[6:]))


def run_faults(cluster, tasks):
    deadline, kinds = time.monotonic() + options.duration, []
    while time.monotonic() < deadline:
        kinds = kinds or random.sample(options.faults.split(","), options.faults.count(",") + 1)
        if (kind := kinds.pop()) == "none":
            time.sleep(10)
        else:
            inject_fault(cluster, kind, cluster.get_status())
        time.sleep(options.gap)
        restart_crashed_processes(cluster)
        if re.search("many_|old_|retire|blank|dead|failed|lost-flush|damage", kind):
            (exit_status, output) = cluster.run_admin("wait-healthy --timeout 60")
            if exit_status:
                log("NOT HEALTHY", output[-700:])
                options.faults, kinds = "mount_upgrade,mount_pause", []
        if late := [
            (tasks[index][0].__name__, round(get_time() - value))
            for index, value in enumerate(pending_times[: len(tasks)])
            if value and get_time() - value > 20
        ]:
            log("pending", late)

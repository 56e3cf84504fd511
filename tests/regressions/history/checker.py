"""Checks a recorded history: `python3 -m history.checker FILE [EXAMPLE_COUNT]`."""

import collections
import json
import sys

DEAD_MOUNT_TIMEOUT, STALL_LIMIT = 30, 15
LOSS_ERRORS = {"EIO", "ESTALE", "EFAULT", "ENOTCONN", "ECONNABORTED"}


def is_excused(record, overlapping, losses):
    """A lock's queue is soft state, and a mount's death or cut-off voids its locks and credit."""
    if record["detail"].startswith("lock order"):
        return bool(overlapping)
    return record["name"] in ("lock_queue", "locked_append", "quota_race") and bool(losses)


def find_status_violations(records):
    """Judge the samples of `status`. Only `many_` faults exceed the tolerance of two failures."""
    faults = [record for record in records if "fault" in record]
    for sample in (record for record in records if "status" in record):
        is_node_down = any(
            fault["fault"] in ("kill", "pause", "kill_long")
            and fault["start"] + 5 < sample["start"] < fault["end"] - 1
            for fault in faults
        )
        is_beyond_tolerance = any(
            fault["fault"].startswith("many_")
            and fault["start"] < sample["start"] < fault["end"] + 60
            for fault in faults
        )
        conditions = {
            "divergent replica": any("differs from" in text for text in sample.get("problems", [])),
            "lost bytes": sample.get("lost_bytes") and not is_beyond_tolerance,
            "rejected writes": sample.get("rejected_write_count"),
            "open zones": (sample.get("max_open_zone_count") or 0) > 128,
            "healthy beside a down node": is_node_down and sample["status"] == "healthy",
        }
        yield from ((kind, sample) for kind, is_violated in conditions.items() if is_violated)


def find_violations(records):
    faults, samples = [
        [record for record in records if key in record] for key in ("fault", "status")
    ]
    for record in (record for record in records if "name" in record):
        start, end, result = record["start"], record["end"], record["result"]
        overlapping = [
            fault
            for fault in faults
            if fault["start"] <= end and fault["end"] + 3 >= record["since"]
        ]
        losses = [fault for fault in overlapping if set(fault["mounts"]) & set(record["mounts"])]
        has_expired = any(not fault["fault"].startswith("worker_kill") for fault in losses)
        is_remounted = any(fault["fault"] == "mount_kill" for fault in losses)
        if result == "VIOLATION":
            # Locks end after a cut-off of 30 s, and a dead mount's directory is briefly visible.
            if not (
                (record["name"] == "lock_model" and has_expired)
                or (record["name"] in ("namespace", "name_race", "link_race") and is_remounted)
                or is_excused(record, overlapping, losses)
            ):
                yield record["detail"].split(":")[0], record, overlapping
        elif result == "ENOSPC":
            if all(
                sample["available"] > 8 << 20
                for sample in samples
                if start - 6 <= sample["start"] <= end + 6
            ):
                yield "false ENOSPC", record, overlapping
        elif result != "ok" and not ((losses and result in LOSS_ERRORS) or is_remounted):
            yield f"false {result}", record, overlapping
        # A call may wait during a fault, and for 30 s after a mount has died.
        ends = [
            fault["end"] + DEAD_MOUNT_TIMEOUT * (fault["fault"] == "mount_kill")
            for fault in faults
            if fault["start"] <= end
        ]
        if end - max([start, *ends]) > STALL_LIMIT or end - start > 75:
            yield "stall", record, overlapping


def check_history(path, example_count=2):
    records = [json.loads(line) for line in open(path) if line.endswith("\n")]
    operations = [record for record in records if "name" in record]
    print(
        "operations",
        len(operations),
        dict(collections.Counter(record["name"] for record in operations)),
    )
    print("results", dict(collections.Counter(record["result"] for record in operations)))
    print(
        "faults",
        dict(collections.Counter(record["fault"] for record in records if "fault" in record)),
    )
    print("fill", sorted({record["fill"] for record in records if "status" in record}))
    print(
        "slowest",
        [
            (record["name"], record["start"], round(record["end"] - record["start"], 1))
            for record in sorted(operations, key=lambda record: record["start"] - record["end"])[:5]
        ],
    )
    groups = collections.defaultdict(list)
    for kind, record, faults in find_violations(records):
        intervals = [
            (fault["fault"], fault["names"][0], fault["start"], fault["end"])
            for fault in faults[-2:]
        ]
        groups[kind, record["name"]].append(
            f"{record['start']}..{record['end']} mounts={record['mounts']} {intervals} "
            f"{record['detail'][:300]} ... {record['detail'][300:][-700:]}"
        )
    for kind, sample in find_status_violations(records):
        groups[kind, "status"].append(json.dumps(sample)[:900])
    return [
        f"{kind} in {name}, {len(texts)} times: {text}"
        for (kind, name), texts in groups.items()
        for text in texts[:example_count]
    ]


if __name__ == "__main__":
    print(*check_history(sys.argv[1], *map(int, sys.argv[2:])), sep="\n")

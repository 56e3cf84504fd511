"""Each workload changes one new file through all workers, and checks it against its model."""

import struct
import threading
from random import Random

from byte_model.model import (
    CHANGE_KINDS,
    PAGE_BYTES,
    FileModel,
    choose_length,
    compare_bytes,
    generate_nonzero_bytes,
)
from byte_model.worker import (
    LOCK_KINDS,
    MAX_FILE_BYTES,
    READ_DESCRIPTORS,
    WRITE_DESCRIPTORS,
    ViolationError,
)
from harness.calls import start_thread

NEUTRAL_CALLS = (("get_size",), ("get_size",), ("sync",), ("evict_pages",), ("reopen",), ("close",))
RECORD_HEADER = struct.Struct("<BHI")


def choose_subset(random, values):
    return random.sample(values, random.randint(1, len(values)))


def run_concurrently(random, workers, function):
    futures = [start_thread(function, Random(random.random()), worker) for worker in workers]
    for future in futures:
        future.result()


def run_ordered_changes(random, workers):
    """One call at a time, on any mount and without locks. The order of the calls decides."""
    model, kinds = FileModel(), choose_subset(random, CHANGE_KINDS * 2)
    changed_workers, appender = [], None
    # The stores of other mounts that each mount may not have seen.
    unseen_stores = {worker.mount_index: [] for worker in workers}

    def refresh_view(worker):
        while changed_workers:
            changed_workers.pop().run_call(random.choice(("sync", "sync", "close")))
        if random.random() < 0.5:
            worker.run_call("reopen")
        else:
            kind = random.choice(LOCK_KINDS)
            worker.run_calls([("set_lock", kind, True), ("set_lock", kind, False)])
        unseen_stores[worker.mount_index].clear()

    for _ in range(60):
        worker, kind, visible_size = random.choice(workers), random.choice(kinds), 0
        if random.random() < 0.2:
            worker.run_call(*random.choice(NEUTRAL_CALLS))
        if kind == "store" and (visible_size := worker.run_call("get_size")) > len(model.content):
            raise ViolationError(f"size {visible_size} exceeds the written {len(model.content)}")
        call = model.choose_change(random, kind, visible_size)
        if call[0] == "append":
            # The buffered appends of different mounts have no order.
            if appender and appender.mount_index != worker.mount_index:
                appender.run_call("sync")
            appender = worker
        changed = model.apply_change(call)
        if call[0] == "store":
            # Unsynchronized stores of different mounts to one byte conflict.
            unseen = unseen_stores[worker.mount_index]
            if any(other.start < changed.stop and changed.start < other.stop for other in unseen):
                refresh_view(worker)
            for mount_index, ranges in unseen_stores.items():
                if mount_index != worker.mount_index:
                    ranges.append(changed)
        worker.run_call(*call)
        if worker not in changed_workers:
            changed_workers.append(worker)
        if call[0] in ("write", "store") and random.random() < 0.2:
            model.verify_range(random, worker, changed)
        if random.random() < 0.12:
            refresh_view(reader := random.choice(workers))
            model.verify_file(random, reader)
    return model


def run_locked_changes(random, workers):
    """All workers compete for one lock, and each holder verifies the file and changes it."""
    model, kinds = FileModel(), choose_subset(random, CHANGE_KINDS * 2)
    lock_kind, holder_lock = random.choice(LOCK_KINDS), threading.Lock()
    contenders = random.sample(workers, len(workers) - 1)

    def run_worker(random, worker):
        for _ in range(6):
            if worker not in contenders:
                read = ("read", random.choice(READ_DESCRIPTORS), 0, MAX_FILE_BYTES)
                worker.run_calls(random.choices((read, *NEUTRAL_CALLS), k=20))
                continue
            worker.run_call("set_lock", lock_kind, True)
            if not holder_lock.acquire(blocking=False):
                raise ViolationError(f"two workers hold the {lock_kind} lock")
            try:
                if random.random() < 0.7:
                    model.verify_file(random, worker)
                for _ in range(random.randint(1, 4)):
                    size = worker.run_call("get_size")
                    call = model.choose_change(random, random.choice(kinds), size)
                    worker.run_call(*call)
                    model.apply_change(call)
            finally:
                holder_lock.release()
            worker.run_call(*random.choice((("set_lock", lock_kind, False),) * 3 + (("close",),)))

    run_concurrently(random, workers, run_worker)
    return model


def run_disjoint_changes(random, workers):
    """All workers grow the file with interleaved rows of their own, and change earlier rows."""
    model = FileModel()
    row_bytes = random.choice((random.randint(1, 64), choose_length(random) % 9000 + 1, PAGE_BYTES))
    kinds = choose_subset(random, ("write", "store", "store", "punch"))
    neutral_calls = choose_subset(random, NEUTRAL_CALLS)
    row_count, model_lock = 16, threading.Lock()

    def run_worker(random, worker):
        offsets = [(i * len(workers) + workers.index(worker)) * row_bytes for i in range(row_count)]
        for index, new_offset in enumerate(offsets):
            data = generate_nonzero_bytes(random, row_bytes)
            changes = [("write", random.choice(WRITE_DESCRIPTORS), new_offset, data)]
            for _ in range(random.randint(0, 3)):
                start = random.randrange(row_bytes)
                offset = random.choice((new_offset, random.choice(offsets[: index + 1]))) + start
                data = generate_nonzero_bytes(random, random.randint(1, row_bytes - start))
                call = {
                    "write": ("write", random.choice(WRITE_DESCRIPTORS), offset, data),
                    "store": ("store", offset, data),
                    "punch": ("fallocate", "punch", offset, len(data)),
                }[random.choice(kinds)]
                changes.append(call)
            neutral = random.choices(neutral_calls, k=random.randint(0, 2))
            worker.run_calls(changes + neutral)
            with model_lock:
                for change in changes:
                    model.apply_change(change)
            if random.random() < 0.3:
                offset = random.choice(offsets[: index + 1])
                sources = (*READ_DESCRIPTORS, "mapping")
                model.verify_range(random, worker, range(offset, offset + row_bytes), sources)

    run_concurrently(random, workers, run_worker)
    return model


def run_appends_beside_stores(random, workers):
    """Some workers append records, while the others store to the file's first page."""
    model, slot_bytes = FileModel(), random.randint(1, 64)
    header = generate_nonzero_bytes(random, slot_bytes * len(workers))
    workers[0].run_calls([("write", "write_only", 0, header), ("sync",)])
    model.content += header
    appenders = random.sample(workers, random.randint(1, len(workers) - 1))
    max_record_bytes = random.choice((1, 40, 600, 9000))
    neutral_calls = choose_subset(random, NEUTRAL_CALLS)
    records = {index: [] for index in range(len(workers))}

    def run_worker(random, worker):
        index = workers.index(worker)
        worker.run_call("reopen")
        for sequence in range(20):
            if worker in appenders:
                body = generate_nonzero_bytes(random, random.randint(1, max_record_bytes))
                records[index].append(RECORD_HEADER.pack(index, sequence, len(body)) + body)
                call = ("append", random.choice(("append", "write_only")), records[index][-1])
            else:
                call = ("store", index * slot_bytes, generate_nonzero_bytes(random, slot_bytes))
                model.apply_change(call)
            worker.run_calls([call, *random.choices(neutral_calls, k=random.randint(0, 3))])
        worker.run_call("sync")

    run_concurrently(random, workers, run_worker)
    # The file decides only the order between the records of different workers.
    content = workers[0].run_calls([("reopen",), ("read", "direct", 0, MAX_FILE_BYTES)])[1]
    while any(records.values()):
        offset = len(model.content)
        if offset >= len(content) or not records.get(content[offset]):
            raise ViolationError(f"no expected record starts at {offset} of {len(content)} bytes")
        record = records[content[offset]].pop(0)
        compare_bytes("record", content[offset : offset + len(record)], record, offset)
        model.content += record
    return model


WORKLOADS = (
    run_ordered_changes,
    run_locked_changes,
    run_disjoint_changes,
    run_appends_beside_stores,
)

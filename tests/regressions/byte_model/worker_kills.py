"""Runs the model's calls while the workers of the mounts are killed, also during their takeover.
Two upgrades in a row precede some kills.

A call may then fail, but only on a mount whose worker has been killed since the file was opened,
or as the first `fsync` after a loss that only `close` has reported. Between kills, a read or a
store may fail only on pages that may have lost a change. No call may hang or return wrong bytes.
A failure leaves unknown what the calls since the last `fsync` have changed, so each byte must then
have a value that it has had since.
"""

import contextlib
import itertools
import os
import threading
import time
from random import Random

from byte_model.model import CHANGE_KINDS, PAGE_BYTES, FileModel
from byte_model.runner import WORKERS_PER_MOUNT, parse_arguments
from byte_model.worker import (
    CALL_TIMEOUT_SECONDS,
    LOCK_KINDS,
    MAX_FILE_BYTES,
    CallError,
    ViolationError,
    Worker,
)
from harness.calls import start_thread, wait_until
from harness.cluster import log
from harness.files import write_file
from harness.scenario import run_scenario


class WorkerKiller:
    def __init__(self, cluster, random, kill_count):
        # It is odd from before a kill until the successor answers.
        self.epochs = [0] * len(cluster.mounts)
        self.future = start_thread(self.kill_workers, cluster, random, kill_count)

    def kill_workers(self, cluster, random, kill_count):
        durations, series_random = [], Random(str(random.getstate()))
        for _ in range(kill_count):
            if series_random.random() < 0.2:
                index = series_random.randrange(len(cluster.mounts))
                for _ in range(2):
                    cluster.upgrade_mount(index)
            time.sleep(random.uniform(0, 0.4))
            index, start_time = random.randrange(len(cluster.mounts)), time.monotonic()
            self.epochs[index] += 1
            cluster.kill_worker(index)
            while series_random.random() < 0.3:
                time.sleep(series_random.uniform(0, 0.05))
                cluster.kill_worker(index)
            os.statvfs(cluster.mounts[index])
            self.epochs[index] += 1
            durations.append(time.monotonic() - start_time)
        median, maximum = sorted(durations)[kill_count // 2], max(durations)
        log(f"{kill_count} workers were replaced: median {median:.2f} s, maximum {maximum:.2f} s")


class RangeCheckingWorker(Worker):
    """Turns the failure of a read or a store into a violation, unless a kill explains it."""

    def __init__(self, mount_index, mount_path):
        super().__init__(mount_index, mount_path)
        self.killer, self.min_size = None, 0
        # The first and last page of each write and store since the last successful `fsync`.
        self.unsynced_pages = []
        # Those at each earlier failure. Their reads fail again after a later loss.
        self.dropped_pages = []

    def get_pages(self, call):
        match call:
            case ("write", _, offset, data) | ("store", offset, data):
                end = offset + len(data)
            case ("read", _, offset, length):
                end = offset + length
            case ("append", _, _):
                offset, end = self.min_size, MAX_FILE_BYTES
        return [offset // PAGE_BYTES, max(offset, end - 1) // PAGE_BYTES]

    def may_have_lost_change(self, call):
        first, last = self.get_pages(call)
        pages = self.unsynced_pages + self.dropped_pages
        return bool(pages) and first <= max(pages) and min(pages) <= last

    def read_other_pages(self):
        """After a failure, read the pages below and above those that may have lost a change."""
        self.dropped_pages += self.unsynced_pages
        pages = self.dropped_pages or [-1]
        start, end = max(0, min(pages)) * PAGE_BYTES, (max(pages) + 1) * PAGE_BYTES
        for offset, length in (0, start), (end, MAX_FILE_BYTES - end):
            if length > 0:
                with contextlib.suppress(CallError):
                    self.run_call("read", "direct", offset, length)

    def run_call(self, *call):
        epochs, name = self.killer.epochs, call[0]
        start_epoch = epochs[self.mount_index]
        try:
            result = super().run_call(*call)
        except CallError as error:
            is_between_kills = start_epoch % 2 == 0 and epochs[self.mount_index] == start_epoch
            is_access = name in ("read", "store")
            if is_between_kills and is_access and not self.may_have_lost_change(call):
                pages = self.unsynced_pages + self.dropped_pages
                raise ViolationError(f"{error}, beside changes of pages {pages}") from None
            raise
        finally:
            if name in ("write", "append", "store"):
                self.unsynced_pages += self.get_pages(call)
        if name == "sync":
            self.unsynced_pages = []
        elif name == "get_size":
            self.min_size = result
        elif name == "truncate":
            self.min_size = min(self.min_size, call[2])
        return result


class LockedFile:
    """A file whose workers compete for a lock. Each holder verifies it, changes it and syncs it."""

    def __init__(self, name, random, killer):
        self.name, self.killer, self.lock_kind = name, killer, random.choice(LOCK_KINDS)
        self.model, self.holder_lock = FileModel(), threading.Lock()
        # What the file has had since its last successful `fsync`, if it may differ from the model.
        self.versions = []
        self.turn_count = self.failure_count = 0

    def verify_file(self, random, worker):
        if self.versions:
            content = worker.run_call("read", "direct", 0, MAX_FILE_BYTES)
            if not min(map(len, self.versions)) <= len(content) <= max(map(len, self.versions)):
                raise ViolationError(f"{self.name} has never had {len(content)} bytes")
            padded = [version.ljust(len(content), b"\0") for version in self.versions]
            for offset, values in enumerate(zip(content, *padded, strict=False)):
                if values[0] not in values[1:]:
                    raise ViolationError(f"{self.name} has never had {values[0]} at {offset}")
            self.model.content, self.versions = bytearray(content), []
        self.model.verify_file(random, worker)

    def change_file(self, random, worker):
        self.verify_file(random, worker)
        self.versions = [bytes(self.model.content)]
        for _ in range(random.randint(1, 4)):
            size = len(self.model.content)
            call = self.model.choose_change(random, random.choice(CHANGE_KINDS), size)
            changed_range = self.model.apply_change(call)
            self.versions.append(bytes(self.model.content))
            if call[0] == "append":
                # It follows the earlier changes, unless those are lost.
                self.versions += [version + call[2] for version in self.versions[:-2]]
            worker.run_call(*call)
            if call[0] == "write" and random.random() < 0.3:
                self.model.verify_range(random, worker, changed_range)
        worker.run_call("sync")
        self.versions = []

    def take_turn(self, random, worker):
        worker.run_call("set_lock", self.lock_kind, True)
        if not self.holder_lock.acquire(blocking=False):
            raise ViolationError(f"two workers hold the {self.lock_kind} lock of {self.name}")
        try:
            self.change_file(random, worker)
            self.turn_count += 1
        finally:
            self.holder_lock.release()
        worker.run_call("set_lock", self.lock_kind, False)

    def run_worker(self, random, worker):
        worker.run_call("select_path", f"{worker.mount_path}/{self.name}")
        epochs, index = self.killer.epochs, worker.mount_index
        open_epoch = epochs[index]
        while not self.killer.future.done():
            try:
                self.take_turn(random, worker)
            except CallError as error:
                if epochs[index] == open_epoch and open_epoch % 2 == 0:
                    raise
                self.failure_count += 1
                wait_until(lambda: epochs[index] % 2 == 0, CALL_TIMEOUT_SECONDS, 0.005)
                open_epoch = epochs[index]
                worker.read_other_pages()
                if not close_all_descriptors(worker) and error.call_name != "sync":
                    with contextlib.suppress(CallError):
                        worker.run_call("sync")
                    close_all_descriptors(worker)
        close_all_descriptors(worker)


def close_all_descriptors(worker):
    """Return whether each `close` has succeeded."""
    for failure_count in itertools.count():
        with contextlib.suppress(CallError):
            worker.run_call("close")
            return failure_count == 0


def run_kills(cluster, arguments):
    mounts, random = list(enumerate(cluster.mounts)), Random(arguments.first_seed)
    groups = [[RangeCheckingWorker(*mount) for mount in mounts] for _ in range(WORKERS_PER_MOUNT)]
    for index in range(len(groups)):
        write_file(f"{cluster.mounts[0]}/file-{index}", b"")
    killer = WorkerKiller(cluster, Random(random.random()), arguments.seed_count)
    for worker in itertools.chain(*groups):
        worker.killer = killer
    files = [LockedFile(f"file-{index}", random, killer) for index in range(len(groups))]
    futures = [
        (start_thread(file.run_worker, Random(random.random()), worker), workers)
        for file, workers in zip(files, groups, strict=True)
        for worker in workers
    ]
    for workers in groups:
        for worker in workers:
            worker.trace = workers[0].trace
    for future, workers in itertools.cycle(futures):
        if all(other.done() and not other.exception() for other, _ in futures):
            break
        with contextlib.suppress(TimeoutError):
            if error := future.exception(0.05):
                print(*workers[0].trace[-arguments.trace_lines :], sep="\n")
                if isinstance(error, ViolationError):
                    return str(error)
                raise error
    killer.future.result()
    for file, workers in zip(files, groups, strict=True):
        log(f"{file.name}: {file.turn_count} turns succeeded, and {file.failure_count} failed")
        for worker in workers:
            file.verify_file(random, worker)
    cluster.check_admin("fsck")


def run_worker_kills(default_kill_count):
    """`--seed-count` is the number of kills."""
    arguments = parse_arguments(default_kill_count)
    run_scenario(
        lambda cluster: run_kills(cluster, arguments),
        timeout=300 + 5 * arguments.seed_count,
        mounts=3,
        nodes=7,
        shards=2,
        drive_model="none",
    )

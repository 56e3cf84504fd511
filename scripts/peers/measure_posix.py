"""Usage: measure_posix.py MOUNT_POINT...

Prints one name and value per line. Each file is read through another mount than its writer's, and
verified. CPU time is that of all visible processes, so run it in the cluster's own pid namespace.
"""

import contextlib
import multiprocessing
import os
import random
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path

MIB = 1 << 20
CALL_BYTES = 4 * MIB
SMALL_PROCESS_COUNT = 16
FILES_PER_PROCESS = 250
PHASE_TIMEOUT_SECONDS = 600

# Takes a rank, and one directory on its own and on another mount. Only the code between its two
# `yield` statements is timed.
Phase = Callable[[int, Path, Path], Iterator[None]]


def sum_cpu_seconds() -> float:
    tick_count = 0
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            tick_count += sum(map(int, path.read_text().rsplit(") ", 1)[1].split()[11:15]))
    return tick_count / os.sysconf("SC_CLK_TCK")


def run_phase(phase: Phase, rank_count: int, mounts: list[Path]) -> tuple[float, float]:
    """Returns the wall time until the last rank has finished, and the CPU time."""
    context = multiprocessing.get_context("fork")
    barrier = context.Barrier(rank_count + 1, timeout=PHASE_TIMEOUT_SECONDS)
    start_times, end_times = (context.Array("d", rank_count) for _ in range(2))

    def run_rank(rank: int) -> None:
        try:
            steps = phase(rank, mounts[rank % len(mounts)], mounts[(rank + 1) % len(mounts)])
            next(steps)
            barrier.wait()
            barrier.wait()
            start_times[rank] = time.monotonic()
            next(steps)
            end_times[rank] = time.monotonic()
            barrier.wait()
            barrier.wait()
            next(steps, None)
        except BaseException:
            barrier.abort()
            raise

    processes = [context.Process(target=run_rank, args=[rank]) for rank in range(rank_count)]
    for process in processes:
        process.start()
    cpu_samples = []
    for _ in range(2):
        barrier.wait()
        cpu_samples.append(sum_cpu_seconds())
        barrier.wait()
    for process in processes:
        process.join()
        if process.exitcode != 0:
            sys.exit(f"error: a rank of {phase.__name__} has exit code {process.exitcode}")
    return max(end_times[:]) - min(start_times[:]), cpu_samples[1] - cpu_samples[0]


def generate_content(name: str, size_bytes: int) -> bytearray:
    """The period is no multiple of any block size, so a misplaced block differs."""
    period = random.Random(name).randbytes(min(size_bytes, MIB + 13))
    content = bytearray(period) * (size_bytes // len(period) + 1)
    del content[size_bytes:]
    return content


def create_transfer_phases(
    list_files: Callable[[int], dict[str, int]], is_renamed: bool
) -> list[Phase]:
    """`list_files` returns the names and sizes of a rank's files."""

    def write_files(rank: int, mount: Path, _: Path) -> Iterator[None]:
        contents = {name: generate_content(name, size) for name, size in list_files(rank).items()}
        (mount / next(iter(contents))).parent.mkdir(exist_ok=True)
        yield
        for name, content in contents.items():
            path = mount / (f"{name}.tmp" if is_renamed else name)
            descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL)
            view = memoryview(content)
            while view:
                view = view[os.write(descriptor, view[:CALL_BYTES]) :]
            os.fsync(descriptor)
            os.close(descriptor)
            if is_renamed:
                path.rename(mount / name)
        yield

    def read_files(rank: int, _: Path, mount: Path) -> Iterator[None]:
        buffers = {name: bytearray(b"x") * (size + 1) for name, size in list_files(rank).items()}
        yield
        for name, buffer in buffers.items():
            descriptor = os.open(mount / name, os.O_RDONLY)
            view = memoryview(buffer)
            while length_bytes := os.readv(descriptor, [view[:CALL_BYTES]]):
                view = view[length_bytes:]
            os.close(descriptor)
        yield
        for name, buffer in buffers.items():
            if buffer != generate_content(name, len(buffer) - 1) + b"x":
                raise ValueError(f"{mount / name} differs from what was written")

    return [write_files, read_files]


def create_metadata_phase(operation: str) -> Phase:
    def change_names(rank: int, mount: Path, other_mount: Path) -> Iterator[None]:
        directory = (other_mount if operation == "Stat" else mount) / f"empty-{rank}"
        directory.mkdir(exist_ok=True)
        pairs = [
            (directory / f"old-{index}", directory / f"new-{index}")
            for index in range(FILES_PER_PROCESS)
        ]
        yield
        for old_path, new_path in pairs:
            match operation:
                case "Create":
                    old_path.touch(exist_ok=False)
                case "Stat":
                    old_path.stat()
                case "Rename":
                    old_path.rename(new_path)
                case _:
                    new_path.unlink()
        yield

    return change_names


def list_small_files(rank: int) -> dict[str, int]:
    sizes_bytes = random.Random(rank).sample(range(4 << 10, 128 << 10), FILES_PER_PROCESS)
    return {f"small-{rank}/{size_bytes}": size_bytes for size_bytes in sizes_bytes}


def main() -> None:
    mounts = [Path(argument) for argument in sys.argv[1:]]
    phases = create_transfer_phases(lambda rank: {f"rank-{rank}": 64 * MIB}, is_renamed=True)
    for name, phase in zip(["Checkpoint", "Restore"], phases, strict=True):
        seconds, cpu_seconds = run_phase(phase, 64, mounts)
        gigabytes = 64 * 64 * MIB / 1e9
        print(f"{name}, GB/s\t{gigabytes / seconds}\n{name}, CPU s/GB\t{cpu_seconds / gigabytes}")
    phases = create_transfer_phases(lambda _: {"stream": 10**9}, is_renamed=False)
    for name, phase in zip(["Stream write", "Stream read"], phases, strict=True):
        print(f"{name}, GB/s\t{1 / run_phase(phase, 1, mounts)[0]}")
    operations = ["Create", "Stat", "Rename", "Unlink"]
    phases = create_transfer_phases(list_small_files, is_renamed=False)
    phases += map(create_metadata_phase, operations)
    for name, phase in zip(["Small write", "Small read", *operations], phases, strict=True):
        seconds, _ = run_phase(phase, SMALL_PROCESS_COUNT, mounts)
        print(f"{name}, thousand/s\t{SMALL_PROCESS_COUNT * FILES_PER_PROCESS / seconds / 1000}")


if __name__ == "__main__":
    main()

"""Trains with PyTorch in its own mount namespace, for as long as a command upgrades the cluster.

Usage: upgrade.py MOUNT_POINT COMMAND...

The job sees a bind mount, as in a container, which a remount on the host would not replace. It
keeps a lock, a log and its mapped samples open. It passes if no call fails, and the last
checkpoint has exactly the weights of the same steps on local samples.
"""

import ctypes
import fcntl
import itertools
import multiprocessing
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from multiprocessing.synchronize import Event
from pathlib import Path

import torch
import torch.distributed.checkpoint

from checkpoints import assert_same_tensors
from shinglefs.torch import CheckpointWriter

SAMPLE_COUNT, FEATURE_COUNT, CLASS_COUNT = 16384, 256, 10
BATCH_SIZE = 64
CHECKPOINT_INTERVAL_STEPS = 50
CLONE_NEWNS = 0x20000


def train_model(samples_path: Path, loader_count: int) -> Iterator[dict[str, torch.Tensor]]:
    """Yields the weights at each checkpoint."""
    torch.set_num_threads(1)
    torch.manual_seed(0)
    model = torch.nn.Sequential(
        torch.nn.Linear(FEATURE_COUNT, 512), torch.nn.ReLU(), torch.nn.Linear(512, CLASS_COUNT)
    )
    optimizer = torch.optim.AdamW(model.parameters(), lr=1e-4)
    dataset = torch.utils.data.TensorDataset(*torch.load(samples_path, mmap=True))
    loader = torch.utils.data.DataLoader(
        dataset, BATCH_SIZE, shuffle=True, num_workers=loader_count
    )
    batches = itertools.chain.from_iterable(itertools.repeat(loader))
    for step, (features, labels) in enumerate(batches, 1):
        optimizer.zero_grad()
        torch.nn.functional.cross_entropy(model(features), labels).backward()
        optimizer.step()
        if step % CHECKPOINT_INTERVAL_STEPS == 0:
            yield dict(model.state_dict())


def run_job(directory: Path, view: Path, has_begun: Event, is_stopped: Event) -> None:
    if ctypes.CDLL(None).unshare(CLONE_NEWNS) != 0:
        raise SystemExit("cannot create a mount namespace, which needs root")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    subprocess.run(["mount", "--bind", directory, view], check=True)
    with (view / "log").open("a", buffering=1) as log:
        fcntl.flock(log, fcntl.LOCK_EX)
        for weights in train_model(view / "samples.pt", 2):
            torch.save(weights, view / "model.tmp")
            (view / "model.tmp").rename(view / "model.pt")
            writer = CheckpointWriter(view / "sharded")
            torch.distributed.checkpoint.save(weights, storage_writer=writer, no_dist=True)
            print(time.monotonic(), file=log)
            has_begun.set()
            if is_stopped.wait(0.2):
                return


def main() -> None:
    mount_point, *command = sys.argv[1:]
    with (
        tempfile.TemporaryDirectory(dir=mount_point) as shared_name,
        tempfile.TemporaryDirectory() as local_name,
    ):
        directory, local_directory = Path(shared_name), Path(local_name)
        features = torch.randn(SAMPLE_COUNT, FEATURE_COUNT)
        for path in (directory, local_directory):
            torch.save((features, features[:, :CLASS_COUNT].argmax(1)), path / "samples.pt")
        context = multiprocessing.get_context("spawn")
        has_begun, is_stopped = context.Event(), context.Event()
        job = context.Process(
            target=run_job, args=(directory, local_directory, has_begun, is_stopped)
        )
        job.start()
        try:
            while not has_begun.wait(1):
                assert job.is_alive(), "the job has ended before its first checkpoint"
            subprocess.run(command, check=True)
        finally:
            is_stopped.set()
            job.join()
        assert job.exitcode == 0, f"the job has ended with status {job.exitcode}"
        times = list(map(float, (directory / "log").read_text().split()))
        steps = train_model(local_directory / "samples.pt", 0)
        expected = next(itertools.islice(steps, len(times) - 1, None))
        assert_same_tensors(torch.load(directory / "model.pt"), expected)
        actual = {name: torch.zeros_like(tensor) for name, tensor in expected.items()}
        torch.distributed.checkpoint.load(actual, checkpoint_id=directory / "sharded", no_dist=True)
        assert_same_tensors(actual, expected)
    intervals = sorted(end - start for start, end in itertools.pairwise(times))
    print(
        f"{len(times)} checkpoints in {sum(intervals):.0f} s; the median interval is "
        f"{intervals[len(intervals) // 2]:.2f} s, and the longest {intervals[-1]:.2f} s"
    )


if __name__ == "__main__":
    main()

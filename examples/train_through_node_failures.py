"""Trains a small model on a local cluster, kills two storage nodes, and resumes on another mount.

The run streams its samples from the filesystem and writes its checkpoints there. It passes if the
resumed run ends with exactly the weights of a run that was never interrupted.

    shinglefs local up --dir /tmp/cluster --mounts 2
    python examples/train_through_node_failures.py /tmp/cluster

Running `shinglefs local up` again restarts the killed nodes.
"""

import argparse
import os
import signal
import tempfile
from collections.abc import Iterator
from pathlib import Path

import torch

FEATURE_COUNT = 512
CLASS_COUNT = 10
BATCH_SIZE = 128
BATCHES_PER_SHARD = 25
SHARD_COUNT = 12
STEP_COUNT = SHARD_COUNT * BATCHES_PER_SHARD
CHECKPOINT_INTERVAL_STEPS = 50
FAILURE_STEP = 170
FAILED_NODES = (0, 1)


def write_dataset(directory: Path) -> None:
    """Writes shards of noisy samples around one random center per class."""
    centers = torch.randn(CLASS_COUNT, FEATURE_COUNT)
    for shard in range(SHARD_COUNT):
        labels = torch.randint(CLASS_COUNT, (BATCHES_PER_SHARD, BATCH_SIZE))
        features = 0.15 * centers[labels] + torch.randn(*labels.shape, FEATURE_COUNT)
        torch.save((features, labels), directory / f"shard-{shard}.pt")


def stream_batches(directory: Path, first_step: int) -> Iterator[tuple[torch.Tensor, torch.Tensor]]:
    first_shard, first_batch = divmod(first_step, BATCHES_PER_SHARD)
    for shard in range(first_shard, SHARD_COUNT):
        features, labels = torch.load(directory / f"shard-{shard}.pt")
        yield from zip(features[first_batch:], labels[first_batch:], strict=True)
        first_batch = 0


def train_model(directory: Path, run_name: str, end_step: int) -> dict[str, torch.Tensor]:
    """Continues from the run's checkpoint, if it has one, and returns the weights at `end_step`."""
    torch.manual_seed(0)
    model = torch.nn.Sequential(
        torch.nn.Linear(FEATURE_COUNT, 1024),
        torch.nn.ReLU(),
        torch.nn.Dropout(0.1),
        torch.nn.Linear(1024, CLASS_COUNT),
    )
    optimizer = torch.optim.AdamW(model.parameters(), lr=2e-4)
    checkpoint_path = directory / f"{run_name}.pt"
    first_step = 0
    if checkpoint_path.exists():
        first_step, model_state, optimizer_state, random_state = torch.load(checkpoint_path)
        model.load_state_dict(model_state)
        optimizer.load_state_dict(optimizer_state)
        torch.set_rng_state(random_state)
        print(f"{run_name}: resumed from step {first_step}")
    steps = range(first_step + 1, end_step + 1)
    for step, (features, labels) in zip(steps, stream_batches(directory, first_step), strict=False):
        optimizer.zero_grad()
        loss = torch.nn.functional.cross_entropy(model(features), labels)
        loss.backward()
        optimizer.step()
        if step % CHECKPOINT_INTERVAL_STEPS == 0:
            temporary_path = checkpoint_path.with_suffix(".tmp")
            state = (step, model.state_dict(), optimizer.state_dict(), torch.get_rng_state())
            torch.save(state, temporary_path)
            temporary_path.rename(checkpoint_path)
            print(f"{run_name}: step {step}, loss {loss.item():.4f}, checkpoint saved")
    return dict(model.state_dict())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("cluster_directory", type=Path, help="the --dir of `shinglefs local up`")
    cluster_directory = parser.parse_args().cluster_directory
    torch.set_num_threads(1)
    with tempfile.TemporaryDirectory(prefix="training-", dir=cluster_directory / "mnt/0") as path:
        directory = Path(path)
        write_dataset(directory)
        expected = train_model(directory, "reference", STEP_COUNT)
        train_model(directory, "interrupted", FAILURE_STEP)
        for node in FAILED_NODES:
            os.kill(int((cluster_directory / f"pids/node-{node}.pid").read_text()), signal.SIGKILL)
        print(f"killed storage nodes {FAILED_NODES} at step {FAILURE_STEP}")
        # The second mount has cached neither the checkpoint nor the samples.
        actual = train_model(
            cluster_directory / "mnt/1" / directory.name, "interrupted", STEP_COUNT
        )
    if different_names := [name for name in expected if not expected[name].equal(actual[name])]:
        raise SystemExit(f"the resumed run's weights differ in {different_names}")
    print("the resumed run's weights are identical to the reference")


if __name__ == "__main__":
    main()

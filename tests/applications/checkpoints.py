"""Checkpoint writers: torch.save, torch.distributed.checkpoint and safetensors."""

import json

import safetensors.torch
import torch
import torch.distributed.checkpoint
from torch.distributed.checkpoint import FileSystemWriter

from context import Context
from shinglefs.torch import CheckpointWriter

RANK_COUNT = 4


def generate_tensors(seed: int, layer_count: int) -> dict[str, torch.Tensor]:
    """Returns 8 MiB of weights and a small bias for each layer."""
    generator = torch.Generator().manual_seed(seed)
    return {
        f"{seed}.{layer}.{kind}": torch.rand(shape, generator=generator)
        for layer in range(layer_count)
        for kind, shape in [("weight", (2048, 1024)), ("bias", (1001,))]
    }


def assert_same_tensors(actual: dict[str, torch.Tensor], expected: dict[str, torch.Tensor]) -> None:
    assert actual.keys() == expected.keys(), f"loaded {list(actual)}, expected {list(expected)}"
    for name, tensor in expected.items():
        assert torch.equal(actual[name], tensor), f"tensor {name} differs"


def run_torch_save(context: Context) -> None:
    expected = generate_tensors(1, 32)
    with context.time_phase("save"):
        torch.save(expected, context.save_directory / "model.pt")
    for phase, is_mapped in [("load", False), ("load_mmap", True)]:
        with context.time_phase(phase):
            actual = torch.load(context.load_directory / "model.pt", mmap=is_mapped)
            assert_same_tensors(actual, expected)


def run_safetensors(context: Context) -> None:
    expected = generate_tensors(2, 32)
    with context.time_phase("save"):
        safetensors.torch.save_file(expected, context.save_directory / "model.safetensors")
    with context.time_phase("load"):
        actual = safetensors.torch.load_file(context.load_directory / "model.safetensors")
        assert_same_tensors(actual, expected)


def run_rank(rank: int, context: Context, writer_type: type[FileSystemWriter]) -> None:
    """Saves this rank's tensors, then loads the next rank's, which the other mount wrote."""
    torch.distributed.init_process_group(
        "gloo", f"file://{context.local_directory}/rendezvous", rank=rank, world_size=RANK_COUNT
    )
    directory = context.get_directory(rank) / "checkpoint"
    saved = generate_tensors(rank, 8)
    expected = generate_tensors((rank + 1) % RANK_COUNT, 8)
    actual = {name: torch.zeros_like(tensor) for name, tensor in expected.items()}
    torch.distributed.barrier()
    with context.time_phase("save"):
        torch.distributed.checkpoint.save(saved, storage_writer=writer_type(directory))
    with context.time_phase("load"):
        torch.distributed.checkpoint.load(actual, checkpoint_id=directory)
        torch.distributed.barrier()
    assert_same_tensors(actual, expected)
    if rank == 0:
        (context.local_directory / "seconds").write_text(json.dumps(context.seconds_by_phase))
    torch.distributed.destroy_process_group()


def run_distributed_checkpoint(
    context: Context, writer_type: type[FileSystemWriter] = FileSystemWriter
) -> None:
    torch.multiprocessing.spawn(run_rank, (context, writer_type), nprocs=RANK_COUNT)
    context.seconds_by_phase = json.loads((context.local_directory / "seconds").read_text())


def run_checkpoint_writer(context: Context) -> None:
    run_distributed_checkpoint(context, CheckpointWriter)

"""Dataset libraries: WebDataset under a DataLoader, and Hugging Face datasets."""

import json
import multiprocessing
import random
from pathlib import Path

import datasets
import torch
import webdataset

from context import Context

SHARD_COUNT = 8
SAMPLES_PER_SHARD = 500
ROW_COUNT = 50_000


def generate_sample(index: int) -> bytes:
    generator = random.Random(index)
    return generator.randbytes(generator.randrange(1000, 100_000))


def run_webdataset(context: Context) -> None:
    samples = [generate_sample(index) for index in range(SHARD_COUNT * SAMPLES_PER_SHARD)]
    pattern = str(context.save_directory / "%03d.tar")
    with (
        context.time_phase("save"),
        webdataset.ShardWriter(pattern, maxcount=SAMPLES_PER_SHARD, verbose=0) as writer,
    ):
        for index, sample in enumerate(samples):
            writer.write({"__key__": str(index), "bin": sample})
    indexes = []
    with context.time_phase("load"):
        paths = [str(path) for path in context.load_directory.iterdir()]
        dataset = webdataset.WebDataset(paths, shardshuffle=False).to_tuple("__key__", "bin")
        for keys, batch in torch.utils.data.DataLoader(dataset, batch_size=50, num_workers=4):
            for key, sample in zip(keys, batch, strict=True):
                assert sample == samples[int(key)], f"sample {key} differs"
                indexes.append(int(key))
    assert sorted(indexes) == list(range(len(samples))), f"loaded {len(indexes)} samples"


def generate_rows() -> list[dict[str, int | str]]:
    generator = random.Random(1)
    return [{"id": index, "text": generator.randbytes(300).hex()} for index in range(ROW_COUNT)]


def build_dataset(source_path: Path, cache_directory: Path) -> datasets.Dataset:
    """Builds the Arrow cache under a file lock, or maps the one that another process built."""
    return datasets.Dataset.from_json(str(source_path), cache_dir=str(cache_directory))


def count_dataset_rows(source_path: Path, cache_directory: Path) -> int:
    return len(build_dataset(source_path, cache_directory))


def run_datasets(context: Context) -> None:
    datasets.disable_progress_bars()
    rows = generate_rows()
    source_path = context.local_directory / "rows.jsonl"
    source_path.write_text("\n".join(map(json.dumps, rows)))
    tasks = [(source_path, context.get_directory(index) / "cache") for index in range(4)]
    with multiprocessing.get_context("fork").Pool(len(tasks)) as pool, context.time_phase("build"):
        row_counts = pool.starmap(count_dataset_rows, tasks)
    assert row_counts == [ROW_COUNT] * len(tasks), f"row counts are {row_counts}"
    with context.time_phase("save"):
        dataset = build_dataset(source_path, context.save_directory / "cache")
        dataset.save_to_disk(context.save_directory / "saved", num_shards=4)
    with context.time_phase("load"):
        assert datasets.load_from_disk(context.load_directory / "saved").to_list() == rows

"""Usage: measure_dlio.py MOUNT_POINT...

Runs DLIO's 3D U-Net on data that another mount generated, and then a checkpoint of all its ranks.
Prints one name and value per line.
"""

import json
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

RANK_COUNT = 4
CHECKPOINT_BYTES_PER_RANK = 500_000_000
SETTINGS = {
    "dataset.num_files_train": 32,
    "dataset.record_length_stdev": 0,
    "reader.batch_size": 1,
    "train.epochs": 1,
    "train.computation_time": 0,
    "checkpoint.checkpoint_after_epoch": 1,
    "checkpoint.model_size": 1024,
    "checkpoint.type": "all_ranks",
    "checkpoint.optimization_groups": [CHECKPOINT_BYTES_PER_RANK],
}


def run_dlio(mount: str, output_directory: str, is_training: bool) -> None:
    settings = SETTINGS | {
        "workflow.generate_data": not is_training,
        "workflow.train": is_training,
        "workflow.checkpoint": is_training,
        "dataset.data_folder": f"{mount}/data",
        "checkpoint.checkpoint_folder": f"{mount}/checkpoint",
        "output.folder": output_directory,
    }
    launcher = shutil.which("mpiexec", path=Path(sys.executable).parent) or "mpiexec"
    command = [launcher, "-n", str(RANK_COUNT), sys.executable, "-m", "dlio_benchmark.main"]
    command += [
        "workload=unet3d_h100",
        *(f"++workload.{key}={value}" for key, value in settings.items()),
    ]
    result = subprocess.run(command, cwd=output_directory, capture_output=True, text=True)
    if result.returncode != 0:
        sys.exit(f"error: DLIO has exit code {result.returncode}:\n{result.stderr}")


def main() -> None:
    writer_mount, reader_mount = sys.argv[1:3]
    with tempfile.TemporaryDirectory() as output_directory:
        run_dlio(writer_mount, output_directory, is_training=False)
        run_dlio(reader_mount, output_directory, is_training=True)
        metrics = json.loads(Path(output_directory, "summary.json").read_text())["metric"]
        epoch = json.loads(Path(output_directory, "per_epoch_stats.json").read_text())["1"]
    checkpoint_bytes = sum(
        path.stat().st_size for path in Path(reader_mount, "checkpoint").iterdir()
    )
    print(f"DLIO training, samples/s\t{metrics['train_throughput_mean_samples_per_second']}")
    print(f"DLIO epoch, s\t{epoch['block1']['duration']}")
    print(f"DLIO checkpoint, GB/s\t{checkpoint_bytes / float(epoch['ckpt1']['duration']) / 1e9}")


if __name__ == "__main__":
    main()

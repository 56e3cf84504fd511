"""Saves with real programs on one mount, loads on another, compares, and prints the times."""

import argparse
import shutil
import sys
import tempfile
import traceback
from collections.abc import Callable
from pathlib import Path

import checkpoints
import command_line
import data_loading
import databases
from context import Context

PROGRAMS: dict[str, Callable[[Context], None]] = {
    "torch-save": checkpoints.run_torch_save,
    "torch-distributed": checkpoints.run_distributed_checkpoint,
    "torch-writer": checkpoints.run_checkpoint_writer,
    "safetensors": checkpoints.run_safetensors,
    "webdataset": data_loading.run_webdataset,
    "datasets": data_loading.run_datasets,
    "filelock": databases.run_filelock,
    "h5py": databases.run_h5py,
    "sqlite": databases.run_sqlite,
    "git": command_line.run_git,
    "tar": command_line.run_tar,
    "rsync": command_line.run_rsync,
    "fio": command_line.run_fio,
}


def run_program(name: str, save_root: Path, load_root: Path) -> dict[str, float]:
    """Runs one program in a new subdirectory, and returns the seconds of each phase."""
    save_directory = Path(tempfile.mkdtemp(prefix=f"{name}-", dir=save_root))
    with tempfile.TemporaryDirectory() as local_directory:
        context = Context(save_directory, load_root / save_directory.name, Path(local_directory))
        PROGRAMS[name](context)
    shutil.rmtree(save_directory)
    return context.seconds_by_phase


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("save_directory", type=Path)
    parser.add_argument("load_directory", type=Path, help="another view of save_directory")
    parser.add_argument("programs", nargs="*", help=f"default: {' '.join(PROGRAMS)}")
    arguments = parser.parse_args()
    if unknown_names := set(arguments.programs) - set(PROGRAMS):
        parser.error(f"unknown programs {sorted(unknown_names)}, expected {list(PROGRAMS)}")
    roots = arguments.save_directory.resolve(), arguments.load_directory.resolve()
    failure_count = 0
    for name in arguments.programs or PROGRAMS:
        try:
            seconds_by_phase = run_program(name, *roots)
        except Exception:
            traceback.print_exc()
            print(f"{name:18} FAILED", flush=True)
            failure_count += 1
            continue
        phases = " ".join(f"{phase}={seconds:.3f}" for phase, seconds in seconds_by_phase.items())
        print(f"{name:18} ok {sum(seconds_by_phase.values()):8.3f} s  {phases}", flush=True)
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())

"""Command-line programs: git, tar, rsync and fio."""

import random
import shlex
import subprocess
from pathlib import Path

from context import Context

FILE_COUNT = 1000
GIT = "git -c user.name=Test -c user.email=test@example.com -c maintenance.auto=false"
RSYNC = "rsync --archive --hard-links"
FIO_JOBS = {
    "sequential": "--rw=write --bs=1m --size=256m",
    "random": "--rw=randwrite --bsrange=512-128k --size=32m",
    "direct_4k": "--rw=randwrite --bs=4k --size=8m --direct=1",
    "mmap": "--rw=randwrite --bs=16k --size=32m --ioengine=mmap",
}


def run_command(directory: Path, command: str, *paths: Path | str) -> str:
    """Runs `command` with `paths` as further arguments, and returns its output."""
    arguments = [*shlex.split(command), *map(str, paths)]
    result = subprocess.run(arguments, cwd=directory, capture_output=True, text=True)
    assert result.returncode == 0, f"{arguments} failed: {result.stdout}{result.stderr}"
    return result.stdout


def create_source_tree(context: Context) -> Path:
    """Creates a local tree of small files, with an executable and both kinds of link."""
    root = context.local_directory / "tree"
    generator = random.Random(1)
    for index in range(FILE_COUNT):
        path = root / f"{index % 8}/{index % 40}/{index}.txt"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(generator.randbytes(int(2 ** generator.uniform(4, 15))).hex())
    (root / "0/0/0.txt").chmod(0o755)
    (root / "symlink").symlink_to("0/0/0.txt")
    (root / "hard_link").hardlink_to(root / "1/1/1.txt")
    return root


def run_git(context: Context) -> None:
    source = create_source_tree(context)
    with context.time_phase("save"):
        run_command(context.save_directory, f"{GIT} init repository")
        repository = context.save_directory / "repository"
        for command in ["add --all", "commit --message=first"]:
            run_command(source, f"{GIT} --git-dir", repository / ".git", *command.split())
        run_command(repository, f"{GIT} reset --hard")
        run_command(repository, f"{GIT} gc")
    with context.time_phase("load"):
        repository = context.load_directory / "repository"
        run_command(repository, f"{GIT} fsck --strict")
        assert run_command(repository, f"{GIT} status --porcelain") == ""
        run_command(context.load_directory, f"{GIT} clone repository clone")
    run_command(source, "diff --recursive --exclude=.git .", context.save_directory / "clone")


def run_tar(context: Context) -> None:
    archive = context.local_directory / "tree.tar"
    run_command(create_source_tree(context), "tar --create --format=posix . --file", archive)
    with context.time_phase("save"):
        run_command(context.save_directory, "tar --extract --file", archive)
    with context.time_phase("load"):
        run_command(context.load_directory, "tar --compare --file", archive)


def run_rsync(context: Context) -> None:
    source = create_source_tree(context)
    with context.time_phase("save"):
        run_command(source, f"{RSYNC} .", context.save_directory)
    for path in sorted(source.glob("2/*/*")):
        path.write_text("changed" + path.read_text()[3:])
    (source / "3/3/3.txt").unlink()
    with context.time_phase("update"):
        run_command(source, f"{RSYNC} --inplace --no-whole-file --delete .", context.save_directory)
    with context.time_phase("load"):
        command = f"{RSYNC} --checksum --delete --dry-run --itemize-changes ."
        differences = run_command(source, command, context.load_directory)
    assert differences == "", f"rsync found differences:\n{differences}"


def run_fio(context: Context) -> None:
    for name, options in FIO_JOBS.items():
        command = f"fio --name={name} {options} --verify=crc32c --verify_state_save=0"
        with context.time_phase(f"save_{name}"):
            run_command(context.save_directory, f"{command} --do_verify=0 --end_fsync=1")
        with context.time_phase(f"load_{name}"):
            run_command(context.load_directory, f"{command} --verify_only")

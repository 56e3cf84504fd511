#!/usr/bin/env python3
"""Shows that a fault test can fail: removes one safeguard at a time and expects COMMAND to fail.

The source tree is never changed. COMMAND runs in a temporary copy, first without a mutation.
"""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import NamedTuple

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]


class Mutation(NamedTuple):
    """Replaces `original`, which must occur exactly once in `path`."""

    path: str
    original: str
    replacement: str


MUTATIONS = {
    # A data drive acknowledges appends without a flush.
    "data-flush": Mutation(
        "crates/storage/src/worker.rs",
        "(self.health.check_command(self.device.flush()).await).is_none()",
        "false",
    ),
    # A shard accepts a commit to a sealed segment.
    "lease-fence": Mutation(
        "crates/metadata/src/state/tables/segments/mod.rs",
        "self.find_open_segment(lease.segment).is_some()",
        "self.segments.contains_key(&lease.segment)",
    ),
    # A shard executes a retried request again.
    "retry-fence": Mutation(
        "crates/metadata/src/state/tables/sessions.rs",
        "self.results.get(&(id.session, id.sequence)).cloned()",
        "None",
    ),
    # A shard accepts the cleaner's copy of bytes that have been overwritten since.
    "relocation-check": Mutation(
        "crates/metadata/src/state/tables/extents/editor.rs",
        "source.clip_to_range(range.clone())? == overlap",
        "true",
    ),
    # A read returns blocks without checking their writer's hash.
    "read-hash": Mutation(
        "crates/erasure/src/block.rs",
        "!block.is_some_and(|block| verify_hash(address, block))",
        "!block.is_some_and(|_: &Block| true)",
    ),
}


def copy_source(directory: Path) -> None:
    """Copies the files that git tracks or would add."""
    command = ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard"]
    listing = subprocess.check_output(command, cwd=SOURCE_DIRECTORY, text=True)
    for name in filter(None, listing.split("\0")):
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(SOURCE_DIRECTORY / name, directory / name)


def run_test(directory: Path, build: str, command: list[str]) -> bool:
    """Returns whether `command` passes. A failed build is an error, not a caught mutation."""
    environment = os.environ | {"CARGO_TARGET_DIR": str(directory / "target")}
    subprocess.run(build, shell=True, cwd=directory, env=environment, check=True)
    result = subprocess.run(command, cwd=directory, env=environment, check=False)
    return result.returncode == 0


def check_mutations() -> None:
    """Exits unless every mutation applies to the source. `.ci/run` calls this."""
    for name, (path, original, _) in MUTATIONS.items():
        count = (SOURCE_DIRECTORY / path).read_text().count(original)
        if count != 1:
            sys.exit(f"{name}: {path} has {original!r} {count} times, expected 1")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", required=True, help="the shell command that builds the test")
    parser.add_argument(
        "--mutation",
        action="append",
        choices=MUTATIONS,
        help="repeatable; the default is all",
    )
    parser.add_argument("command", nargs="+", metavar="COMMAND")
    arguments = parser.parse_args()
    names: list[str] = arguments.mutation or list(MUTATIONS)
    check_mutations()
    missed_names = []
    with tempfile.TemporaryDirectory(prefix="shinglefs-mutations-") as temporary:
        directory = Path(temporary)
        copy_source(directory)
        if not run_test(directory, arguments.build, arguments.command):
            sys.exit("the command fails without a mutation")
        for name in names:
            path, original, replacement = MUTATIONS[name]
            source = (directory / path).read_text()
            (directory / path).write_text(source.replace(original, replacement))
            is_missed = run_test(directory, arguments.build, arguments.command)
            (directory / path).write_text(source)
            print(f"mutation {name}: {'MISSED' if is_missed else 'caught'}", flush=True)
            if is_missed:
                missed_names.append(name)
    if missed_names:
        sys.exit(f"the command passes with these mutations: {missed_names}")


if __name__ == "__main__":
    main()

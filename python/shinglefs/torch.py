"""A storage writer for torch.distributed.checkpoint.

Invariant: no collective save changes or removes a file that the metadata names. A save writes new
data files, replaces the metadata with one rename, and only then removes the earlier data files. Of
overlapping saves, only the one that has started last can do that.
"""

from __future__ import annotations

import dataclasses
import fcntl
import os
import re
import threading
import uuid
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path
from typing import IO, Any

from torch.distributed.checkpoint import FileSystemWriter, Metadata, SavePlan, SavePlanner
from torch.distributed.checkpoint.filesystem import FileSystem
from torch.distributed.checkpoint.storage import WriteResult
from torch.futures import Future

from shinglefs import _create_file, create_file

__all__ = ["CheckpointWriter"]

_DATA_NAME = re.compile(r"__\d+_(?:[0-9a-f]{16}_)?\d+\.distcp")
# A save without collectives has one for each rank.
_METADATA_NAME = re.compile(r"(?:__\d+)?\.metadata")
_GLOBAL_METADATA_NAME = ".metadata"
# It has the id of the latest save, until that completes.
_LOCK_NAME = ".save.lock"


class _AtomicFileSystem(FileSystem):  # type: ignore[misc]
    # The earlier data file whose permissions the new ones get.
    template_name: str | None = None

    def create_stream(
        self, path: str | os.PathLike[str], mode: str
    ) -> AbstractContextManager[IO[Any]]:
        if mode != "wb":
            return super().create_stream(path, mode)  # type: ignore[no-any-return]
        if _DATA_NAME.fullmatch(Path(path).name):
            # A rank of an abandoned save may still be running.
            return _create_file(path, may_replace=False, template_name=self.template_name)
        return create_file(path)

    def rm_file(self, path: str | os.PathLike[str]) -> None:
        """Keeps the metadata until the rename that follows replaces it."""
        if not _METADATA_NAME.fullmatch(Path(path).name):
            super().rm_file(path)


@contextmanager
def _lock_directory(directory: Path) -> Iterator[IO[str]]:
    """Excludes other hosts too, unlike a lock of the directory itself."""
    path = directory / _LOCK_NAME
    while True:
        with path.open("a+") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            is_current = False
            with suppress(FileNotFoundError):
                is_current = os.path.samestat(path.stat(), os.fstat(file.fileno()))
            if is_current:
                file.seek(0)
                yield file
                return


def _remove_files(directory: Path, names: set[str]) -> None:
    if not names:
        return
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        # Another filesystem could persist the removals before the rename of the metadata.
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
    for name in names:
        (directory / name).unlink(missing_ok=True)


def _list_names(directory: Path, *patterns: re.Pattern[str]) -> set[str]:
    names = (path.name for path in directory.iterdir())
    return {name for name in names if any(pattern.fullmatch(name) for pattern in patterns)}


def _list_unused_names(directory: Path) -> set[str]:
    names = _list_names(directory, _DATA_NAME, _METADATA_NAME)
    for name in list(filter(_METADATA_NAME.fullmatch, names)):
        # A search runs no code of the pickle, unlike a load.
        text = (directory / name).read_bytes().decode("latin-1")
        names -= {name, *_DATA_NAME.findall(text)}
    return names


class CheckpointWriter(FileSystemWriter):  # type: ignore[misc]
    """Writes each file with `shinglefs.create_file`.

    It has the parameters and the format of FileSystemWriter, so the default reader loads its files.
    After a failed collective save, the directory has its earlier checkpoint or the whole new one.
    """

    def __init__(self, path: str | os.PathLike[str], *arguments: Any, **options: Any) -> None:  # noqa: ANN401
        super().__init__(path, *arguments, **options)
        self.fs = _AtomicFileSystem()
        # By thread, because the saves of `async_save` can overlap on one writer.
        self._lock_ids: dict[int, str] = {}

    def prepare_global_plan(self, plans: list[SavePlan]) -> list[SavePlan]:
        """Removes the data files of failed saves."""
        directory = Path(self.path)
        if self.use_collectives:
            with _lock_directory(directory) as lock_file:
                lock_id = self._lock_ids[threading.get_ident()] = uuid.uuid4().hex
                lock_file.truncate(0)
                print(lock_id, end="", file=lock_file, flush=True)
                _remove_files(directory, _list_unused_names(directory))
        else:
            # Each rank publishes separately. A failed save must not load with its earlier files.
            for name in _GLOBAL_METADATA_NAME, f"__{self.rank}.metadata":
                (directory / name).unlink(missing_ok=True)
        return super().prepare_global_plan(plans)  # type: ignore[no-any-return]

    def write_data(self, plan: SavePlan, planner: SavePlanner) -> Future[list[WriteResult]]:
        """Chooses the names here, because a planner's cache would repeat those of a global plan."""
        directory, prefix = Path(self.path), plan.storage_data.prefix
        template_name = None
        if any(
            (directory / name).exists() for name in (_GLOBAL_METADATA_NAME, f"{prefix}0.distcp")
        ):
            names = _list_names(directory, _DATA_NAME)
            template_name = max(names, key=lambda name: name.startswith(prefix), default=None)
            prefix += f"{uuid.uuid4().hex[-16:]}_"
        self.fs.template_name = template_name
        storage_data = dataclasses.replace(plan.storage_data, prefix=prefix)
        results = super().write_data(dataclasses.replace(plan, storage_data=storage_data), planner)
        # PyTorch 2.10 only prints the exception of a thread.
        if (written_count := len(results.wait())) < len(plan.items):
            raise RuntimeError(
                f"a thread has failed after {written_count} of {len(plan.items)} items were "
                f"written to {directory}"
            )
        return results

    def finish(self, metadata: Metadata, results: list[list[WriteResult]]) -> None:
        directory = Path(self.path)
        new_names = {result.storage_data.relative_path for rank in results for result in rank}
        if not self.use_collectives:
            super().finish(metadata, results)
            names = _list_names(directory, _DATA_NAME) - new_names
            _remove_files(directory, {name for name in names if name.startswith(f"__{self.rank}_")})
            return
        # A caller of the single steps may finish a save on another thread.
        lock_id = self._lock_ids.pop(threading.get_ident(), None) or self._lock_ids.popitem()[1]
        with _lock_directory(directory) as lock_file:
            if lock_file.read() != lock_id:
                raise FileExistsError(f"a later save to {directory} has superseded this one")
            super().finish(metadata, results)
            names = _list_names(directory, _DATA_NAME, _METADATA_NAME)
            _remove_files(directory, names - new_names - {_GLOBAL_METADATA_NAME})
            (directory / _LOCK_NAME).unlink()

"""A storage writer for torch.distributed.checkpoint."""

from __future__ import annotations

import os
from contextlib import AbstractContextManager
from typing import IO, Any

from torch.distributed.checkpoint import FileSystemWriter
from torch.distributed.checkpoint.filesystem import FileSystem

from shinglefs import create_file

__all__ = ["CheckpointWriter"]


class _AtomicFileSystem(FileSystem):  # type: ignore[misc]
    def create_stream(
        self, path: str | os.PathLike[str], mode: str
    ) -> AbstractContextManager[IO[Any]]:
        return create_file(path) if mode == "wb" else super().create_stream(path, mode)


class CheckpointWriter(FileSystemWriter):  # type: ignore[misc]
    """Writes each file with `shinglefs.create_file`.

    It has the parameters and the format of FileSystemWriter, so the default reader loads its files.
    """

    def __init__(self, path: str | os.PathLike[str], *arguments: Any, **options: Any) -> None:  # noqa: ANN401
        super().__init__(path, *arguments, **options)
        self.fs = _AtomicFileSystem()

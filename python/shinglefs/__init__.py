"""Creates files atomically, without the kernel's lock of their directory.

That lock serializes a host's creates and renames in one directory. An O_TMPFILE needs none, and
neither does the request with which shinglefs names it.
"""

from __future__ import annotations

import errno
import os
import uuid
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import BinaryIO

__all__ = ["create_file"]

_LINK_XATTR = "system.shinglefs.link"


def _link_file(descriptor: int, directory_descriptor: int, name: str) -> None:
    """Gives an O_TMPFILE a name in its directory. Raises FileExistsError if that name exists."""
    try:
        os.setxattr(descriptor, _LINK_XATTR, os.fsencode(name))
    except OSError as error:
        # It is another filesystem, or the mount cannot verify the caller's permissions.
        if error.errno not in (errno.EOPNOTSUPP, errno.EACCES):
            raise
        os.link(f"/proc/self/fd/{descriptor}", name, dst_dir_fd=directory_descriptor)


def _replace_file(descriptor: int, directory_descriptor: int, name: str) -> None:
    temporary_name = f".{uuid.uuid4().hex}.tmp"
    _link_file(descriptor, directory_descriptor, temporary_name)
    try:
        os.replace(
            temporary_name, name, src_dir_fd=directory_descriptor, dst_dir_fd=directory_descriptor
        )
    except (IsADirectoryError, PermissionError):
        os.unlink(temporary_name, dir_fd=directory_descriptor)
        raise


@contextmanager
def create_file(path: str | os.PathLike[str]) -> Iterator[BinaryIO]:
    """Yields a stream whose bytes replace `path`, atomically and durably, at the end of the block.

    After an exception in the block, or the end of the process, `path` is unchanged and no other
    file remains. The caller may close the stream. The filesystem must support O_TMPFILE.
    """
    directory, name = Path(path).parent, Path(path).name
    with ExitStack() as stack:
        directory_descriptor = os.open(directory, os.O_PATH | os.O_DIRECTORY)
        stack.callback(os.close, directory_descriptor)
        descriptor = os.open(".", os.O_TMPFILE | os.O_WRONLY, 0o666, dir_fd=directory_descriptor)
        stack.callback(os.close, descriptor)
        with open(descriptor, "wb", closefd=False) as stream:
            yield stream
        os.fsync(descriptor)
        try:
            _link_file(descriptor, directory_descriptor, name)
        except FileExistsError:
            _replace_file(descriptor, directory_descriptor, name)

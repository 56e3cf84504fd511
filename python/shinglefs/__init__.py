"""Creates files atomically, without the kernel's lock of their directory.

That lock serializes a host's creates and renames in one directory. An O_TMPFILE needs none, and
neither does the request with which shinglefs names it.
"""

from __future__ import annotations

import errno
import io
import os
import stat
import uuid
from collections.abc import Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any, BinaryIO

__all__ = ["create_file"]

_LINK_XATTR = "system.shinglefs.link"
_ACL_XATTR = "system.posix_acl_access"
# The `st_blksize` of a new file, which `open` would use.
_BUFFER_BYTES = 1 << 20
_NO_ACL_ERRNOS = errno.ENODATA, errno.EOPNOTSUPP


class _CheckedFile(io.FileIO):
    """Keeps the error of a write, which the finalizer of a wrapping stream would discard."""

    write_error: OSError | None = None
    _is_descriptor_shared = False
    # The highest target of a `seek` since `fileno` and the last truncation.
    _seek_offset = 0

    def write(self, data: Any, /) -> int:  # noqa: ANN401
        try:
            return super().write(data)
        except OSError as error:
            self.write_error = error
            raise

    def fileno(self) -> int:
        self._is_descriptor_shared = True
        return super().fileno()

    def seek(self, offset: int, whence: int = os.SEEK_SET, /) -> int:
        offset = super().seek(offset, whence)
        if self._is_descriptor_shared:
            self._seek_offset = max(self._seek_offset, offset)
        return offset

    def truncate(self, size: int | None = None, /) -> int:
        self._seek_offset = 0
        return super().truncate(size)

    def check_writes(self, descriptor: int) -> None:
        """NumPy writes through `fileno`, ignores an error of its last block, and seeks past it."""
        if self.write_error:
            raise self.write_error
        if self._seek_offset and self._seek_offset > os.fstat(descriptor).st_size:
            raise OSError(errno.EIO, "A write through fileno() is incomplete")


@contextmanager
def _name_path_in_errors(path: str | os.PathLike[str]) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno is None:
            raise
        raise OSError(error.errno, error.strerror, os.fspath(path)) from error


def _link_file(descriptor: int, directory_descriptor: int, name: str) -> None:
    """Gives an O_TMPFILE a name in its directory. Raises FileExistsError if that name exists."""
    try:
        os.setxattr(descriptor, _LINK_XATTR, os.fsencode(name))
    except OSError as error:
        # It is another filesystem, or the mount cannot verify the caller's permissions.
        if error.errno not in (errno.EOPNOTSUPP, errno.EACCES):
            raise
        os.link(f"/proc/self/fd/{descriptor}", name, dst_dir_fd=directory_descriptor)


def _try_change_owner(descriptor: int, uid: int, gid: int) -> bool:
    try:
        os.fchown(descriptor, uid, gid)
    except OSError as error:
        # EINVAL stands for an id that the user namespace does not map.
        if error.errno not in (errno.EPERM, errno.EINVAL):
            raise
        return False
    return True


def _read_permissions(
    directory_descriptor: int, name: str
) -> tuple[os.stat_result, bytes | None] | None:
    """Returns the status and the access ACL of `name`, or None unless it is a regular file."""
    try:
        status = os.stat(name, dir_fd=directory_descriptor)
    except OSError as error:
        # The name has been removed, or is a symbolic link without a usable target.
        if error.errno not in (errno.ENOENT, errno.ELOOP, errno.ENOTDIR, errno.EACCES):
            raise
        return None
    if not stat.S_ISREG(status.st_mode):
        return None
    try:
        return status, os.getxattr(f"/proc/self/fd/{directory_descriptor}/{name}", _ACL_XATTR)
    except OSError as error:
        if error.errno not in (*_NO_ACL_ERRNOS, errno.ENOENT):
            raise
        return status, None


def _set_permissions(descriptor: int, source: os.stat_result, acl: bytes | None) -> None:
    """Sets the mode of `source` and `acl`, and its group and owner if the caller may."""
    created = os.fstat(descriptor)
    mode = source.st_mode & 0o777
    if source.st_gid != created.st_gid and not _try_change_owner(descriptor, -1, source.st_gid):
        # Members of either group change their class, and must gain no access by that.
        common_bits = 0 if acl else mode >> 3 & mode & 0o7
        mode, acl = mode & 0o700 | common_bits << 3 | common_bits, None
    try:
        if acl:
            os.setxattr(descriptor, _ACL_XATTR, acl)
        else:
            # The new file may have inherited the default ACL of its directory.
            os.removexattr(descriptor, _ACL_XATTR)
    except OSError as error:
        if acl or error.errno not in _NO_ACL_ERRNOS:
            raise
    if acl or mode != stat.S_IMODE(created.st_mode):
        os.fchmod(descriptor, mode)
    if source.st_uid != created.st_uid:
        _try_change_owner(descriptor, source.st_uid, -1)


def _copy_permissions(descriptor: int, directory_descriptor: int, name: str) -> None:
    if permissions := _read_permissions(directory_descriptor, name):
        _set_permissions(descriptor, *permissions)


def _replace_file(descriptor: int, directory_descriptor: int, name: str) -> None:
    _copy_permissions(descriptor, directory_descriptor, name)
    temporary_name = f".{uuid.uuid4().hex}.tmp"
    try:
        _link_file(descriptor, directory_descriptor, temporary_name)
        os.replace(
            temporary_name, name, src_dir_fd=directory_descriptor, dst_dir_fd=directory_descriptor
        )
    except BaseException:
        # This includes the exception of a signal handler.
        with suppress(OSError):
            os.unlink(temporary_name, dir_fd=directory_descriptor)
        raise


def create_file(path: str | os.PathLike[str]) -> AbstractContextManager[BinaryIO]:
    """Yields a stream whose bytes replace `path`, atomically and durably, at the end of the block.

    After an exception in the block, a failed write, or the end of the process, `path` is unchanged
    and no other file remains. Only a process that dies without an exception during the final
    rename over an existing file can leave a complete `.*.tmp`. A replaced file keeps its mode and
    ACL, and its owner and group if the caller may set them. The caller may close the stream. The
    filesystem must support O_TMPFILE.
    """
    return _create_file(path, may_replace=True, template_name=None)


@contextmanager
def _create_file(
    path: str | os.PathLike[str], *, may_replace: bool, template_name: str | None
) -> Iterator[BinaryIO]:
    """The file gets the permissions of `template_name` in its directory, if that exists."""
    directory, name = Path(path).parent, Path(path).name
    with ExitStack() as stack:
        with _name_path_in_errors(path):
            directory_descriptor = os.open(directory, os.O_PATH | os.O_DIRECTORY)
            stack.callback(os.close, directory_descriptor)
            flags = os.O_TMPFILE | os.O_WRONLY
            descriptor = os.open(".", flags, 0o666, dir_fd=directory_descriptor)
            stack.callback(os.close, descriptor)
        file = _CheckedFile(descriptor, "wb", closefd=False)
        with io.BufferedWriter(file, _BUFFER_BYTES) as stream:
            yield stream
            with _name_path_in_errors(path):
                stream.close()
        with _name_path_in_errors(path):
            file.check_writes(descriptor)
            if template_name:
                _copy_permissions(descriptor, directory_descriptor, template_name)
            os.fsync(descriptor)
            try:
                _link_file(descriptor, directory_descriptor, name)
            except FileExistsError:
                if not may_replace:
                    raise
                _replace_file(descriptor, directory_descriptor, name)

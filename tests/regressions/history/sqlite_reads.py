"""Observes the failed reads of SQLite, which reports some `EIO` as a malformed database."""

import _sqlite3
import ctypes
import functools

READ_FUNCTION = ctypes.CFUNCTYPE(
    ctypes.c_ssize_t, ctypes.c_int, ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int64, use_errno=True
)
SETTER_FUNCTION = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_char_p, READ_FUNCTION)
# The offset of `xSetSystemCall` in `struct sqlite3_vfs`, with pointers of 64 bits.
SETTER_OFFSET = 144
call_pread = READ_FUNCTION(("pread64", ctypes.CDLL(None)))
# The error number of each failed read.
read_errors: list[int] = []


@READ_FUNCTION
def observe_read(descriptor, address, length_bytes, offset):
    if (result := call_pread(descriptor, address, length_bytes, offset)) < 0:
        read_errors.append(ctypes.get_errno())
    return result


@functools.cache
def install_read_observer() -> None:
    library = ctypes.CDLL(getattr(_sqlite3, "__file__", None))
    library.sqlite3_vfs_find.restype = ctypes.c_void_p
    vfs = library.sqlite3_vfs_find(None)
    set_system_call = SETTER_FUNCTION(ctypes.c_void_p.from_address(vfs + SETTER_OFFSET).value or 0)
    for name in (b"pread", b"pread64"):
        assert set_system_call(vfs, name, observe_read) == 0, f"SQLite has no system call {name!r}"

"""Takes a system call from the scenario and from all processes that it starts."""

import ctypes
import errno
import struct

from harness.libc import LIBC

PR_SET_SECCOMP, SECCOMP_MODE_FILTER, SYS_FSOPEN = 22, 2, 430
LOAD_WORD, JUMP_IF_EQUAL, RETURN = 0x20, 0x15, 0x06
RETURN_ERRNO, RETURN_ALLOW = 0x0005_0000, 0x7FFF_0000


def disable_fsopen() -> None:
    """A detached mount then cannot mount its connection again, like one without root."""
    instructions = [
        (LOAD_WORD, 0, 0, 0),
        (JUMP_IF_EQUAL, 0, 1, SYS_FSOPEN),
        (RETURN, 0, 0, RETURN_ERRNO | errno.ENOSYS),
        (RETURN, 0, 0, RETURN_ALLOW),
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *row) for row in instructions))
    program = struct.pack("HP", len(instructions), ctypes.addressof(code))
    assert LIBC.prctl(PR_SET_SECCOMP, ctypes.c_ulong(SECCOMP_MODE_FILTER), program, 0, 0) == 0

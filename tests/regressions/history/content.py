"""File contents that identify their writer and generation."""

import random
import struct
import zlib

from harness.files import MIB
from history.recording import check_condition

POOL = random.Random(1).randbytes(16 * MIB).replace(b"\0", b"\1")


def make_content(key, generation, size):
    header = struct.pack("<QQQ", key, generation, size)
    offset = zlib.crc32(header) % (8 * MIB)
    return header + POOL[offset : offset + size - 24]


def parse_content(data):
    key, generation, size = struct.unpack_from("<QQQ", data[:24].ljust(24, b"\0"))
    return (
        (key, generation)
        if size == len(data) >= 24 and data == make_content(key, generation, size)
        else None
    )


def describe_difference(actual, expected):
    indexes = [
        index
        for index, (left, right) in enumerate(zip(actual, expected, strict=False))
        if left != right
    ]
    return (
        f"length {len(actual)}, expected {len(expected)}; {len(indexes)} bytes differ in "
        f"{indexes[:1]}..{indexes[-1:]}, "
        f"{sum(actual[index] == 0 for index in indexes)} are zero, "
        f"{sum(expected[index] == 0 for index in indexes)} should be"
    )


def check_bytes(actual, expected, description):
    check_condition(
        actual == expected, lambda: f"{description}: {describe_difference(actual, expected)}"
    )

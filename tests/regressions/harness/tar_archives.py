"""Builds tar archives field by field, also in encodings that no installed writer produces."""

BLOCK_BYTES = 512
END_BLOCKS = bytes(2 * BLOCK_BYTES)
MAGICS = {"v7": b"", "ustar": b"ustar\x0000", "gnu": b"ustar  \0"}
# The offset and the length of each field.
FIELDS = {
    "name": (0, 100),
    "mode": (100, 8),
    "uid": (108, 8),
    "gid": (116, 8),
    "size": (124, 12),
    "mtime": (136, 12),
    "type": (156, 1),
    "link_name": (157, 100),
    "magic": (257, 8),
    "user_name": (265, 32),
    "group_name": (297, 32),
    "major": (329, 8),
    "minor": (337, 8),
    "prefix": (345, 155),
    "sparse_map": (386, 96),
    "real_size": (483, 12),
}
CHECKSUM_OFFSET = 148
# Each encodes `number` in a field of `length` bytes.
NUMBER_ENCODINGS = {
    "zeros and NUL": lambda number, length: b"%0*o\0" % (length - 1, number),
    "zeros and space": lambda number, length: b"%0*o " % (length - 1, number),
    "no terminator": lambda number, length: b"%0*o" % (length, number),
    "leading spaces": lambda number, length: b"%*o " % (length - 1, number),
    "trailing spaces": lambda number, length: b"%-*o" % (length, number),
    "bytes after NUL": lambda number, length: (b"%o\0" % number).ljust(length, b"?")[:length],
    "leading NUL": lambda number, length: b"\0%0*o" % (length - 1, number),
    "base 256": lambda number, length: (
        (b"\xff" if number < 0 else b"\x80") + number.to_bytes(length - 1, signed=True)
    ),
}


def pad_to_block(data):
    return data + bytes(-len(data) % BLOCK_BYTES)


def build_member(
    name, data=b"", encoding="zeros and NUL", checksum_format=b"%06o\0 ", is_signed=False, **fields
):
    """A value of `fields` is a number, which gets `encoding`, or the bytes of the field."""
    defaults = {"name": name, "mode": 0o640, "uid": 1001, "gid": 1002, "size": len(data)}
    defaults |= {"mtime": 1_500_000_000, "type": b"0", "magic": MAGICS["ustar"]}
    header = bytearray(BLOCK_BYTES)
    for field, value in (defaults | fields).items():
        offset, length = FIELDS[field]
        encoded = NUMBER_ENCODINGS[encoding](value, length) if isinstance(value, int) else value
        assert len(encoded) <= length, (field, encoded)
        header[offset : offset + len(encoded)] = encoded
    checksum = sum(memoryview(header).cast("b" if is_signed else "B")) + 8 * ord(" ")
    header[CHECKSUM_OFFSET : CHECKSUM_OFFSET + 8] = checksum_format % checksum
    return bytes(header) + pad_to_block(data)


def build_record(keyword, value, separator=b" "):
    text = b"%s%s=%s\n" % (separator, keyword.encode(), value)
    length = len(text) + len(str(len(text) + len(str(len(text)))))
    return b"%d%s" % (length, text)


def build_records(member_type=b"x", **records):
    data = b"".join(build_record(keyword, value) for keyword, value in records.items())
    return build_member(b"PaxHeader", data, type=member_type)


def build_long_name(name, member_type=b"L"):
    return build_member(b"././@LongLink", name + b"\0", type=member_type, magic=MAGICS["gnu"])

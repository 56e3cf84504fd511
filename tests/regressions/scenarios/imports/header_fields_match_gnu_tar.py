# Bug: K412
"""`import` gives the tree that GNU tar extracts, for each encoding of each header field in the v7,
ustar, GNU and pax formats, and for each way to end an archive. It fails on a damaged archive.
"""

import os
import stat
import tarfile

from harness.commands import check_command
from harness.files import read_file, write_file
from harness.scenario import run_scenario
from harness.tar_archives import (
    END_BLOCKS,
    MAGICS,
    NUMBER_ENCODINGS,
    build_long_name,
    build_member,
    build_record,
    build_records,
)

BLANKS = {"NUL": bytes(8), "spaces and NUL": b"       \0", "space and NULs": b" " + bytes(7)}
FILE = build_member(b"implicit/file", b"content")
GNU = {"magic": MAGICS["gnu"]}
# No header has a time in this range, so it marks a directory that the archive does not describe.
CURRENT_TIMES = range(1_600_000_000, 4_000_000_000)


def build_all_types(directory, **fields):
    """Return one member of each type, below `directory`."""
    prefix = directory.encode() + b"/"
    members = [
        build_member(prefix, **{"type": b"5", "mode": 0o2750} | fields),
        build_member(prefix + b"file", b"x" * 700, **{"mode": 0o6755} | fields),
        build_member(prefix + b"link", type=b"1", link_name=prefix + b"file", **fields),
        build_member(prefix + b"symlink", type=b"2", link_name=b"file", **fields),
        build_member(prefix + b"fifo", type=b"6", **fields),
    ]
    for name, member_type in ((b"character", b"3"), (b"block", b"4")):
        numbers = {"major": 259, "minor": 70_000} | fields
        members.append(build_member(prefix + name, type=member_type, **numbers))
    return b"".join(members)


def list_field_cases():
    for name, magic in MAGICS.items():
        for encoding in NUMBER_ENCODINGS:
            yield f"{name}, {encoding}", build_all_types("d", magic=magic, encoding=encoding)
        for field in ("mode", "uid", "gid", "mtime", "major", "minor"):
            members = [
                build_all_types(directory, magic=magic, **{field: blank})
                for directory, blank in BLANKS.items()
            ]
            yield f"{name}, blank {field}", b"".join(members)
    yield "blank size", build_member(b"file", size=bytes(12))
    yield "type in mode", build_member(b"file", mode=0o100644)
    yield "owner names", build_member(b"file", user_name=b"root", group_name=b"root")
    yield "large ids", build_member(b"file", encoding="base 256", uid=2**32 - 2, gid=2**31)
    for seconds in (-1, -(2**31), 2**33):
        yield f"mtime {seconds}", build_member(b"file", encoding="base 256", mtime=seconds, **GNU)
    for checksum_format in (b"%6o\0 ", b"%07o\0", b"%07o ", b"%08o", b"%-8o"):
        yield f"checksum {checksum_format}", build_member(b"file", checksum_format=checksum_format)
    yield "signed checksum", build_member("é".encode() * 9, is_signed=True)


def list_name_cases():
    yield "full name", build_member(b"n" * 100, prefix=b"p" * 155)
    yield "full link name", build_member(b"symlink", type=b"2", link_name=b"t" * 100)
    yield "bytes after name", build_member(b"file\0junk", prefix=b"prefix\0junk")
    yield "invalid UTF-8", build_member(b"\xff\xfe\\")
    yield "redundant slashes", build_member(b"/./a//b/./file") + build_member(b"./", type=b"5")
    for magic in (*MAGICS.values(), b"ustar\0\0\0", b"ustar\0  "):
        yield f"prefix with {magic}", build_member(b"file", prefix=b"13000000000", magic=magic)
    long_link = build_long_name(b"t" * 300, b"K") + build_long_name(b"s" * 200)
    yield "long names", long_link + build_member(b"short", type=b"2", link_name=b"t", **GNU)
    yield "two long names", build_long_name(b"first") + build_long_name(b"last") + FILE
    yield "long name and path", build_records(path=b"record") + build_long_name(b"long") + FILE


def list_type_cases():
    for member_type in (b"\0", b"0", b"7"):
        yield f"directory of type {member_type}", build_member(b"d/", type=member_type, mode=0o711)
    for member_type in (b"\0", b"7", b"8", b"A", b"Z", b" "):
        yield f"file of type {member_type}", build_member(b"file", b"data", type=member_type)
    for member_type in b"12356":
        member = build_member(b"x", type=bytes([member_type]), size=99, link_name=b"implicit/file")
        yield f"size of type {member_type:c}", FILE + member + build_member(b"last", b"data")
    link = build_member(b"link", type=b"1", link_name=b"/implicit/file", mode=0o7, uid=5, mtime=9)
    yield "attributes of a hard link", FILE + link
    symlink = build_member(b"symlink", type=b"2", link_name=b"missing", mode=0o755)
    yield "link to symlink", symlink + build_member(b"link", type=b"1", link_name=b"symlink")
    yield "dump directory", build_member(b"d/", b"Yfile\0\0", type=b"D", mode=0o750, **GNU) + FILE
    yield "volume label", build_member(b"label", b"data", type=b"V", magic=b"") + FILE
    for encoding in ("leading spaces", "base 256"):
        sparse_map = b"".join(NUMBER_ENCODINGS[encoding](n, 12) for n in (4096, 512, 9000, 0))
        fields = {"sparse_map": sparse_map, "real_size": 9000, "encoding": encoding, **GNU}
        yield f"sparse, {encoding}", build_member(b"file", b"s" * 512, type=b"S", **fields)


def list_record_cases():
    records = {"path": b"p" * 200, "uid": b"3000000", "gid": b"007", "comment": b"a=b\n"}
    for member_type in (b"x", b"X"):
        yield f"records of type {member_type}", build_records(member_type, **records) + FILE + FILE
    for time in (b"1", b"1.", b"-1.5", b"1.000000001", b"1.1234567899", b"-0.25", b"8589934592"):
        yield f"mtime={time}", build_records(mtime=time) + FILE
    yield "size record", build_records(size=b"4") + build_member(b"file", b"data", size=0) + FILE
    yield "linkpath", build_records(linkpath=b"t" * 200) + build_member(b"symlink", type=b"2")
    yield "size of directory", build_records(size=b"9") + build_member(b"d", type=b"5") + FILE
    global_records = build_records(b"g", uid=b"7", mtime=b"8")
    yield "global records", global_records + build_records(uid=b"9") + build_member(b"a") + FILE
    yield "no records", build_records() + FILE
    for separator, trailer in ((b"\t", b""), (b"  ", b""), (b" ", bytes(30))):
        data = build_record("uid", b"9", separator) + trailer
        yield f"record {data}", build_member(b"PaxHeader", data, type=b"x") + FILE


def list_valid_archives():
    for list_cases in (list_field_cases, list_name_cases, list_type_cases, list_record_cases):
        yield from ((name, members + END_BLOCKS) for name, members in list_cases())
    yield "no member", END_BLOCKS
    for length in (0, 100, 512, 700, tarfile.RECORDSIZE):
        yield f"{length} end bytes", FILE + bytes(length)
    yield "bytes after end", FILE + END_BLOCKS + b"signature" * 1000


INVALID_ARCHIVES = {
    "empty stream": b"",
    "truncated header": FILE + FILE[:300],
    "truncated content": FILE[:515],
    "truncated skipped content": build_member(b"d/", b"Y" * 600, type=b"D", **GNU)[:1024],
    "records without member": FILE + build_records(path=b"lost"),
    "long name without member": FILE + build_long_name(b"lost"),
    "wrong checksum": FILE + b"X" + FILE[1:] + END_BLOCKS,
    "concatenated archives": (FILE + END_BLOCKS) * 2,
    "continued file": build_member(b"file", b"rest", type=b"M", **GNU) + END_BLOCKS,
    "negative size": build_member(b"file", encoding="base 256", size=-1) + END_BLOCKS,
    "negative uid": build_member(b"file", encoding="base 256", uid=-2) + END_BLOCKS,
} | {
    f"invalid {field}": build_member(b"device", type=b"3", **{field: b"12x\0"}) + END_BLOCKS
    for field in ("mode", "uid", "gid", "mtime", "major", "minor")
}


def describe_tree(root):
    entries = {}
    for directory, directory_names, file_names in os.walk(root):
        for path in (f"{directory}/{name}" for name in directory_names + file_names):
            status = os.lstat(path)
            entry = [oct(status.st_mode), status.st_uid, status.st_gid, status.st_rdev]
            entry.append(int(status.st_mtime) in CURRENT_TIMES or status.st_mtime_ns)
            if stat.S_ISLNK(status.st_mode):
                entry += [status.st_nlink, os.readlink(path)]
            elif stat.S_ISREG(status.st_mode):
                entry += [status.st_nlink, read_file(path)]
            entries[os.path.relpath(path, root)] = entry
    return entries


def check_archives(cluster):
    path, violations = f"{cluster.scratch_directory}/archive.tar", []
    os.umask(0o022)
    for index, (name, archive) in enumerate(list_valid_archives()):
        write_file(path, archive)
        os.mkdir(reference := f"{cluster.scratch_directory}/{index}")
        check_command(f"tar --numeric-owner --same-permissions -xf {path} -C {reference}")
        exit_status, output = cluster.run_import(path, f"/{index}")
        expected, actual = describe_tree(reference), describe_tree(f"{cluster.mounts[0]}/{index}")
        differences = [
            f"{key!r} is {actual.get(key)}, expected {expected.get(key)}"[:200]
            for key in expected | actual
            if actual.get(key) != expected.get(key)
        ]
        if exit_status or differences:
            violations.append(f"{name}: {differences[:1]} {output[-200:] if exit_status else ''}")
    for index, (name, archive) in enumerate(INVALID_ARCHIVES.items()):
        write_file(path, archive)
        exit_status, output = cluster.run_import(path, f"/invalid-{index}")
        if exit_status != 1:
            violations.append(f"{name}: exit_status={exit_status}, expected 1: {output[-200:]}")
    return violations


run_scenario(check_archives, nodes=5, mounts=1)

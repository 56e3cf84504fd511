"""Checks that only a failed read excuses SQLite's report of a malformed database."""

import errno
import json
import os
import sqlite3

import pytest

from history.recording import record_operation
from history.sqlite_reads import install_read_observer, read_errors
from history.state import context


@pytest.mark.parametrize(("has_read_error", "expected"), [(True, "EIO"), (False, "VIOLATION")])
def test_malformed_database_is_judged(tmp_path, has_read_error, expected):
    install_read_observer()
    read_errors.append(errno.EIO)  # That of an earlier operation excuses nothing.
    context.worker_index = 0
    context.history_descriptor = os.open(tmp_path / "history", os.O_CREAT | os.O_WRONLY)
    # SQLite opens the database with the lowest free descriptor.
    os.close(descriptor := os.open(os.devnull, os.O_RDONLY))
    connection = sqlite3.connect(tmp_path / "database", isolation_level=None)
    connection.executescript("create table numbers (number); pragma shrink_memory; begin")
    connection.execute("select * from sqlite_master").fetchall()
    if has_read_error:
        # No process maps the address of the table's page, so its read fails with EIO.
        os.dup2(os.open("/proc/self/mem", os.O_RDONLY), descriptor)
    else:
        os.pwrite(descriptor, b"\xff" * 4096, 4096)
    with record_operation("sqlite"):
        connection.execute("select * from numbers").fetchall()
    record = json.loads((tmp_path / "history").read_text())
    assert record["result"] == expected, record

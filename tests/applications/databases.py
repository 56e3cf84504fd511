"""Programs that rely on locks and overwrites: filelock, h5py and SQLite."""

import multiprocessing
import sqlite3
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import filelock
import h5py
import numpy

from context import Context

WRITER_COUNT = 4
UPDATES_PER_WRITER = 50
UPDATE_COUNT = WRITER_COUNT * UPDATES_PER_WRITER
LOCK_TIMEOUT_SECONDS = 300


def run_writers(context: Context, run_writer: Callable[[Path], None]) -> None:
    directories = [context.get_directory(index) for index in range(WRITER_COUNT)]
    with multiprocessing.get_context("fork").Pool(WRITER_COUNT) as pool, context.time_phase("save"):
        pool.map(run_writer, directories)


def increment_counter_file(directory: Path) -> None:
    for _ in range(UPDATES_PER_WRITER):
        with filelock.FileLock(directory / "counter.lock", timeout=LOCK_TIMEOUT_SECONDS):
            path = directory / "counter"
            path.write_text(str(int(path.read_text()) + 1))


def run_filelock(context: Context) -> None:
    (context.save_directory / "counter").write_text("0")
    run_writers(context, increment_counter_file)
    counter = int((context.load_directory / "counter").read_text())
    assert counter == UPDATE_COUNT, f"counter is {counter}, expected {UPDATE_COUNT}"


def run_h5py(context: Context) -> None:
    expected = numpy.random.default_rng(1).random((2048, 4096))
    load_path = context.load_directory / "data.h5"
    with context.time_phase("save"), h5py.File(context.save_directory / "data.h5", "w") as file:
        file.create_dataset("contiguous", data=expected)
        file.create_dataset("chunked", data=expected, chunks=(64, 256), fletcher32=True)
        for index in range(500):
            file[f"rows/{index}"] = expected[index, :100]
        try:
            h5py.File(load_path, "r").close()
        except OSError:
            pass
        else:
            assert load_path.samefile(file.filename), "the writer's lock did not exclude a reader"
    expected[100:200, 1000:2000] = 7
    with context.time_phase("update"), h5py.File(load_path, "r+") as file:
        for name in ["contiguous", "chunked"]:
            file[name][100:200, 1000:2000] = 7
    with context.time_phase("load"), h5py.File(context.save_directory / "data.h5", "r") as file:
        for name in ["contiguous", "chunked"]:
            assert numpy.array_equal(file[name], expected), f"dataset {name} differs"
        for index in range(500):
            assert numpy.array_equal(file[f"rows/{index}"], expected[index, :100])


def connect_database(directory: Path) -> closing[sqlite3.Connection]:
    path = directory / "data.sqlite"
    return closing(sqlite3.connect(path, timeout=LOCK_TIMEOUT_SECONDS, isolation_level=None))


def insert_rows(directory: Path) -> None:
    """Each transaction derives its row from the previous one, which any writer may have added."""
    with connect_database(directory) as connection:
        for _ in range(UPDATES_PER_WRITER):
            connection.execute("BEGIN IMMEDIATE")
            (row_count,) = connection.execute("SELECT count(*) FROM rows").fetchone()
            connection.execute("INSERT INTO rows VALUES (?, ?)", (row_count, f"{row_count}" * 900))
            connection.execute("COMMIT")


def run_sqlite(context: Context) -> None:
    with connect_database(context.save_directory) as connection:
        connection.execute("CREATE TABLE rows (id INTEGER PRIMARY KEY, content TEXT)")
    run_writers(context, insert_rows)
    with context.time_phase("load"), connect_database(context.load_directory) as connection:
        assert connection.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
        rows = connection.execute("SELECT * FROM rows ORDER BY id").fetchall()
    assert rows == [(index, f"{index}" * 900) for index in range(UPDATE_COUNT)]

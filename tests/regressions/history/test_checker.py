"""Checks that the checker reports violations, and excuses only what a recorded fault explains."""

import pytest

from history.checker import find_status_violations, find_violations

OPERATION = dict(name="append", start=10, end=11, since=10, mounts=[0], result="ok", detail="")
FAULT = dict(fault="worker_kill", names=["mount-1"], start=10, end=11, mounts=[1])
SAMPLE = dict(status="healthy", start=10, available=1 << 30)


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({}, []),
        (dict(result="EIO"), ["false EIO"]),
        (dict(result="EIO", mounts=[1]), []),
        (dict(result="ENOENT", mounts=[1]), ["false ENOENT"]),
        (dict(result="ENOSPC"), ["false ENOSPC"]),
        (dict(end=40), ["stall"]),
        (dict(result="VIOLATION", detail="atomic append: x", mounts=[1]), ["atomic append"]),
        (dict(result="VIOLATION", detail="lock order: x"), []),
        (
            dict(result="VIOLATION", detail="lock order: x", since=20, start=20, end=21),
            ["lock order"],
        ),
    ],
)
def test_operation_is_judged(changes, expected):
    assert [kind for kind, *_ in find_violations([OPERATION | changes, FAULT, SAMPLE])] == expected


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({}, []),
        (dict(lost_bytes=1), ["lost bytes"]),
        (dict(problems=["differs from"]), ["divergent replica"]),
        (dict(max_open_zone_count=129), ["open zones"]),
    ],
)
def test_status_sample_is_judged(changes, expected):
    assert [kind for kind, _ in find_status_violations([SAMPLE | changes])] == expected

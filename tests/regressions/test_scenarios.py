"""Runs each script in scenarios/ as one test. docs/internals/testing.md describes the markers."""

import fcntl
import os
import re
import subprocess
import sys
import time
import warnings
from pathlib import Path

import pytest

from harness.scenario import EXIT_CORRECT, EXIT_SKIPPED, EXIT_VIOLATION, VIOLATION_PREFIX

DIRECTORY = Path(__file__).parent
SLOW_SCRIPT_SPACING = 8
MIN_IDLE_FRACTION, IDLE_SAMPLE_SECONDS = 0.5, 0.5
# A host that other programs keep busy still starts a scenario after this many samples.
MAX_IDLE_SAMPLE_COUNT = 60
MARKER = re.compile(r"# (?P<kind>Expected|Possible) violation: (?P<pattern>.+)\n")


def get_name(script):
    return f"{script.parent.name}/{script.stem}"


def list_bug_ids(script):
    return re.findall(r"^# Bug: (K\d+)$", script.read_text(), re.M)


def list_scripts():
    """Return the slow scripts early, so that all of pytest's workers finish together."""
    scripts = {get_name(script): script for script in sorted(DIRECTORY.glob("scenarios/*/*.py"))}
    slow_names = (DIRECTORY / "slow_scenarios.txt").read_text().split()
    slow_scripts = [scripts.pop(name) for name in slow_names if name in scripts]
    # Most slow scripts take several cores, so they do not all start together.
    ordered_scripts = list(scripts.values())
    for index, script in enumerate(slow_scripts):
        ordered_scripts.insert(index * SLOW_SCRIPT_SPACING, script)
    return ordered_scripts


def measure_idle_fraction():
    """Time of niced processes is idle, and time that a hypervisor steals is not."""

    def read_ticks():
        ticks = list(map(int, Path("/proc/stat").read_text().split()[1:9]))
        return ticks[1] + ticks[3] + ticks[4], sum(ticks)

    idle_before, total_before = read_ticks()
    time.sleep(IDLE_SAMPLE_SECONDS)
    idle_after, total_after = read_ticks()
    return (idle_after - idle_before) / (total_after - total_before)


def wait_for_idle_cores():
    """Admit one scenario at a time. A fifth of the workers, and at least four, never wait."""
    worker_index = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    if worker_index < max(4, int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 0)) // 5):
        return
    with open(__file__) as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        for _ in range(MAX_IDLE_SAMPLE_COUNT):
            if measure_idle_fraction() >= MIN_IDLE_FRACTION:
                return


def judge_result(source, exit_status, output):
    """Return "passed", "skipped", "expected failure" or "failed"."""
    marker = MARKER.match(source)
    if exit_status == EXIT_SKIPPED:
        return "skipped"
    if exit_status == EXIT_CORRECT:
        return "failed" if marker and marker["kind"] == "Expected" else "passed"
    violations = re.findall(f"^{VIOLATION_PREFIX}(.*)", output, re.M)
    is_named = marker and all(re.search(marker["pattern"], text) for text in violations)
    return "expected failure" if exit_status == EXIT_VIOLATION and is_named else "failed"


def create_parameter(script):
    with warnings.catch_warnings(action="ignore", category=pytest.PytestUnknownMarkWarning):
        marks = [getattr(pytest.mark, bug_id) for bug_id in list_bug_ids(script)]
    return pytest.param(script, id=get_name(script), marks=marks)


@pytest.mark.parametrize("script", [create_parameter(script) for script in list_scripts()])
def test_scenario(script, tmp_path):
    wait_for_idle_cores()
    # A pipe would stay open as long as any descendant of the script exists.
    with (tmp_path / "output").open("w+", errors="replace") as file:
        exit_status = subprocess.call([sys.executable, "-u", script], stdout=file, stderr=file)
        file.seek(0)
        output = file.read().strip()
    print(output)
    last_line = output.rpartition("\n")[2][:300]
    match judge_result(script.read_text(), exit_status, output):
        case "skipped":
            pytest.skip(last_line)
        case "expected failure":
            pytest.xfail(last_line)
        case "failed" if exit_status == EXIT_CORRECT:
            pytest.fail("the scenario passes: delete its marker and its known issue")
        case "failed":
            pytest.fail(last_line, pytrace=False)


@pytest.mark.parametrize(
    ("kind", "exit_status", "output", "expected"),
    [
        ("Possible", EXIT_VIOLATION, "violation: 3 stalls", "expected failure"),
        ("Possible", EXIT_VIOLATION, "violation: wrong bytes", "failed"),
        ("Possible", EXIT_VIOLATION, "violation: wrong bytes\nviolation: 3 stalls", "failed"),
        ("Possible", EXIT_VIOLATION + 1, "error: 3 stalls", "failed"),
        ("Possible", EXIT_CORRECT, "correct", "passed"),
        ("Expected", EXIT_CORRECT, "correct", "failed"),
    ],
)
def test_marker_accepts_only_named_violation(kind, exit_status, output, expected):
    assert judge_result(f"# {kind} violation: ^\\d+ stalls$\n", exit_status, output) == expected


def test_manual_lists_marked_scenarios():
    pages = (DIRECTORY.parents[1] / name for name in ("README.md", "docs/reference/semantics.md"))
    listed_ids = {id for page in pages for id in re.findall(r"\bK\d+\b", page.read_text())}
    for script in list_scripts():
        if MARKER.match(script.read_text()):
            assert listed_ids.intersection(list_bug_ids(script)), get_name(script)


def test_each_script_has_a_directory():
    assert list(DIRECTORY.glob("scenarios/*.py")) == []

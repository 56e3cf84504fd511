"""Runs each script in scenarios/ as one test. docs/testing.md describes the markers."""

import re
import subprocess
import sys
import warnings
from pathlib import Path

import pytest

from harness.scenario import EXIT_CORRECT, EXIT_SKIPPED

SCRIPTS = sorted((Path(__file__).parent / "scenarios").glob("*.py"))
FAILURE_MARKER = "# Expected: failure"
INTERMITTENT_FAILURE_MARKER = "# Expected: failure in some runs"


def get_marker(script):
    first_line = script.read_text().partition("\n")[0]
    return first_line if first_line in (FAILURE_MARKER, INTERMITTENT_FAILURE_MARKER) else None


@pytest.mark.parametrize("script", SCRIPTS, ids=lambda script: script.stem)
def test_scenario(script, tmp_path):
    # A pipe would stay open as long as any descendant of the script exists.
    with (tmp_path / "output").open("w+", errors="replace") as file:
        exit_status = subprocess.call([sys.executable, "-u", script], stdout=file, stderr=file)
        file.seek(0)
        output = file.read().strip()
    print(output)
    marker, last_line = get_marker(script), output.rpartition("\n")[2][:300]
    if exit_status == EXIT_SKIPPED:
        pytest.skip(last_line)
    if marker and exit_status != EXIT_CORRECT:
        pytest.xfail(last_line)
    assert exit_status == EXIT_CORRECT, last_line
    assert marker != FAILURE_MARKER, "the scenario passes: delete its marker and its known issue"
    if marker:
        warnings.warn(f"{script.stem} is expected to fail in some runs, and passed", stacklevel=1)


def test_known_issues_list_expected_failures():
    known_issues = (Path(__file__).parents[2] / "docs/known-issues.md").read_text()
    failing_ids = {script.name.partition("_")[0] for script in SCRIPTS if get_marker(script)}
    assert failing_ids <= set(re.findall(r"\bK\d+\b", known_issues))

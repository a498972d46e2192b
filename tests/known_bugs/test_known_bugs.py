"""Runs the script of each open bug as a strict expected failure, and those in fixed/ as ordinary tests.

See README.md beside this file."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
from federation import ROOT, TAMSIN

HERE = Path(__file__).parent
SUPPORT = HERE / "support"
FIXED = HERE / "fixed"
# These take minutes, or depend on the machine's speed, memory or devices.
OVERLOAD = HERE / "overload"
RUNS_OVERLOAD = os.environ.get("TAMSIN_TEST_OVERLOAD") == "1"
FIXED_SCRIPTS = sorted(FIXED.rglob("*.py") if RUNS_OVERLOAD else FIXED.glob("*.py"))
SCRIPTS = sorted(script for script in HERE.glob("*/*.py") if script.parent not in (SUPPORT, FIXED))
# Each run gets a network, a /dev/shm and processes of its own, all of which end with it.
APART = ["unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc", "sh", "-c"]
PREPARE = 'ip link set lo up && mount -t tmpfs none /dev/shm && timeout --kill-after 10 600 "$@"'


class BugShown(Exception):
    """A script reached its own check, and that failed."""


def expected_failure(script: Path) -> object:
    is_run = script.parent != OVERLOAD or RUNS_OVERLOAD
    reason = "an open bug; see the README's known issues"
    mark = pytest.mark.xfail(strict=True, raises=BugShown, run=is_run, reason=reason)
    return pytest.param(script, id=script.stem, marks=mark)


def run_apart(script: Path) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        [*APART, PREPARE, "-", sys.executable, "-B", script],
        cwd=ROOT,
        env=os.environ | {"TAMSIN": str(TAMSIN), "PYTHONPATH": f"{SUPPORT}:{HERE.parent}"},
        capture_output=True,
        text=True,
        errors="replace",
        check=False,
    )


@pytest.mark.parametrize("script", FIXED_SCRIPTS, ids=lambda script: script.stem)
def test_fixed_bug(script: Path) -> None:
    done = run_apart(script)
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.mark.parametrize("script", [expected_failure(script) for script in SCRIPTS])
def test_known_bug(script: Path) -> None:
    done = run_apart(script)
    verdict = done.stdout.strip().rpartition("\n")[2]
    if done.returncode == 1 and verdict.startswith("BUG"):
        raise BugShown(verdict)
    print(done.stdout, done.stderr)
    assert done.returncode == 0, f"the script did not reach its check: {verdict}"


def test_each_open_bug_is_among_the_known_issues_or_the_limits() -> None:
    pages = "".join((ROOT / name).read_text() for name in ("README.md", "docs/limits.md"))
    linked = re.findall(r"\((?:\.\./)?(tests/known_bugs/\w+/\w+\.py)\)", pages)
    assert set(linked) == {str(script.relative_to(ROOT)) for script in SCRIPTS}

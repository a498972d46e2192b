"""Checks of a running federation with tools that we did not write: a browser, FHIR models, a webhook verifier."""

import subprocess
from collections.abc import Generator

import pytest
from federation import Federation, port_claims, release_ports

pytest_plugins = ["browsing", "identity_provider"]

LOG_LINES_SHOWN = 15


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item: pytest.Function) -> Generator[None, pytest.TestReport, pytest.TestReport]:
    """Shows the end of each node's log with a failure, since the folders are gone once the checks' machine is."""
    report = yield
    if report.failed and (folder := item.funcargs.get("tmp_path")):
        for log in sorted(folder.glob("net-*/*.log")):
            lines = log.read_text(errors="replace").splitlines()[-LOG_LINES_SHOWN:]
            report.sections.append((str(log.relative_to(folder)), "\n".join(lines)))
    return report


@pytest.fixture(autouse=True)
def ports():
    """Frees a test's ports after it, since the whole suite claims more than there are."""
    earlier_claims = len(port_claims)
    yield
    release_ports(earlier_claims)


@pytest.fixture
def federation(tmp_path):
    """Makes federations, `federation(sites, *init_flags)`, and stops them after the test."""
    made = []

    def make(sites, *flags):
        made.append(Federation(tmp_path / f"net-{len(made)}", sites, *flags))
        return made[-1]

    yield make
    for each in made:
        each.close()


@pytest.fixture
def strings(tmp_path, monkeypatch):
    """The folder through which a test directs tests/learners/puppet.py."""
    (tmp_path / "strings").mkdir()
    for name in ("STRINGS", "TAMSIN_WRITABLE"):
        monkeypatch.setenv(name, str(tmp_path / "strings"))
    return tmp_path / "strings"


@pytest.fixture
def mount():
    """Mounts a small disk, or binds a folder, until the test ends."""
    points = []

    def mount(point, folder=None):
        point.mkdir(exist_ok=True)
        what = ["--bind", folder] if folder else ["-t", "tmpfs", "-o", "size=64m,mode=700", "small-disk"]
        if subprocess.run(["mount", *what, point], capture_output=True, check=False).returncode != 0:
            pytest.skip("needs the right to mount a file system")
        points.append(point)
        return point

    yield mount
    for point in points:
        subprocess.run(["umount", "--lazy", point], capture_output=True, check=False)

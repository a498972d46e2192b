"""A site's machine hangs, a copy stands in for it, and the machine wakes."""

import shutil
import signal
import sys
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import requests
from browsing import token_of
from federation import ROOT, TAMSIN, Federation, eventually, free_ports


def stand_in_for_site_1(net: Federation) -> None:
    """Freezes site-1, and starts a copy of it as the node `copy`."""
    net.kill("site-1")
    shutil.copytree(net.folder / "site-1", net.folder / "copy")
    old, port = net.url("site-1").rsplit(":", 1)[1], free_ports(4)
    settings = net.folder / "copy/site.toml"
    settings.write_text(settings.read_text().replace(f":{old}", f":{port}"))
    net.nodes["copy"] = net.nodes["site-1"] | {"url": f"https://127.0.0.1:{port}"}
    # The program's file is then replaced, as an upgrade does before any node is restarted.
    program = shutil.copy(TAMSIN, net.folder / "program")
    net.wrapper = ("sh", "-c", 'shift && exec "$0" "$@"', str(program))
    net.start("site-1").settle()
    net.wrapper = ()
    Path(program).unlink()
    net.processes["site-1"].send_signal(signal.SIGSTOP)
    net.sites.append("copy")
    net.start("copy")
    eventually(lambda: net.call("copy", "/readyz").ok)


def test_a_woken_site_does_not_approve_a_draft_that_its_stand_in_has_cancelled(
    federation: Callable[..., Federation],
) -> None:
    net = federation(3)
    (net.folder / "site-1/mirror").mkdir()
    settings = net.folder / "site-1/site.toml"
    settings.write_text(f'mirror = "mirror"\n{settings.read_text()}[approval]\nabove = 3\n')
    officer = token_of(net, "bob")
    patients = [f"P{number}" for number in range(10)]
    net.start().load("site-1", patients)
    net.settle()
    draft = net.call("site-1", "/v1/erasures", json={"patient_ids": patients}).json()["draft"]
    stand_in_for_site_1(net)
    eventually(lambda: net.call("copy", f"/v1/drafts/{draft}/cancel", data=b"").ok)
    net.kill("copy")
    net.processes["site-1"].send_signal(signal.SIGCONT)

    def answer() -> int | None:
        url, headers = f"{net.url('site-1')}/v1/drafts/{draft}/approve", {"Authorization": f"Bearer {officer}"}
        status = requests.post(url, headers=headers, verify=net.folder / "ca.pem", timeout=60).status_code
        return status if status != 503 else None

    eventually(lambda: net.call("site-1", "/readyz").ok)
    assert eventually(answer) in (404, 409)
    assert net.persist("site-1", "/v1/status")["patients"] == 10
    assert "another process has run as this site" in (net.folder / "site-1.log").read_text()


def test_a_site_that_starts_again_leaves_no_zombie(federation: Callable[..., Federation]) -> None:
    worker = f"{sys.executable} -m tamsin.worker {ROOT}/python/examples/pipeline.py"
    net = federation(3, "--worker", worker).start()
    net.load("site-1", [f"P{number}" for number in range(40)])
    net.settle()
    # The site then needs a worker after its next start.
    shutil.rmtree(net.folder / "site-1/data/checkpoints")
    stand_in_for_site_1(net)
    workers = children_of(net.processes["site-1"].pid)
    assert workers
    net.kill("copy")
    net.processes["site-1"].send_signal(signal.SIGCONT)
    eventually(lambda: "another process has run as this site" in (net.folder / "site-1.log").read_text())
    eventually(lambda: not workers & children_of(net.processes["site-1"].pid))


def children_of(parent: int) -> set[str]:
    found = set()
    for status in Path("/proc").glob("[0-9]*/status"):
        with suppress(OSError):
            if f"\nPPid:\t{parent}\n" in status.read_text():
                found.add(status.parent.name)
    return found

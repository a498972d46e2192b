"""What a hub may do, and what it must not, while those who may know better are down."""

import json
import os
import re
import shutil
import signal
import time
from collections.abc import Callable
from pathlib import Path

from federation import Federation, eventually, free_ports, tamsin

STAY = {"hours": [{"hour": 1, "HR": 92}]}


def predicts(net: Federation, site: str) -> bool:
    return net.call(site, "/v1/predict", json=STAY).ok


def refuses_saying(net: Federation, site: str, words: str) -> None:
    def has_trouble() -> bool:
        assert not predicts(net, site)
        return words in (net.call(site, "/v1/status").json()["trouble"] or "")

    eventually(has_trouble)


def erase_while_the_hub_is_paused(net: Federation, tmp_path: Path) -> str:
    """A copy of the hub completes an erasure. The hub itself then goes on, and site-1 returns from a backup."""
    net.load("site-1", ["patient", "other"])
    net.settle()
    for site in net.sites:
        net.kill(site)
    backup = shutil.copytree(net.folder / "site-1/data", tmp_path / "backup")
    os.killpg(net.processes["hub-1"].pid, signal.SIGSTOP)
    paused_at = time.monotonic()

    copy = shutil.copytree(net.folder / "hub-1", net.folder / "hub-copy") / "hub.toml"
    settings = {file: file.read_text() for file in net.folder.glob("site-*/site.toml")}
    ports = re.findall(r'(?m)^\w*listen = ".*(:\d+")', copy.read_text())
    for number, port in enumerate(ports, free_ports(len(ports))):
        for file in [copy, *settings]:
            file.write_text(file.read_text().replace(port, f':{number}"'))
    net.launch("hub-copy")
    (erasure,) = net.start(*net.sites).erase("site-2", ["patient"], wait="complete")
    for node in ["hub-copy", *net.sites]:
        net.kill(node)

    for file, text in settings.items():
        file.write_text(text)
    shutil.rmtree(net.folder / "site-1/data")
    shutil.copytree(backup, net.folder / "site-1/data")
    net.witness("site-1").unlink()
    # No hypervisor is quicker than this.
    eventually(lambda: time.monotonic() > paused_at + 2)
    os.killpg(net.processes["hub-1"].pid, signal.SIGCONT)
    net.start("site-1")
    return erasure


def test_a_resumed_hub_serves_one_of_two_hospitals_nothing_until_it_has_heard_the_other(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(2, "--lease", "2s").start()
    erasure = erase_while_the_hub_is_paused(net, tmp_path)
    refuses_saying(net, "site-1", "start site-2")
    assert net.call("site-1", f"/v1/erasures/{erasure}").status_code == 503

    net.start("site-2")
    refuses_saying(net, "site-1", "rolled back")
    tamsin("recover", net.folder)
    assert net.persist("site-1", f"/v1/erasures/{erasure}")["id"] == erasure


def test_an_operators_word_gives_the_last_hospital_a_lease_again(
    federation: Callable[..., Federation],
) -> None:
    net = federation(3, "--lease", "2s").start()
    net.load("site-1", ["patient", "other"])
    net.settle()
    for site in net.sites:
        net.kill(site)
    os.killpg(net.processes["hub-1"].pid, signal.SIGSTOP)
    paused_at = time.monotonic()
    eventually(lambda: time.monotonic() > paused_at + 3)
    os.killpg(net.processes["hub-1"].pid, signal.SIGCONT)
    net.start("site-1")
    refuses_saying(net, "site-1", "--nothing-restored")
    tamsin("recover", net.folder / "site-1", "--nothing-restored")
    eventually(lambda: predicts(net, "site-1"))


def test_a_recovery_does_without_a_removed_hospital_that_is_switched_off(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(4, "--lease", "2s", "--approvals", "1").start()
    net.load("site-1", ["here", "other"])
    net.load("site-4", ["there", "another"])
    net.settle()
    tamsin("remove", net.folder / "site-1", "site-4", "--yes")
    net.erase("site-1", ["nobody"], wait="complete")
    for node in ("site-4", "hub-1"):
        net.kill(node)
    shutil.rmtree(net.folder / "hub-1/data")
    net.start("hub-1")
    eventually(lambda: "tamsin recover" in (net.call("site-1", "/v1/status").json()["trouble"] or ""))
    assert "The ledger is whole" in tamsin("recover", net.folder, "--without", "site-4")

    def verify(erasure: str) -> None:
        eventually(lambda: net.persist("site-1", f"/v1/erasures/{erasure}")["state"] == "complete")
        certificate = net.persist("site-1", f"/v1/erasures/{erasure}/certificate")
        (file := tmp_path / "certificate.json").write_text(json.dumps(certificate))
        tamsin("verify", file, "--trust", net.folder / "trust.json")

    here, there = net.erase("site-1", ["here", "there"])
    verify(here)
    assert net.persist("site-1", f"/v1/erasures/{there}")["waiting_for"] == ["site-4"]
    net.start("site-4")
    verify(there)

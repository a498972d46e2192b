"""What the logs and `tamsin status` tell an operator."""

import base64
import glob
import json
import os
import re
import shutil
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import requests
from federation import TAMSIN, Federation, eventually, free_ports, tamsin


def status(net: Federation) -> subprocess.CompletedProcess[str]:
    return subprocess.run([TAMSIN, "status", net.folder], capture_output=True, text=True, check=False)


def logged(net: Federation, node: str, words: str) -> list[dict]:
    lines = (net.folder / f"{node}.log").read_text().split("\n")[:-1]
    return [json.loads(line) for line in lines if words in line]


def test_the_release_is_the_same_wherever_it_is_told(federation: Callable[..., Federation]) -> None:
    net = federation(1).start()
    release = tamsin("--version").removeprefix("tamsin ").strip()
    pattern = r"(\S+) \(wire format (\d+), ledger vocabulary (\d+), folder format (\d+)\)"
    labels = 'version="{}",wire_format="{}",vocabulary="{}",folder_format="{}"'
    series = f"tamsin_build_info{{{labels.format(*re.fullmatch(pattern, release).groups())}}} 1"
    for node in net.nodes:
        assert series in eventually(lambda: net.call(node, "/metrics")).text
    eventually(lambda: f"release   {release}" in status(net).stdout)
    # Release 0718e156 reads format 4, and must refuse a folder on which this one has run.
    marks = (net.folder / "site-1/data").glob("written-by-*-format-*")
    assert max(int(mark.name.rpartition("-")[2]) for mark in marks) > 4


def test_a_site_says_when_it_loses_its_hub_and_when_that_is_over(
    federation: Callable[..., Federation],
) -> None:
    net = federation(1).start()
    net.load("site-1", [f"P{number}" for number in range(20)])
    eventually(lambda: logged(net, "site-1", "model answers at this site"))
    net.kill("hub-1")
    eventually(
        lambda: logged(net, "site-1", "has stopped answering") and logged(net, "site-1", "Connection refused")
    )
    said = eventually(lambda: (said := status(net)).stdout and said)
    assert said.returncode == 4 and "is it running" not in said.stdout
    assert re.search(r"site-1 cannot reach hub-1 at \S+: Connection refused", said.stdout), said.stdout

    answered, reached = (len(logged(net, "site-1", words)) for words in ["model answers", "that hub again"])
    net.start("hub-1")
    eventually(lambda: len(logged(net, "site-1", "model answers")) > answered)
    eventually(lambda: len(logged(net, "site-1", "that hub again")) > reached)


def test_a_hub_that_does_not_lead_is_named_only_while_it_is_down(
    federation: Callable[..., Federation],
) -> None:
    net = federation(1, "--hubs", "3").start()
    own = lambda: net.call("site-1", "/v1/status").json()
    follower = min({"hub-1", "hub-2", "hub-3"} - {eventually(lambda: own()["leader"])})
    net.kill(follower)
    eventually(lambda: list(own()["hubs_unreachable"]) == [follower])
    net.start(follower)
    eventually(lambda: own()["hubs_unreachable"] == {})


def test_in_a_halt_no_running_node_is_called_unreachable(federation: Callable[..., Federation]) -> None:
    net = federation(2).start()
    net.load("site-1", ["P1"])
    net.kill("hub-1")
    shutil.rmtree(net.folder / "hub-1/data")
    net.launch("hub-1")
    own = lambda: net.call("site-1", "/v1/status").json()
    eventually(lambda: "tamsin recover" in (own()["trouble"] or ""))
    command = [TAMSIN, "recover", net.folder / "site-1", "--nothing-restored", "--wait", "1s"]
    refused = subprocess.run(command, capture_output=True, text=True, check=False)
    assert refused.returncode != 0 and "start it, or go on" not in refused.stderr, refused.stderr
    time.sleep(4)  # An outage is named only after three seconds.
    eventually(lambda: own()["hubs_unreachable"] == {})


def test_a_removed_site_raises_no_alert_about_the_quorum(federation: Callable[..., Federation]) -> None:
    net = federation(3, "--approvals", "1").start()
    tamsin("remove", net.folder, "site-3", "--yes")
    eventually(lambda: "was removed" in (net.call("site-3", "/v1/status").json()["trouble"] or ""))
    metrics = lambda: net.call("site-3", "/metrics").text
    for _ in ("as it ran", "after a restart"):
        eventually(lambda: "\ntamsin_hubs 1\n" in (text := metrics()) and "tamsin_hubs_voting" not in text)
        net.kill("site-3")
        net.start("site-3")


def test_a_leaders_clock_that_is_days_off_is_named(federation: Callable[..., Federation]) -> None:
    net = federation(1)
    (library,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    net.wrapper = ("env", f"LD_PRELOAD={library}", "FAKETIME=+3d", "FAKETIME_DONT_FAKE_MONOTONIC=1")
    net.launch("hub-1")
    net.wrapper = ()
    net.start("site-1")
    (warning,) = eventually(lambda: logged(net, "site-1", "clock differs"))
    assert round(warning["ahead_seconds"] / 86400) == 3
    eventually(lambda: re.search(r"clock is [23]days.* ahead of this machine", status(net).stdout))


def test_a_full_etcd_is_named_in_its_own_words(federation: Callable[..., Federation], tmp_path: Path) -> None:
    first = free_ports(2)
    client, peer = (f"http://127.0.0.1:{port}" for port in (first, first + 1))
    flags = [
        f"--data-dir={tmp_path}/etcd",
        "--quota-backend-bytes=4000000",
        f"--initial-cluster=default={peer}",
    ]
    flags += [f"--listen-client-urls={client}", f"--advertise-client-urls={client}"]
    flags += [f"--listen-peer-urls={peer}", f"--initial-advertise-peer-urls={peer}"]
    with subprocess.Popen(["etcd", *flags], stderr=subprocess.DEVNULL) as etcd, requests.Session() as session:
        session.trust_env = False

        def is_full() -> bool:
            pair = {"key": os.urandom(6), "value": bytes(500_000)}
            body = {name: base64.b64encode(data).decode() for name, data in pair.items()}
            return "space exceeded" in session.post(f"{client}/v3/kv/put", json=body).text

        try:
            eventually(lambda: session.get(f"{client}/version").ok)
            net = federation(1, "--hubs", "3", "--etcd", client).start()
            net.load("site-1", ["P1"])
            eventually(is_full)
            causes = lambda: [line["error"] for line in logged(net, "hub-1", "cannot keep up")]
            is_right = lambda cause: "database space exceeded" in cause and "no quorum" not in cause
            # The hubs make what room they can, so the other program goes on filling it.
            eventually(lambda: is_full() and list(map(is_right, causes()[-3:])) == [True] * 3)
        finally:
            etcd.kill()


def test_a_hub_whose_name_leads_to_the_wrong_certificate_is_named(
    federation: Callable[..., Federation],
) -> None:
    net = federation(1, "--hubs", "3")
    settings = net.folder / "hub-1/hub.toml"
    before, _, after = settings.read_text().rpartition('host = "127.0.0.1", client_port')
    assert before
    # Another way to write this machine's address, for which no certificate was made.
    settings.write_text(f'{before}host = "::ffff:127.0.0.1", client_port{after}')
    for hub in ["hub-1", "hub-2", "hub-3"]:
        net.launch(hub)
    complaint = eventually(lambda: logged(net, "hub-1", "cannot reach a hub by its name"))[0]
    assert complaint["host"] == "::ffff:127.0.0.1" and "certificate" in complaint["error"]

"""The files in deploy/ for Prometheus and Grafana, with a real Prometheus that scrapes a real federation."""

import itertools
import json
import math
import re
import shutil
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
import requests
from cryptography import x509
from federation import PATIENCE_SECONDS, ROOT, Federation, eventually, free_ports

DASHBOARD = json.loads((ROOT / "deploy/grafana/tamsin.json").read_text())


@pytest.fixture
def net(federation: Callable[..., Federation]) -> Federation:
    net = federation(1, "--hubs", "3", "--lease", "30s").start()
    net.load("site-1", [f"trained-{number}" for number in range(200)])
    net.settle()
    return net


@pytest.fixture
def prometheus(net: Federation, tmp_path: Path) -> Iterator[Callable[..., dict]]:
    """Runs Prometheus with the shipped settings, and gives a function that calls its API."""
    settings = (ROOT / "deploy/prometheus/prometheus.yml").read_text()
    for example, actual in {
        "15s": "3s",
        "/etc/prometheus/tamsin-ca.pem": str(net.folder / "ca.pem"),
        "/etc/prometheus/tamsin.token": str(net.folder / "site-1/admin.token"),
        "tamsin.hospital.example": "site-1.example",
    }.items():
        settings = settings.replace(example, actual)
    for node in net.nodes:
        settings = re.sub(rf"{node}\.example:\d+", net.url(node).removeprefix("https://"), settings)
    (tmp_path / "prometheus.yml").write_text(settings)
    shutil.copy(ROOT / "deploy/prometheus/alerts.yml", tmp_path)
    address = f"127.0.0.1:{free_ports(1)}"
    flags = ["--config.file=prometheus.yml", "--storage.tsdb.path=tsdb", f"--web.listen-address={address}"]

    with subprocess.Popen(["prometheus", *flags], cwd=tmp_path) as process, requests.Session() as session:
        session.trust_env = False

        def call(route: str, **parameters: str) -> dict:
            url = f"http://{address}/api/v1/{route}"
            reply = session.get(url, params=parameters, timeout=PATIENCE_SECONDS)
            assert reply.ok, reply.text
            return reply.json()["data"]

        try:
            eventually(lambda: session.get(f"http://{address}/-/ready", timeout=PATIENCE_SECONDS).ok)
            yield call
        finally:
            process.kill()


def sampled(net: Federation) -> list[str]:
    """The lines of a scrape that depend on what was predicted."""
    lines = eventually(lambda: net.call("site-1", "/metrics")).text.splitlines()
    return sorted(line for line in lines if line.startswith("tamsin_sampled"))


def test_every_query_of_the_dashboard_has_an_answer(net: Federation, prometheus: Callable[..., dict]) -> None:
    def answers(query: str) -> list[dict]:
        query = query.replace("$instance", ".*").replace("$__rate_interval", "1h")
        series = prometheus("query", query=query)["result"]
        return [each for each in series if math.isfinite(float(each["value"][1]))]

    eventually(lambda: answers("tamsin_sampled_predictions_total"))
    patients, before = itertools.count(), sampled(net)
    while sampled(net) == before:
        for patient in itertools.islice(patients, 100):
            assert patient < 2000
            stay = {"hours": [{"hour": 1, "HR": 126 + patient / 1000, "Temp": 39.2}]}
            risk = net.persist("site-1", "/v1/predict", json=stay)["risk"]
    assert risk > 0.2

    shown = {}
    for panel in DASHBOARD["panels"]:
        for target in panel.get("targets", []):
            for series in eventually(lambda: answers(target["expr"])):
                legend = re.sub(r"{{(\w+)}}", lambda name: series["metric"][name[1]], target["legendFormat"])
                shown[panel["title"], legend] = float(series["value"][1])
    risks, inputs = "Spread of risks over a day", "Missing inputs over a day"
    assert shown[risks, "20-100%"] > 0.7 and shown[risks, "0-1%"] < 0.3
    assert shown[inputs, "Lactate"] > 0.7 and shown[inputs, "HR"] < 0.3

    _, nodes = DASHBOARD["templating"]["list"]
    selector, label = re.fullmatch(r"label_values\((.*), (\w+)\)", nodes["query"]).groups()
    eventually(lambda: len(prometheus(f"label/{label}/values", **{"match[]": selector})) == len(net.nodes))
    assert {group["name"] for group in prometheus("rules")["groups"]} >= {"tamsin", "tamsin-drift"}


def test_scrapes_around_one_patients_predictions_do_not_differ(net: Federation) -> None:
    before, hours = sampled(net), []
    for hour in range(1, 20):
        hours.append({"hour": hour, "HR": 130})
        net.persist("site-1", "/v1/predict", json={"hours": hours})
        assert sampled(net) == before != []


def test_each_node_reports_when_its_certificates_expire(net: Federation) -> None:
    def reported(node: str) -> dict[str, int]:
        text = eventually(lambda: net.call(node, "/metrics")).text
        pairs = re.findall(r'tamsin_tls_expiry_timestamp_seconds{purpose="(\w+)"} (\d+)', text)
        return {purpose: int(seconds) for purpose, seconds in pairs}

    def expiry(file: str) -> float:
        certificate = x509.load_pem_x509_certificate((net.folder / file).read_bytes())
        return certificate.not_valid_after_utc.timestamp()

    assert reported("site-1") == {"https": expiry("site-1/issuer.pem")}
    assert reported("hub-2") == {"https": expiry("hub-2/issuer.pem"), "etcd": expiry("hub-2/etcd.pem")}

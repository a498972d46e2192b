"""Webhooks as the Standard Webhooks library reads them, and metrics as Prometheus's own parser does."""

import base64
import json
import os
import re
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest
from federation import ROOT, eventually, tamsin
from prometheus_client.openmetrics.parser import text_string_to_metric_families
from standardwebhooks import Webhook


class Receiver(HTTPServer):
    """Takes only what is properly signed, and nothing while `is_down`."""

    def __init__(self):
        super().__init__(("127.0.0.1", 0), Delivery)
        self.secret = "whsec_" + base64.b64encode(os.urandom(32)).decode()
        self.is_down = False
        self.turned_away = 0
        self.notices = []

    def told(self, kind):
        return [
            erasure for notice in self.notices if notice["type"] == kind for erasure in notice["erasures"]
        ]


class Delivery(BaseHTTPRequestHandler):
    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        notice = Webhook(self.server.secret).verify(body, dict(self.headers))
        if is_down := self.server.is_down:
            self.server.turned_away += 1
        else:
            self.server.notices.append(notice)
        self.send_response(500 if is_down else 204)
        self.end_headers()


@pytest.fixture
def receiver():
    with Receiver() as server:
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


def metrics(net, node):
    families = text_string_to_metric_families(net.call(node, "/metrics").text)
    return {sample.name: sample.value for family in families for sample in family.samples}


def subscribe(net, receiver):
    (net.folder / "site-1/webhook.secret").write_text(receiver.secret)
    with open(net.folder / "site-1/site.toml", "a") as settings:
        url = f"http://127.0.0.1:{receiver.server_port}/"
        settings.write(f'[webhook]\nurl = "{url}"\nsecret = "webhook.secret"\nat_risk_after = "1s"\n')


def test_webhooks_outlast_a_receiver_that_is_down_and_a_crash(federation, receiver):
    net = federation(2, "--lease", "1s")
    subscribe(net, receiver)
    net.start().load("site-2", ["blocked"])
    completed = lambda: [erasure["id"] for erasure in receiver.told("erasure.complete")]

    first = net.erase("site-1", ["first"])
    eventually(lambda: completed() == first)
    (told,) = receiver.told("erasure.complete")
    assert (told["outcome"], told["requested_by"]) == ("not_found", "admin")

    receiver.is_down = True
    many = net.erase("site-1", [f"many-{number}" for number in range(1200)], wait="complete")
    eventually(lambda: receiver.turned_away >= 2 and metrics(net, "site-1")["tamsin_webhook_failing"])
    net.kill("site-1")
    receiver.is_down = False
    net.start("site-1")
    eventually(lambda: len(completed()) >= 1201)
    assert sorted(completed()) == sorted(first + many)

    net.kill("site-2")
    blocked = net.erase("site-1", ["blocked"])
    (at_risk,) = eventually(lambda: receiver.told("erasure.at_risk"))
    assert ([at_risk["id"]], at_risk["waiting_for"]) == (blocked, ["site-2"])
    assert blocked[0] not in completed()
    net.start("site-2")
    eventually(lambda: completed()[-1:] == blocked)
    assert len(receiver.told("erasure.at_risk")) == 1


def test_a_notice_in_plain_http_goes_through_no_proxy(federation, receiver, monkeypatch):
    net = federation(1)
    subscribe(net, receiver)
    with Receiver() as proxy:
        proxy.secret = receiver.secret
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        for name in ["HTTP_PROXY", "http_proxy"]:
            monkeypatch.setenv(name, f"http://127.0.0.1:{proxy.server_port}")
        for name in ["NO_PROXY", "no_proxy"]:
            monkeypatch.delenv(name, raising=False)
        net.start().erase("site-1", ["a"])
        eventually(lambda: receiver.notices or proxy.notices)
        proxy.shutdown()
    assert not proxy.notices


def test_a_notice_has_its_reference_after_the_disk_was_emptied(federation, receiver):
    net = federation(1)
    subscribe(net, receiver)
    receiver.is_down = True
    request = {"patient_ids": ["first"], "reference": "DSR-42"}
    net.start().persist("site-1", "/v1/erasures?wait=complete", json=request)
    net.lose_disk("site-1")
    receiver.is_down = False
    net.start("site-1")
    (told,) = eventually(lambda: receiver.told("erasure.complete"))
    assert (told["reference"], told["requested_by"]) == ("DSR-42", "admin")


def test_a_draft_that_another_hospital_causes_is_announced(federation, receiver):
    net = federation(2)
    subscribe(net, receiver)
    (erased,) = net.start().erase("site-1", ["gone"])
    feed = tamsin("token", "create", net.folder / "site-2", "feed", "--role", "index").strip()
    links = {"links": [["gone", "site-2|late"]]}
    sent = net.persist("site-2", "/v1/links", headers={"Authorization": f"Bearer {feed}"}, json=links)

    (notice,) = eventually(lambda: [each for each in receiver.notices if each["type"] == "draft.waiting"])
    (draft,) = notice["drafts"]
    assert ([draft["id"]], draft["linked_to"]) == (sent["drafts"], erased)
    assert (draft["linked_at_site"], draft["linked"][0]["system"]) == ("site-2", "site-2")


def test_metrics_feed_every_alert_and_follow_a_failure(federation):
    net = federation(2, "--lease", "1s").start()
    net.load("site-1", ["here"])
    net.load("site-2", ["MRN-4711"])
    net.settle()
    site, hub = metrics(net, "site-1"), metrics(net, "hub-1")
    assert set(re.findall(r"tamsin_\w+", (ROOT / "deploy/prometheus/alerts.yml").read_text())) <= set(
        site
    ) | set(hub)
    assert (site["tamsin_records"], site["tamsin_hubs_voting"], hub["tamsin_leading"]) == (8, 1, 1)
    assert hub["tamsin_longest_step_seconds"] > 0
    eventually(lambda: all(net.call(node, "/readyz").ok for node in net.nodes))

    net.kill("site-2")
    (erasure,) = net.erase("site-1", ["MRN-4711"])
    for node in ["site-1", "hub-1"]:
        eventually(lambda: metrics(net, node).get("tamsin_oldest_open_erasure_seconds", 0) >= 1)
        assert metrics(net, node)["tamsin_erasures_open"] == 1
    net.call("site-1", f"/v1/erasures/{erasure}")
    assert erasure not in net.call("site-1", "/metrics").text

    log = (net.folder / "site-1.log").read_text()
    asked = [line for line in map(json.loads, log.splitlines()) if line["message"] == "erasure requested"]
    assert {(line["who"], line["erasures"]) for line in asked} == {("admin", erasure)}
    assert "MRN-4711" not in log

    net.kill("hub-1")
    eventually(lambda: net.call("site-1", "/readyz").status_code == 503)
    site = metrics(net, "site-1")
    assert (site["tamsin_serving"], site["tamsin_hubs_voting"]) == (0, 0)
    assert net.call("site-1", "/healthz").ok and net.call("site-1", "/v1/status").json()["records"] == 8

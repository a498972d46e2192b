"""Receivers of webhooks that limit a notice's size, ask for a pause, are gone, or change their secret."""

import base64
import json
import os
import select
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from datetime import datetime, timedelta
from email.utils import formatdate
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from federation import TAMSIN, Federation, eventually
from standardwebhooks import Webhook

SECRETS = ["whsec_" + base64.b64encode(os.urandom(32)).decode() for _ in range(2)]


class Receiver(ThreadingHTTPServer):
    """Demands a signature by each of the secrets, and answers as `rule` says."""

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Delivery)
        self.rule: Callable[[bytes], tuple[int, dict[str, str]]] = lambda body: (204, {})
        self.deliveries: list[tuple[float, int, bytes]] = []
        self.connections: dict[str, socket.socket] = {}

    def heard(self) -> list[str]:
        notices = [json.loads(body) for _, status, body in self.deliveries if status == 204]
        return sorted(erasure["id"] for notice in notices for erasure in notice["erasures"])


class Delivery(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        for secret in SECRETS:
            Webhook(secret).verify(body, dict(self.headers))
        self.server.connections[json.loads(body)["type"]] = self.connection
        arrived_at, (status, headers) = time.monotonic(), self.server.rule(body)
        self.server.deliveries.append((arrived_at, status, body))
        self.send_response(status)
        for header in headers.items():
            self.send_header(*header)
        self.end_headers()


@pytest.fixture
def receiver() -> Iterator[Receiver]:
    with Receiver() as server:
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


@pytest.fixture
def net(federation: Callable[..., Federation], receiver: Receiver) -> Federation:
    return notifying(federation(1), receiver).start()


def notifying(net: Federation, receiver: Receiver, settings: str = "") -> Federation:
    (net.folder / "site-1/webhook.secret").write_text("\n".join(SECRETS))
    with open(net.folder / "site-1/site.toml", "a") as file:
        file.write(
            f'[webhook]\nurl = "http://127.0.0.1:{receiver.server_port}/"\nsecret = "webhook.secret"\n'
            + settings
        )
    return net


def test_notices_are_small_and_shrink_for_a_receiver_that_wants_less(
    net: Federation, receiver: Receiver
) -> None:
    receiver.rule = lambda body: (413 if len(body) > 3000 else 204, {})
    erased = net.erase("site-1", [f"P{number}" for number in range(400)])
    eventually(lambda: len(receiver.heard()) >= 400)
    assert receiver.heard() == sorted(erased)
    assert 3000 < max(len(body) for _, _, body in receiver.deliveries) <= 20_000


@pytest.mark.parametrize(
    "wait", [lambda: "6", lambda: formatdate(time.time() + 7, usegmt=True)], ids=["s", "date"]
)
def test_a_receiver_is_left_alone_for_as_long_as_it_asks(
    net: Federation, receiver: Receiver, wait: Callable[[], str]
) -> None:
    receiver.rule = lambda body: (204, {}) if receiver.deliveries else (429, {"Retry-After": wait()})
    erased = net.erase("site-1", ["P1"])
    assert eventually(receiver.heard) == erased
    (refused_at, *_), (taken_at, *_) = receiver.deliveries
    assert taken_at - refused_at > 5.5


def test_a_receiver_that_is_gone_is_reported_and_misses_nothing(net: Federation, receiver: Receiver) -> None:
    receiver.rule = lambda body: (410, {})
    erased = net.erase("site-1", ["P1"])
    eventually(lambda: net.call("site-1", "/v1/status").json()["webhook_trouble"])
    status = subprocess.run(
        [TAMSIN, "status", net.folder / "site-1"], capture_output=True, text=True, check=False
    )
    assert status.returncode == 4 and "410 Gone" in status.stdout
    erased += net.erase("site-1", ["P2"], wait="complete")
    # Nothing marks a retry that does not come. An ordinary one would come after two seconds.
    time.sleep(4)
    assert len(receiver.deliveries) == 1

    net.kill("site-1")
    receiver.rule = lambda body: (204, {})
    net.start("site-1")
    eventually(lambda: receiver.heard() == sorted(erased))


def test_a_notice_that_hangs_holds_up_no_other_kind(
    federation: Callable[..., Federation], receiver: Receiver
) -> None:
    net = federation(2).start()
    net.load("site-2", ["held"])
    net.erase("site-1", ["P1"], wait="complete")
    net.kill("site-2")
    net.erase("site-1", ["held"])
    net.kill("site-1")
    over = threading.Event()
    receiver.rule = lambda body: (over.wait(), (204, {}))[1]
    notifying(net, receiver, 'at_risk_after = "1s"\n').start("site-1")

    def waiting() -> set[str]:
        """The site sends nothing after a notice, so a connection is readable only once it has given up."""
        connections = dict(receiver.connections)
        given_up = select.select(connections.values(), [], [], 0)[0]
        return {kind for kind, connection in connections.items() if connection not in given_up}

    try:
        eventually(lambda: waiting() == {"erasure.complete", "erasure.at_risk"})
    finally:
        over.set()


def test_a_notice_that_has_waited_tells_of_the_present(net: Federation, receiver: Receiver) -> None:
    receiver.rule = lambda body: (204, {}) if receiver.deliveries else (429, {"Retry-After": "6"})
    net.erase("site-1", ["P1"])
    eventually(receiver.heard)
    refused, taken = (datetime.fromisoformat(json.loads(body)["timestamp"]) for *_, body in receiver.deliveries)
    assert taken - refused >= timedelta(seconds=6)

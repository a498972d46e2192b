"""One Python client in several processes and threads, and when it tries again."""

import json
import multiprocessing
import pickle
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import date
from decimal import Decimal
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace

import numpy
import pytest

import tamsin


class Site(ThreadingHTTPServer):
    """Gives the last pulse as the risk, and the caller's port as the version, after `refusals` replies of 503."""

    refusals = 0


class Predict(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self) -> None:
        hours = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["hours"]
        reply = {"risk": hours[-1].get("HR"), "model_version": str(self.client_address[1])}
        body = json.dumps(reply | {"shards_serving": 1, "shards_total": 1}).encode()
        self.send_response(503 if self.server.refusals else 200)
        self.server.refusals = max(0, self.server.refusals - 1)
        self.send_header("Retry-After", "1")
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


@pytest.fixture
def site() -> Iterator[Site]:
    with Site(("127.0.0.1", 0), Predict) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


def client_of(site: Site, patience: float | None = 60) -> tamsin.Client:
    return tamsin.Client(f"http://127.0.0.1:{site.server_port}", token="secret", patience=patience)


def port_of(client: tamsin.Client) -> str:
    return client.predict([{"hour": 1, "HR": 80}]).model_version


def test_a_forked_process_never_uses_its_parents_connection(site: Site) -> None:
    client, forking = client_of(site), multiprocessing.get_context("fork")
    parents, ports = port_of(client), forking.Queue()
    child = forking.Process(target=lambda: ports.put([port_of(client), port_of(client)]))
    child.start()
    first, second = ports.get(timeout=120)
    child.join()
    assert first == second != parents
    assert port_of(client) == parents


def test_a_pickled_client_makes_its_own_connection(site: Site) -> None:
    client = client_of(site)
    own = port_of(client)
    assert port_of(pickle.loads(pickle.dumps(client))) != own == port_of(client)


def test_threads_that_share_a_client_get_their_own_risks(site: Site) -> None:
    client = client_of(site)
    with ThreadPoolExecutor(4) as pool:
        risks = pool.map(lambda pulse: client.predict([{"hour": 1, "HR": pulse}]).risk, range(100))
        assert list(risks) == list(range(100))


def test_a_pause_that_uses_up_the_patience_is_followed_by_a_try(
    site: Site, monkeypatch: pytest.MonkeyPatch
) -> None:
    slept: list[float] = []
    clock = SimpleNamespace(monotonic=lambda: sum(slept), sleep=slept.append)
    monkeypatch.setattr("tamsin.connection.time", clock)
    client, site.refusals = client_of(site, patience=None), 1
    assert client.predict([{"hour": 1, "HR": 80}]).risk == 80
    site.refusals = 3
    with pytest.raises(tamsin.Unavailable):
        client.predict([{"hour": 1, "HR": 80}])
    assert (slept, site.refusals) == ([1, 1], 1)


def test_a_databases_row_is_taken_and_a_masked_value_is_missing(site: Site) -> None:
    row = {"hour": Decimal(1), "HR": Decimal("80.5"), "admission_date": date(2026, 1, 1)}
    assert client_of(site).predict([row]).risk == 80.5
    assert client_of(site).predict([row | {"HR": numpy.ma.masked}]).risk is None

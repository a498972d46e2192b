"""A running `tamsin ward`, and messages for it that python-hl7 sends."""

import base64
import itertools
import os
import shutil
import subprocess
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from datetime import UTC, datetime, timedelta
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from typing import Any, Self

import hl7
import pytest
import requests
from browsing import token_of
from federation import PATIENCE_SECONDS, TAMSIN, Federation, eventually, free_ports
from hl7.client import MLLPClient
from prometheus_client.openmetrics.parser import text_string_to_metric_families
from standardwebhooks import Webhook

Result = tuple[str, float, str]
WELL: list[Result] = [("8867-4", 72, "/min"), ("8310-5", 37, "Cel")]
SEPTIC: list[Result] = [("8867-4", 128, "/min"), ("8310-5", 39.2, "Cel")]


def visit_of(place: str, number: str) -> str:
    return f"PV1|1|I|{place}{'|' * 16}{number}"


class Ward:
    """Every patient was admitted three hours before it was made, and minutes count from then."""

    def __init__(self, net: Federation, *flags: object) -> None:
        self.net, self.port = net, free_ports(2)
        self.url = f"https://127.0.0.1:{self.port + 1}"
        self.folder, self.log = net.folder / "site-1.ward", net.folder / "ward.log"
        addresses = [f"--listen=127.0.0.1:{self.port}", f"--page=127.0.0.1:{self.port + 1}"]
        token = net.folder / "ward.token"
        token.write_text(token_of(net, "the-ward", "predict,load"))
        self.command = [
            TAMSIN,
            "ward",
            net.folder / "site-1",
            "--time-zone=UTC",
            f"--token-file={token}",
            *addresses,
            *map(str, flags),
        ]
        self.admitted = datetime.now(UTC).replace(microsecond=0) - timedelta(hours=3)
        self.control_ids = itertools.count()

    def __enter__(self) -> Self:
        self.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.kill()
        shutil.rmtree(self.net.witness(self.folder.name).with_suffix(".ward"), ignore_errors=True)

    def start(self) -> None:
        with open(self.log, "a") as log:
            self.process = subprocess.Popen(self.command, stderr=log)
        eventually(lambda: self.process.poll() is not None or self.call("/healthz").ok)
        assert self.process.poll() is None, self.log.read_text()

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def call(self, path: str, method: str = "GET", token: str | None = None, **more: Any) -> requests.Response:
        more.setdefault("headers", {"Authorization": f"Bearer {token or self.net.token('site-1')}"})
        with requests.Session() as session:
            session.trust_env = False
            authority = str(self.net.folder / "ca.pem")
            return session.request(
                method, self.url + path, verify=authority, timeout=PATIENCE_SECONDS, **more
            )

    def metrics(self) -> dict[str, float]:
        families = text_string_to_metric_families(self.call("/metrics").text)
        return {sample.name: sample.value for family in families for sample in family.samples}

    def beds(self) -> dict[str, Any]:
        """By patient, in the order of the ranking."""
        return {bed["patient_id"]: bed for bed in self.call("/v1/beds").json()["beds"]}

    def scored(self, patient: str, minute: int) -> Any:
        """The patient's bed, once its risk has the result of that minute."""

        def look() -> Any:
            bed = self.beds()[patient]
            return (
                bed["risk"] is not None
                and datetime.fromisoformat(bed["data_as_of"]) == self.at(minute)
                and bed
            )

        return eventually(look)

    def at(self, minute: int) -> datetime:
        return self.admitted + timedelta(minutes=minute)

    def message(self, kind: str, patient: str, minute: int, *segments: str, name: str = "") -> str:
        header = f"MSH|^~\\&|EHR|H|||{self.at(minute):%Y%m%d%H%M%S}||{kind}|{next(self.control_ids)}|P|2.5.1"
        return "\r".join(
            [header, f"PID|1||{patient}^^^H^MR||{name}||{self.admitted.year - 75}0101|F", *segments]
        )

    def send(self, message: str) -> str:
        """The acknowledgement's code."""
        parsed = hl7.parse(message)
        with MLLPClient("127.0.0.1", self.port) as client:
            reply = client.send_message(parsed)
        assert reply.startswith(b"\x0b") and reply.endswith(b"\r\x1c\r")
        acknowledgement = hl7.parse(reply[1:-2].decode())
        assert acknowledgement["MSA.F2"] == parsed["MSH.F10"]
        return acknowledgement["MSA.F1"]

    def move(self, event: str, patient: str, place: str = "ICU^^1", minute: int = 0, name: str = "", visit: str = "") -> None:
        assert self.send(self.message(f"ADT^{event}", patient, minute, visit_of(place, visit), name=name)) == "AA"

    def report(self, patient: str, minute: int, results: list[Result], *segments: str) -> None:
        order = f"OBR|1||||||{self.at(minute):%Y%m%d%H%M%S}"
        lines = [f"OBX||NM|{code}^^LN||{value}|{unit}|||||F" for code, value, unit in results]
        assert self.send(self.message("ORU^R01", patient, minute, *segments, order, *lines)) == "AA"


@pytest.fixture
def wards(federation: Callable[..., Federation]) -> Iterator[Callable[..., Ward]]:
    """Starts the ward of a hospital with a trained model: `wards(*flags)`."""
    net = federation(1, "--lease", "30s")
    settings = net.folder / "site-1/site.toml"
    settings.write_text("alert_threshold = 0.3\n" + settings.read_text())
    net.start().load("site-1", [f"trained-{number}" for number in range(200)])
    net.settle()
    with ExitStack() as running:
        yield lambda *flags: running.enter_context(Ward(net, *flags))


class Pager(HTTPServer):
    """Checks each alert's signature, and keeps it by its id. It takes none while `is_down`."""

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Delivery)
        self.secret = "whsec_" + base64.b64encode(os.urandom(32)).decode()
        self.is_down = False
        self.refused: dict[str, Any] = {}
        self.taken: dict[str, Any] = {}

    def flags(self, folder: Path) -> list[str]:
        (folder / "secret").write_text(self.secret)
        return [f"--webhook=http://127.0.0.1:{self.server_port}/", f"--webhook-secret={folder / 'secret'}"]

    def alarms(self) -> list[tuple[str, str]]:
        return [(sent["type"], sent["alarm"]["code"]) for sent in list(self.taken.values()) if "alarm" in sent]

    def patients(self) -> list[str]:
        return sorted(alert["bed"]["patient_id"] for alert in list(self.taken.values()) if "bed" in alert)


class Delivery(BaseHTTPRequestHandler):
    server: Pager

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        alert = Webhook(self.server.secret).verify(body, dict(self.headers))
        is_down = self.server.is_down
        (self.server.refused if is_down else self.server.taken)[self.headers["webhook-id"]] = alert
        self.send_response(500 if is_down else 204)
        self.end_headers()


@pytest.fixture
def pager() -> Iterator[Pager]:
    with Pager() as server:
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()

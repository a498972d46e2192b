"""A gateway in front of a site may pass a request on, and then answer with an error of its own."""

import re
import socket
import ssl
import subprocess
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from http.client import HTTPResponse, HTTPSConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from types import SimpleNamespace
from urllib.parse import urlsplit

import pytest
from federation import PATIENCE_SECONDS, TAMSIN, Federation

import tamsin

CHANGES = ("/v1/erasures", "/v1/retention/limit", "/v1/registries/opt-out/list")


@contextmanager
def gateway(net: Federation, certificate: Path, errors: list[int]) -> Iterator[str]:
    """The URL of a gateway that answers `CHANGES` with `errors`, until it has used those up."""
    key = certificate.with_suffix(".key")
    make = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=gateway -addext subjectAltName=IP:127.0.0.1"
    flags = ["-addext", "basicConstraints=critical,CA:FALSE", "-keyout", str(key), "-out", str(certificate)]
    subprocess.run([*make.split(), *flags], check=True, capture_output=True)

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            data = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if "accept_implausible" in self.path:
                self.send_error(400, "A site of d5d8d780 refuses this parameter too.")
                return
            headers = {"Content-Type": self.headers.get("Content-Type")}
            reply = net.call("site-1", self.path, headers=headers, **({"data": data} if data else {}))
            # The status of a site of d5d8d780 lacks this field.
            status, body = reply.status_code, reply.content
            kind = reply.headers.get("Content-Type", "")
            if errors and reply.ok and self.path.split("?")[0] in CHANGES:
                status, body, kind = errors.pop(0), b"<html>No.</html>", "text/html"
            self.send_response(status)
            self.send_header("Content-Type", kind)
            self.send_header("Location", "/v1/status")
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        do_POST = do_GET

    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(certificate, key)
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.socket = tls.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"https://127.0.0.1:{server.server_port}"
        server.shutdown()


def test_a_gateways_error_is_no_refusal(federation: Callable[..., Federation], tmp_path: Path) -> None:
    net, certificate, errors = federation(1).start(), tmp_path / "gateway.pem", [502, 302, 504]
    with gateway(net, certificate, errors) as url:
        erase = [
            TAMSIN,
            "erase",
            url,
            "a",
            "--ca",
            certificate,
            "--token-file",
            net.folder / "site-1/admin.token",
        ]
        assert "complete" in subprocess.run(erase, check=True, capture_output=True, text=True).stdout

        errors += [504, 403]
        failed = subprocess.run(erase, check=False, capture_output=True, text=True)
        assert failed.returncode == 1 and "may have been carried out" in failed.stderr

        errors += [502, 504]
        (erasure,) = tamsin.Client(url, token=net.token("site-1"), ca=certificate).erase(["b"])
        assert erasure.state == "complete" and not errors

        errors += [302, 200, 302]
        tamsin.Client(url, token=net.token("site-1"), ca=certificate).lift_retention()
        assert not errors


def test_plausible_records_are_loaded_without_a_parameter_that_the_previous_release_refuses(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net, certificate, table = federation(1).start(), tmp_path / "gateway.pem", tmp_path / "night.csv"
    table.write_text("patient_id,encounter_id,hour,HR,SepsisLabel\nanna,1,1,80,0\n")
    with gateway(net, certificate, []) as url:
        access = ["--ca", certificate, "--token-file", net.folder / "site-1/admin.token"]
        subprocess.run([TAMSIN, "load", url, table, *access], check=True)
    assert net.persist("site-1", "/v1/status")["records"] == 1


def test_a_refusal_of_a_retry_does_not_speak_for_the_first_try(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net, certificate, file, errors = (
        federation(1).start(),
        tmp_path / "gateway.pem",
        tmp_path / "list.txt",
        [],
    )
    file.write_text("MRN-100001\n")
    with gateway(net, certificate, errors) as url:
        for command in (
            ["registry", "send", url, "opt-out", file, "--first"],
            ["retention", url, "--lift"],
            ["erase", url, "a"],
        ):
            errors += [504, 422]
            access = ["--ca", certificate, "--token-file", net.folder / "site-1/admin.token"]
            failed = subprocess.run([TAMSIN, *command, *access], check=False, capture_output=True, text=True)
            assert failed.returncode == 1 and "may have been carried out" in failed.stderr

        errors += [504, 422]
        with pytest.raises(tamsin.TamsinError, match="may have been carried out"):
            tamsin.Client(url, token=net.token("site-1"), ca=certificate).registry("opt-out").send(file)


def test_a_try_that_made_no_connection_casts_no_doubt_on_a_refusal(
    federation: Callable[..., Federation],
) -> None:
    net = federation(1).start("hub-1")
    command = [TAMSIN, "erase", net.folder / "site-1", "anna", "--stay", "V-1", "--yes"]
    # A site refuses this even before it has caught up.
    command += ["--reference", "x" * 200]
    with socket.create_server(("127.0.0.1", int(net.url("site-1").rpartition(":")[2]))) as listener:
        listener.settimeout(PATIENCE_SECONDS)
        erasing = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
        listener.accept()[0].close()
    net.start("site-1")
    _, said = erasing.communicate()
    assert "no erasure was accepted" in said and "earlier try" not in said


def test_the_python_client_notes_no_try_that_made_no_connection(
    federation: Callable[..., Federation], monkeypatch: pytest.MonkeyPatch
) -> None:
    net = federation(1)
    clock = SimpleNamespace(monotonic=lambda: 0, sleep=lambda seconds: net.start().settle())
    monkeypatch.setattr("tamsin.connection.time", clock)
    with pytest.raises(tamsin.TamsinError, match="reference") as refusal:
        tamsin.Client.from_cluster(net.folder).erase(["anna"], reference="x" * 200)
    assert "earlier try" not in " ".join(refusal.value.__notes__)


@pytest.mark.parametrize("path", ["/v1/erasures/export", "/v1/audit-trail"])
def test_a_gateway_that_speaks_http_1_0_can_tell_a_part_of_an_export_from_the_whole(
    federation: Callable[..., Federation], path: str
) -> None:
    net = federation(1).start()
    ids = net.erase("site-1", [f"MRN-{number}" for number in range(3_000)], wait="complete")
    tls = ssl.create_default_context(cafile=net.folder / "ca.pem")
    link = HTTPSConnection(urlsplit(net.url("site-1")).netloc, context=tls)
    link.connect()
    target = f"{path}?from=2000-01-01T00:00:00Z&to=2100-01-01T00:00:00Z&format=csv"
    link.send(f"GET {target} HTTP/1.0\r\nAuthorization: Bearer {net.token('site-1')}\r\n\r\n".encode())
    reply = HTTPResponse(link.sock)
    reply.begin()
    assert reply.length is not None
    assert set(re.findall("[0-9a-f]{32}", reply.read().decode())) >= set(ids)

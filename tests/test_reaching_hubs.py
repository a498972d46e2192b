"""Sites behind what hospitals put between them and a hub: a firewall that reads server names, and a proxy."""

import base64
import contextlib
import re
import select
import socket
import threading
from collections.abc import Callable, Iterator
from socketserver import BaseRequestHandler, ThreadingTCPServer

import pytest
import requests
from federation import Federation, eventually, free_ports, tamsin
from identity_provider import Provider

# Reads a caller's opening, and returns the bytes to pass on to the hub, or None to hang up.
Rule = Callable[[socket.socket], bytes | None]


@contextlib.contextmanager
def gateway(net: Federation, rule: Rule) -> Iterator[int]:
    """Joins to hub-1 each caller that `rule` lets through, and gives the port on which it listens."""
    hub_port = int(net.url("hub-1").rsplit(":", 1)[1]) + 1

    class Relay(BaseRequestHandler):
        def handle(self) -> None:
            with contextlib.suppress(OSError):
                if (opening := rule(self.request)) is None:
                    return
                with socket.create_connection(("127.0.0.1", hub_port)) as hub:
                    hub.sendall(opening)
                    other = {hub: self.request, self.request: hub}
                    while data := (source := select.select(other, [], [])[0][0]).recv(65536):
                        other[source].sendall(data)

    with ThreadingTCPServer(("127.0.0.1", 0), Relay) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server.server_address[1]
        finally:
            server.shutdown()


def dial_hub_at(net: Federation, address: str) -> None:
    settings = net.folder / "site-1/site.toml"
    settings.write_text(re.sub(r"(?m)^hubs = .*", f'hubs = ["{address}"]', settings.read_text()))


def completes_an_erasure(net: Federation) -> None:
    (erasure,) = net.erase("site-1", ["gone"])
    eventually(lambda: net.persist("site-1", f"/v1/erasures/{erasure}")["state"] == "complete")


def test_a_site_passes_a_gateway_that_demands_the_hubs_name(
    federation: Callable[..., Federation], monkeypatch: pytest.MonkeyPatch
) -> None:
    def by_name(caller: socket.socket) -> bytes | None:
        hello = caller.recv(65536)
        return hello if b"localhost" in hello else None

    monkeypatch.setenv("NO_PROXY", "localhost")
    net = federation(1)
    with gateway(net, by_name) as port:
        dial_hub_at(net, f"localhost:{port}")
        completes_an_erasure(net.start())


def test_a_site_and_a_newcomer_reach_a_hub_whose_name_only_the_proxy_knows(
    federation: Callable[..., Federation], monkeypatch: pytest.MonkeyPatch
) -> None:
    def by_connect(caller: socket.socket) -> bytes | None:
        request = caller.recv(65536)
        if not request.startswith(b"CONNECT hub.invalid:443 "):
            return None
        if b"Proxy-Authorization: Basic " + base64.b64encode(b"icu:open@sesame") not in request:
            return caller.sendall(b"HTTP/1.1 407 Proxy Authentication Required\r\n\r\n")
        caller.sendall(b"HTTP/1.0 200 Connection established\r\n\r\n")
        return b""

    net = federation(1)
    dial_hub_at(net, "hub.invalid:443")
    log = net.folder / "site-1.log"
    with gateway(net, by_connect) as port:
        monkeypatch.setenv("HTTPS_PROXY", f"http://icu:mistyped@127.0.0.1:{port}")
        net.start()
        eventually(lambda: "proxy authorization required" in log.read_text())
        assert "mistyped" not in log.read_text()

        net.kill("site-1")
        monkeypatch.setenv("HTTPS_PROXY", f"http://icu:open%40sesame@127.0.0.1:{port}")
        completes_an_erasure(net.start("site-1"))

        invitation, newcomer = net.folder / "invitation.json", net.folder.parent / "newcomer"
        tamsin("invite", net.folder / "site-1", "--output", invitation)
        tamsin("join", newcomer, "--invitation", invitation, "--port", free_ports(4))
        assert (newcomer / "site-2/site.toml").exists()


def test_a_site_finds_the_systems_authorities_where_the_environment_says(
    federation: Callable[..., Federation], provider: Provider, monkeypatch: pytest.MonkeyPatch
) -> None:
    net = federation(1)
    with open(net.folder / "site-1/site.toml", "a") as file:
        file.write(f'[oidc]\nissuer = "{provider.url}"\nclient_id = "a"\nroles_claim = "b"\n')
        file.write('roles = { c = ["erase"] }\n')
    monkeypatch.setenv("NO_PROXY", "localhost")

    def sent_to() -> str:
        with requests.Session() as session:
            session.trust_env = False
            url = net.url("site-1") + "/console/sign-in"
            return session.get(url, verify=net.folder / "ca.pem", allow_redirects=False).headers["Location"]

    net.start()
    assert "refused=unreachable" in sent_to()
    net.kill("site-1")
    monkeypatch.setenv("SSL_CERT_FILE", provider.tls[0])
    net.start("site-1")
    assert sent_to().startswith(provider.url)

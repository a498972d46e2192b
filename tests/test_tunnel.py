"""The tunnel on a Ray node admits its own site alone, and keeps no worker for a site that has gone quiet."""

import json
import socket
import ssl
import subprocess
import sys

import pytest
from federation import PATIENCE_SECONDS

from tamsin import wire


def credentials(folder, name):
    key, certificate = folder / f"{name}.key", folder / f"{name}.pem"
    command = ["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=site"]
    subprocess.run([*command, "-keyout", key, "-out", certificate], check=True, capture_output=True)
    return certificate, key


def test_a_tunnel_admits_only_its_site_and_ends_when_left_idle(tmp_path):
    site, stranger = credentials(tmp_path, "site"), credentials(tmp_path, "stranger")
    orders = dict(site_certificate=site[0].read_text(), host="127.0.0.1", linger_seconds=3, command=["cat"])
    command = [sys.executable, "-m", "tamsin.tunnel"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as tunnel:
        print(json.dumps(orders), file=tunnel.stdin, flush=True)
        entrance = json.loads(tunnel.stdout.readline())

        def echo(shown):
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            context.load_verify_locations(cadata=entrance["certificate"])
            if shown:
                context.load_cert_chain(*shown)
            plain = socket.create_connection(("127.0.0.1", entrance["port"]), PATIENCE_SECONDS)
            link = context.wrap_socket(plain, server_hostname="worker").makefile("rwb")
            link.write(wire.encode({"do": "echo"}))
            link.flush()
            while (message := wire.receive(link)) and "pulse" in message[0]:
                pass
            if not message:
                raise ConnectionError
            return link, message[0]

        for shown in (None, stranger):
            with pytest.raises(OSError):
                echo(shown)
        link, header = echo(site)
        assert header == {"do": "echo"}
        # The connection stays open, as a frozen site's would.
        assert tunnel.wait(PATIENCE_SECONDS) == 0
        link.close()

"""A site that is paused in the middle of a request, or told to stop in the middle of its start."""

import http.client
import json
import os
import signal
import ssl
import time
from collections.abc import Callable

from federation import PATIENCE_SECONDS, Federation

SILENCE_LIMIT_SECONDS = 30


def test_a_sites_own_pause_is_not_taken_for_a_clients_silence(federation: Callable[..., Federation]) -> None:
    net = federation(1).start()
    context = ssl.create_default_context(cafile=net.folder / "ca.pem")
    body = json.dumps({"hours": [{"hour": 1, "HR": 80}]}).encode()

    def send_head() -> http.client.HTTPSConnection:
        address = net.url("site-1").removeprefix("https://")
        client = http.client.HTTPSConnection(address, context=context, timeout=PATIENCE_SECONDS)
        headers = {"Authorization": f"Bearer {net.token('site-1')}", "Content-Type": "application/json"}
        client.request(
            "POST",
            "/v1/predict",
            headers=headers | {"Content-Length": str(len(body)), "Expect": "100-continue"},
        )
        # The site says this once it has begun to wait for the body.
        assert client.sock.recv(100).startswith(b"HTTP/1.1 100")
        return client

    prompt, silent = [send_head() for _ in range(10)], send_head()
    net.processes["site-1"].send_signal(signal.SIGSTOP)
    time.sleep(SILENCE_LIMIT_SECONDS + 1)
    net.processes["site-1"].send_signal(signal.SIGCONT)
    # Once the site answers, its overdue timers have fired, so the bodies cannot win a race with them.
    assert net.call("site-1", "/healthz").ok
    for client in prompt:
        client.send(body)
    assert {client.getresponse().status for client in prompt} <= {200, 503}
    assert silent.getresponse().status == 408


def test_a_site_whose_start_hangs_on_a_file_still_stops(federation: Callable[..., Federation]) -> None:
    net = federation(1)
    pipe = net.folder / "site-1/webhook.secret"
    os.mkfifo(pipe)
    with open(net.folder / "site-1/site.toml", "a") as file:
        file.write(
            f'[webhook]\nurl = "{net.url("hub-1").replace("https", "http")}"\nsecret = "{pipe.name}"\n'
        )
    net.launch("site-1")
    # This returns once the site reads the pipe, and the site then waits for as long as it is open.
    with open(pipe, "w"):
        net.processes["site-1"].terminate()
        assert net.processes["site-1"].wait(PATIENCE_SECONDS) == 0
    del net.processes["site-1"]

"""Connections without a certificate, at the port where a hub answers for its etcd member."""

import select
import socket
import tomllib
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

from federation import Federation, eventually


def test_idle_strangers_take_few_of_a_hubs_files_and_keep_no_member_out(
    federation: Callable[..., Federation],
) -> None:
    net = federation(1, "--hubs", 3).start()
    eventually(lambda: net.call("site-1", "/v1/status").json().get("hubs_voting") == 3)
    settings = tomllib.loads((net.folder / "hub-1/hub.toml").read_text())
    address = ("127.0.0.1", settings["ledger"]["members"][0]["peer_port"])
    open_files = Path(f"/proc/{net.processes['hub-1'].pid}/fd")

    with ExitStack() as stack:
        strangers = [stack.enter_context(socket.create_connection(address)) for _ in range(600)]
        # Once the hub has refused the last of them, it has accepted all the others.
        strangers[-1].sendall(b"This is not TLS.")
        eventually(lambda: select.select(strangers[-1:], [], [], 0)[0])
        assert len(list(open_files.iterdir())) < 400

        net.kill("hub-2")
        net.kill("hub-3")
        net.start("hub-2")
        net.erase("site-1", ["anybody"], wait="complete")

"""A node that is half alive is named, and the others stop waiting for it."""

import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from federation import Federation, eventually

HANDS_OVER = "so it hands over the lead"


@contextmanager
def slow_disk(net: Federation, hub: str, delay_ms: int = 400) -> Iterator[None]:
    """Delays every sync of a hub and of its member of etcd. The default is less than etcd's election timeout."""
    pid = net.processes[hub].pid
    threads = Path(f"/proc/{pid}/task").iterdir()
    members = [child for thread in threads for child in (thread / "children").read_text().split()]
    assert members, "the hub runs no etcd"
    delay = ["-e", "trace=fdatasync,fsync", "-e", f"inject=fdatasync,fsync:delay_enter={delay_ms}000"]
    pids = ",".join([str(pid), *members])
    with subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, *delay, "-p", pids]) as tracer:
        try:
            yield
        finally:
            tracer.kill()


def test_an_erasure_completes_while_syncs_take_a_second_at_most_hubs(
    federation: Callable[..., Federation],
) -> None:
    net = federation(1, "--hubs", "3").start()
    net.load("site-1", ["P-1", "P-2"])
    eventually(lambda: net.call("site-1", "/v1/status").json()["hubs_voting"] == 3)
    leader = eventually(lambda: net.call("site-1", "/v1/status").json()["leader"])
    one, other = {"hub-1", "hub-2", "hub-3"} - {leader}
    with slow_disk(net, one, 1000), slow_disk(net, other, 1000):
        (erasure,) = net.erase("site-1", ["P-1"])
        eventually(lambda: net.persist("site-1", f"/v1/erasures/{erasure}")["state"] == "complete")


def test_a_leader_whose_disk_is_slow_hands_over(federation: Callable[..., Federation]) -> None:
    net = federation(1, "--hubs", "3").start()
    net.load("site-1", ["P-1", "P-2"])

    def leader() -> str | None:
        return net.call("site-1", "/v1/status").json()["leader"]

    def hands_over() -> str | None:
        """Slows the leader until another hub leads. A hub that was deposed has not handed over."""
        slow = eventually(leader)
        with slow_disk(net, slow):
            eventually(lambda: leader() not in (None, slow))
            if HANDS_OVER not in (net.folder / f"{slow}.log").read_text():
                return None
            (erasure,) = net.erase("site-1", ["P-1"], wait="complete")
            return erasure

    erasure = eventually(hands_over)
    eventually(lambda: net.persist("site-1", f"/v1/erasures/{erasure}")["state"] == "complete")


def test_a_site_that_stutters_is_named_until_it_is_steady(
    federation: Callable[..., Federation],
) -> None:
    net = federation(3).start()
    process = net.processes["site-3"]

    def is_named() -> bool:
        sites = net.call("site-1", "/v1/network").json().get("sites", [])
        return any(site["lagging"] for site in sites if site["site"] == "site-3")

    def stutter() -> bool:
        process.send_signal(signal.SIGSTOP)
        try:
            time.sleep(3)
            metrics = net.call("hub-1", "/metrics").text
            return is_named() and 'tamsin_site_lagging{site="site-3"} 1' in metrics
        finally:
            process.send_signal(signal.SIGCONT)
            time.sleep(0.5)

    eventually(lambda: net.call("site-3", "/v1/status").json()["leader"])
    eventually(stutter)
    eventually(lambda: "\ntamsin_sites_lagging 0\n" in net.call("hub-1", "/metrics").text)

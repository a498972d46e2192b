"""A node that is half alive is named, and the others stop waiting for it."""

import os
import signal
import subprocess
import time
from collections.abc import Callable

from federation import Federation, eventually


def test_a_leader_whose_disk_is_slow_hands_over(federation: Callable[..., Federation]) -> None:
    net = federation(1, "--hubs", "3").start()

    def leader() -> str | None:
        return net.call("site-1", "/v1/status").json()["leader"]

    slow = eventually(leader)
    delay = ["-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_enter=600000"]
    pid = str(net.processes[slow].pid)
    with subprocess.Popen(["strace", "-f", "-o", os.devnull, *delay, "-p", pid]) as tracer:
        try:
            eventually(lambda: leader() not in (None, slow))
        finally:
            tracer.kill()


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

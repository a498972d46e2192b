"""A change to a link returns from a lost history in which the hub's clock was ahead."""

import glob
import os
import shutil
import signal
from collections.abc import Callable
from pathlib import Path

from federation import Federation, eventually
from test_lost_requests import erasure_of

LINK = {"links": [["patient", "other"]]}
WITHDRAW, RESTORE = "/v1/links/withdraw", "/v1/links?restore=true"


def lose_and_contradict(net: Federation, backups: Path, lost: str, later: str) -> None:
    """Only site-1, which is left stopped, remembers the call to the route `lost`. The others then take `later`."""
    net.load("site-2", ["patient", "other"])
    for route in ("/v1/links", later):
        net.persist("site-1", route, json=LINK)
    net.settle()
    net.kill("hub-1")
    (library,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    net.wrapper = ("env", f"LD_PRELOAD={library}", "FAKETIME=+2h", "FAKETIME_DONT_FAKE_MONOTONIC=1")
    net.start("hub-1").persist("site-1", "/v1/network")
    net.wrapper = ()
    net.settle()
    for site in net.sites[1:]:
        net.kill(site)
    net.processes["hub-1"].send_signal(signal.SIGSTOP)
    os.waitpid(net.processes["hub-1"].pid, os.WUNTRACED)
    shutil.copytree(net.folder / "hub-1/data", backups / "hub-1")
    net.processes["hub-1"].send_signal(signal.SIGCONT)
    assert net.call("site-1", lost, json=LINK).status_code in (200, 503)
    net.close()
    shutil.rmtree(net.folder / "hub-1/data")
    shutil.copytree(backups / "hub-1", net.folder / "hub-1/data")
    net.start("hub-1", *net.sites[1:])

    def is_taken() -> bool:
        reply = net.call("site-2", later, json=LINK)
        # The operator knows nothing of the restore.
        if "--nothing-restored" in reply.text:
            net.call("site-2", "/v1/recovery", json={"nothing_restored": True})
        return reply.ok

    eventually(is_taken)


def recover_and_erase(net: Federation) -> None:
    net.start()
    eventually(lambda: "tamsin recover" in net.call("site-1", "/v1/status").text)
    for site in net.sites:
        net.call(site, "/v1/recovery", json={})
    net.erase("site-1", ["patient"], "fenced")


def test_a_restoration_that_returns_after_a_later_withdrawal_leads_only_to_a_draft(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(4, "--lease", "2s").start()
    lose_and_contradict(net, tmp_path, RESTORE, WITHDRAW)
    net.close()
    recover_and_erase(net)
    assert net.persist("site-2", "/v1/links", json=LINK)["withdrawn"] == [1]
    assert erasure_of(net, "patient")["drafts"] and not erasure_of(net, "other")

"""A link's draft has its 72 hours, also after a hub's clock has been fast."""

import glob
import shutil
from collections.abc import Callable
from datetime import UTC, datetime, timedelta

from federation import Federation, eventually, tamsin


def restart_ahead(net: Federation, days: int) -> None:
    for node in list(net.processes):
        net.kill(node)
    (library,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    net.wrapper = ("env", f"LD_PRELOAD={library}", f"FAKETIME=+{days}d", "FAKETIME_DONT_FAKE_MONOTONIC=1")
    net.start()


def test_a_new_draft_of_an_old_erasure_is_due_in_72_hours_after_one_fast_start(
    federation: Callable[..., Federation],
) -> None:
    net = federation(1, "--lease", "2s").start()
    feed = tamsin("token", "create", net.folder / "site-1", "feed", "--role", "load").strip()
    net.load("site-1", ["anna", "annas-alias", "other"])
    net.erase("site-1", ["anna"], "complete")
    restart_ahead(net, 30)
    net.persist("site-1", "/v1/links", json={"links": [["a", "b"]]})

    restart_ahead(net, 5)
    before = datetime.now(UTC).replace(microsecond=0)
    link = {"links": [["anna", "annas-alias"]]}
    net.persist("site-1", "/v1/links", json=link, headers={"Authorization": f"Bearer {feed}"})
    after = datetime.now(UTC)
    # On the last of these days, the time has caught up with the fast clock.
    for days, overdue in [(5, 0), (9, 1), (31, 1)]:
        restart_ahead(net, days)
        (draft,) = net.persist("site-1", "/v1/drafts")["drafts"]
        assert before <= datetime.fromisoformat(draft["due_at"]) - timedelta(days=5 + 3) <= after
        account = net.persist(
            "site-1", "/v1/erasures/export?from=2020-01-01T00:00:00Z&to=2100-01-01T00:00:00Z"
        )
        assert (account["with_drafts"], account["overdue"]) == (1, overdue)


def test_a_recovery_after_a_fast_clock_moves_no_deadline(federation: Callable[..., Federation]) -> None:
    def link(*ids: str) -> None:
        net.persist("site-1", "/v1/links", json={"links": [ids]}, headers={"Authorization": f"Bearer {feed}"})

    def deadlines() -> list[str]:
        eventually(lambda: len(net.persist("site-1", "/v1/drafts")["drafts"]) == 2)
        drafts = sorted(net.persist("site-1", "/v1/drafts")["drafts"], key=lambda draft: draft["id"])
        return [draft["due_at"] for draft in drafts]

    net = federation(1, "--lease", "2s").start()
    feed = tamsin("token", "create", net.folder / "site-1", "feed", "--role", "load").strip()
    net.load("site-1", ["anna", "early-alias", "late-alias", "other"])
    net.erase("site-1", ["anna"], "complete")
    link("anna", "early-alias")
    restart_ahead(net, 30)
    link("a", "b")
    restart_ahead(net, 0)
    link("anna", "late-alias")
    before = deadlines()
    # The second recovery has the copies that the first has made.
    for days in (1, 2):
        net.kill("hub-1")
        shutil.rmtree(net.folder / "hub-1/data")
        restart_ahead(net, days)
        eventually(lambda: "tamsin recover" in net.call("site-1", "/v1/status").text)
        tamsin("recover", net.folder)
        net.settle()
        assert deadlines() == before
    restart_ahead(net, 31)
    assert deadlines() == before

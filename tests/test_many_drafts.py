"""Deciding many links' drafts at once, from Python and at a terminal."""

import json
import re
import subprocess
from collections.abc import Callable

import pytest
from federation import TAMSIN, Federation
from federation import tamsin as run

import tamsin


def link_late(net: Federation, feed: str, count: int) -> None:
    """Has a feed of this name link a new id to each of `count` erased patients."""
    admin = tamsin.Client.from_cluster(net.folder)
    erased = [f"{feed}-old-{number}" for number in range(count)]
    admin.erase(erased)
    token = run("token", "create", net.folder / "site-1", feed, "--role", "load").strip()
    sender = tamsin.Client(net.url("site-1"), token=token, ca=net.folder / "ca.pem")
    assert len(sender.link([old, old.replace("old", "new")] for old in erased).drafts) == count


def totals(net: Federation) -> tuple[int, int, int]:
    account = json.loads(run("export", net.folder / "site-1", "--json"))
    return account["received"], account["completed"], account["with_drafts"]


def test_python_approves_what_was_shown_and_names_each_draft_that_has_changed(
    federation: Callable[..., Federation],
) -> None:
    net = federation(2).start()
    link_late(net, "feed", 520)
    admin = tamsin.Client.from_cluster(net.folder)
    admin.link([["feed-new-0", "shown"]])
    shown = admin.drafts(review=True)
    assert [len(draft["erasures"]) for draft in shown[:2]] == [2, 1]
    assert totals(net) == (520, 0, 520)

    admin.link([["feed-new-1", "not-shown"]])
    with pytest.raises(tamsin.DraftsRefused) as refusal:
        admin.approve_drafts(shown)
    assert (list(refusal.value.reasons), len(refusal.value.erasures)) == (
        [shown[1]["id"]],
        519 + 1,  # One draft has two identifiers.
    )
    admin.wait(refusal.value.erasures)
    admin.cancel_drafts(admin.drafts())

    patients = ["feed-new-519", "shown", "feed-new-1", "not-shown"]
    found = net.persist("site-1", "/v1/erasures/find", json={"patient_ids": patients})["erasures"]
    assert [erasure is not None for erasure in found] == [True, True, False, False]
    assert totals(net) == (1039, 1039, 0)


def test_the_command_cancels_one_feeds_drafts_and_approves_the_rest_only_as_shown(
    federation: Callable[..., Federation],
) -> None:
    net = federation(1).start()
    site = net.folder / "site-1"

    def approval() -> list[str]:
        [review] = re.findall(r"--review (\w+)", run("drafts", "show", site, "--all-links"))
        return ["drafts", "approve", str(site), "--all-links", "--review", review]

    link_late(net, "good", 3)
    stale = approval()
    link_late(net, "bad", 2)
    for arguments, saying in [
        (stale, "nothing was erased"),
        (stale[:-2], "needs --review"),
    ]:
        done = subprocess.run([TAMSIN, *arguments], capture_output=True, text=True, check=False)
        assert done.returncode == 1 and saying in done.stderr
    assert run("drafts", "list", site).count(", due ") == 5

    assert run("drafts", "cancel", site, "--all-links", "--linked-by", "bad").count("is cancelled") == 2
    assert len(run(*approval()).splitlines()) == 3
    assert net.persist("site-1", "/v1/status")["drafts"] == 0


def test_drafts_with_more_links_than_a_page_are_all_listed(federation: Callable[..., Federation]) -> None:
    net = federation(1).start()
    net.erase("site-1", [f"gone-{number}" for number in range(51 * 32)])
    token = run("token", "create", net.folder / "site-1", "feed", "--role", "load").strip()
    for first in range(0, 51 * 32, 32):
        row = [f"{kind}-{number}" for kind in ("gone", "new") for number in range(first, first + 32)]
        net.persist(
            "site-1", "/v1/links", json={"links": [row]}, headers={"Authorization": f"Bearer {token}"}
        )
    assert [draft["patients"] for draft in net.persist("site-1", "/v1/drafts")["drafts"]] == [32] * 51

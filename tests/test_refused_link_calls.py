"""In a restored trail, a call undoes an earlier one only as far as the ledger is known to have taken it."""

from collections.abc import Callable
from pathlib import Path

import pytest
from federation import Federation, tamsin
from test_lost_requests import back_up, erasure_of, restore, trouble

LINK = {"links": [["patient", "other"]]}
TRIPLE = {"links": [["patient", "alias", "other"]]}


def feed_of(net: Federation, site: str) -> dict[str, str]:
    token = tamsin("token", "create", net.folder / site, "feed", "--role", "load").strip()
    return {"Authorization": f"Bearer {token}"}


def check_draft(net: Federation, waiting: str = "other") -> None:
    net.erase("site-1", ["patient"])
    assert erasure_of(net, "patient").get("drafts") and not erasure_of(net, waiting)


def test_a_refused_restoration_hides_no_withdrawal(federation: Callable[..., Federation], tmp_path: Path) -> None:
    net = federation(1).start()
    too_long = {"links": LINK["links"] + [["frequent", f"chart-{number}"] for number in range(70)]}
    net.persist("site-1", "/v1/links", json=LINK)
    back_up(net, tmp_path)
    net.persist("site-1", "/v1/links/withdraw", json=LINK)
    assert net.call("site-1", "/v1/links?restore=true", json=too_long).status_code == 422
    restore(net, tmp_path)
    check_draft(net)
    assert "withdrawals_lost" in trouble(net) and "links_lost" not in trouble(net)
    assert net.call("site-1", "/v1/links?restore=true", json=too_long).status_code == 422
    assert "withdrawals_lost" in trouble(net)


def test_a_refused_withdrawal_hides_no_link(federation: Callable[..., Federation], tmp_path: Path) -> None:
    net = federation(1).start()
    net.erase("site-1", ["erased"])
    back_up(net, tmp_path)
    net.persist("site-1", "/v1/links", json=LINK)
    too_late = {"links": [*LINK["links"], ["erased", "somebody"]]}
    assert net.call("site-1", "/v1/links/withdraw", json=too_late).status_code == 409
    restore(net, tmp_path)
    check_draft(net)


@pytest.mark.parametrize("feed_links", ["never", "before the backup", "after the backup"])
@pytest.mark.parametrize("is_withdrawal_lost", [True, False])
def test_a_feeds_withdrawal_hides_no_link_of_an_officer(
    federation: Callable[..., Federation], tmp_path: Path, feed_links: str, is_withdrawal_lost: bool
) -> None:
    net = federation(1)
    feed = feed_of(net, "site-1")
    net.start().load("site-1", ["patient", "other"])
    if feed_links == "before the backup":
        net.persist("site-1", "/v1/links", json=LINK, headers=feed)
    back_up(net, tmp_path)
    if feed_links == "after the backup":
        net.persist("site-1", "/v1/links", json=LINK, headers=feed)
    net.persist("site-1", "/v1/links", json=LINK)
    if is_withdrawal_lost:
        net.persist("site-1", "/v1/links/withdraw", json=LINK, headers=feed)
    restore(net, tmp_path)
    net.erase("site-1", ["taken-once-the-trail-is-shown"])
    net.persist("site-1", "/v1/links/withdraw", json=LINK, headers=feed)
    net.erase("site-1", ["patient"])
    assert erasure_of(net, "patient").get("drafts") or erasure_of(net, "other")


def test_another_hospitals_feed_hides_no_link(federation: Callable[..., Federation], tmp_path: Path) -> None:
    net = federation(2)
    feed = feed_of(net, "site-2")
    net.start()
    for route in ("/v1/links", "/v1/links/withdraw"):
        net.persist("site-2", route, json=LINK, headers=feed)
    back_up(net, tmp_path)
    assert not net.persist("site-1", "/v1/links", json=LINK).get("withdrawn")
    restore(net, tmp_path)
    check_draft(net)


def test_withdrawing_part_of_a_lost_list_hides_none_of_the_rest(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(1).start()
    net.load("site-1", TRIPLE["links"][0])
    back_up(net, tmp_path)
    net.persist("site-1", "/v1/links", json=TRIPLE)
    net.persist("site-1", "/v1/links/withdraw", json={"links": [["patient", "other"], ["alias", "other"]]})
    restore(net, tmp_path)
    check_draft(net, "alias")
    assert [draft["patients"] for draft in net.persist("site-1", "/v1/drafts")["drafts"]] == [1]


def test_a_feeds_lost_withdrawal_bars_its_longer_list(federation: Callable[..., Federation], tmp_path: Path) -> None:
    net = federation(1)
    feed = feed_of(net, "site-1")
    net.start().load("site-1", TRIPLE["links"][0])
    back_up(net, tmp_path)
    net.persist("site-1", "/v1/links", json=TRIPLE, headers=feed)
    wrong = {"links": [["patient", "other"], ["alias", "other"]]}
    net.persist("site-1", "/v1/links/withdraw", json=wrong, headers=feed)
    restore(net, tmp_path)
    net.persist("site-1", "/v1/links", json=TRIPLE, headers=feed)
    net.erase("site-1", ["patient"])
    assert not erasure_of(net, "other")


@pytest.mark.parametrize("is_link_lost", [True, False])
def test_a_row_that_was_skipped_as_withdrawn_lifts_no_withdrawal(
    federation: Callable[..., Federation], tmp_path: Path, is_link_lost: bool
) -> None:
    net = federation(1)
    feed = feed_of(net, "site-1")
    net.start().load("site-1", ["patient", "other"])
    if not is_link_lost:
        net.persist("site-1", "/v1/links", json=LINK, headers=feed)
    back_up(net, tmp_path)
    for route in ("/v1/links", "/v1/links/withdraw"):
        net.persist("site-1", route, json=LINK, headers=feed)
    assert net.persist("site-1", "/v1/links", json=LINK)["withdrawn"] == [1]
    restore(net, tmp_path)
    assert net.persist("site-1", "/v1/links", json=LINK)["withdrawn"] == [1]
    net.erase("site-1", ["patient"])
    assert not erasure_of(net, "other")

"""Sending charts from the Python client."""

from collections.abc import Callable
from datetime import UTC, date, datetime

import pytest
from federation import Federation

import tamsin


def test_charts_are_compared_and_rows_are_counted_across_requests(
    federation: Callable[..., Federation], monkeypatch: pytest.MonkeyPatch
) -> None:
    net = federation(2).start()
    first, second = (tamsin.Client.from_cluster(net.folder, site) for site in ("site-1", "site-2"))
    changed = datetime(2020, 1, 1, tzinfo=UTC)
    hers = tamsin.Chart("her-first", ["n1", "n2"], birth_date=date(1950, 3, 4), updated_at=changed)
    assert first.assert_charts([hers]) == tamsin.Charted([], [], [], [], [])
    first.erase(["n1"])

    second.withdraw_links([["parted", "n3"]])
    monkeypatch.setattr(tamsin.client, "_MAX_IDS", 4)
    charted = second.assert_charts(
        [
            tamsin.Chart("her-second", ["n1"], birth_date="1950-03-04"),
            tamsin.Chart("his", ["n2"], birth_date=date(1990, 5, 5)),
            tamsin.Chart("parted", ["n3"]),
        ]
    )
    assert (len(charted.erasures), len(charted.drafts), charted.withdrawn) == (0, 2, [2])


def test_a_chart_refuses_one_number_in_place_of_a_list() -> None:
    with pytest.raises(TypeError, match="list of ids"):
        tamsin.Chart("a", numbers="n1")

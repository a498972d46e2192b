"""A decision about a draft is about what was shown, and its author is no second person."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import requests
from federation import Federation, eventually
from federation import tamsin as run


def caller(net: Federation, name: str, role: str) -> dict[str, str]:
    token = run("token", "create", net.folder / "site-1", name, "--role", role).strip()
    return {"Authorization": f"Bearer {token}"}


def decide(net: Federation, site: str, path: str, **more: Any) -> requests.Response:
    def answered() -> list[requests.Response]:
        reply = net.call(site, f"/v1/drafts/{path}", json={}, **more)
        return [] if reply.status_code == 503 else [reply]

    return eventually(answered)[0]


def test_no_second_decision_reaches_the_draft_that_an_approval_leaves(
    federation: Callable[..., Federation],
) -> None:
    net = federation(2).start()
    net.load("site-1", ["bob"])
    net.erase("site-1", ["number"])
    charts = {"charts": [{"id": "anna", "numbers": ["number"], "former": ["bob"]}]}
    [hers] = net.persist("site-1", "/v1/charts", json=charts, headers=caller(net, "feed", "load"))["drafts"]

    first, second = (decide(net, "site-1", f"{hers}/approve").json()["erasures"] for _ in range(2))
    assert [each["id"] for each in first] == [each["id"] for each in second]
    assert decide(net, "site-1", f"{hers}/cancel").status_code == 409
    assert decide(net, "site-2", f"{hers}/approve").status_code == 404
    assert decide(net, "site-2", f"{hers}/cancel").status_code == 404

    [his] = net.persist("site-1", "/v1/drafts?review=true")["drafts"]
    assert decide(net, "site-1", f"{his['id']}/cancel?review={'0' * 32}").status_code == 409
    for _ in range(2):
        assert decide(net, "site-1", f"{his['id']}/cancel?review={his['review']}").status_code == 200
    assert net.persist("site-1", "/v1/erasures/find", json={"patient_ids": ["bob"]})["erasures"] == [None]


def test_whoever_gave_either_chart_the_number_approves_only_within_her_limit(
    federation: Callable[..., Federation],
) -> None:
    net = federation(1)
    with Path(net.folder / "site-1/site.toml").open("a") as settings:
        settings.write('\n[approval]\nabove = 1\nwithin = "24h"\n')
    net.start()
    ann, bob, feed = caller(net, "ann", "erase"), caller(net, "bob", "erase"), caller(net, "feed", "load")
    for sender, chart in [(ann, "leaver"), (feed, "first"), (feed, "second")]:
        net.persist(
            "site-1", "/v1/charts", json={"charts": [{"id": chart, "numbers": ["n1"]}]}, headers=sender
        )
    net.erase("site-1", ["leaver"])

    def approve_last(who: dict[str, str]) -> int:
        draft = net.persist("site-1", "/v1/drafts?review=true")["drafts"][-1]
        path = f"{draft['id']}/approve?review={draft['review']}"
        return decide(net, "site-1", path, headers=who).status_code

    assert [approve_last(who) for who in (ann, ann, bob)] == [202, 403, 202]


def test_a_chart_from_the_future_is_refused(federation: Callable[..., Federation]) -> None:
    net = federation(1).start()
    charts = [{"id": "anna"}, {"id": "bob", "updated_at": "2100-01-01T00:00:00Z"}]
    reply = net.call("site-1", "/v1/charts", json={"charts": charts})
    assert (reply.status_code, reply.json().get("row")) == (422, 2)

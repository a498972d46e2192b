"""Large and repeated calls neither kill a site nor grow what it must read at a start."""

import json
import resource
import signal
import ssl
from collections.abc import Callable, Iterator
from http.client import HTTPSConnection
from pathlib import Path
from urllib.parse import urlsplit

import pytest
import requests
from federation import PATIENCE_SECONDS, Federation, eventually, tamsin

CSV = {"Content-Type": "text/csv"}


def memory_bytes(net: Federation, site: str, measure: str) -> int:
    status = Path(f"/proc/{net.processes[site].pid}/status").read_text()
    return int(status.partition(f"{measure}:")[2].split()[0]) << 10


def spare_only(net: Federation, site: str, mebibytes: int) -> None:
    """Caps the site's memory at so much more than it has now."""
    cap = memory_bytes(net, site, "VmData") + (mebibytes << 20)
    resource.prlimit(net.processes[site].pid, resource.RLIMIT_DATA, (cap, cap))


def test_many_who_list_many_drafts_at_once_take_turns(
    federation: Callable[..., Federation],
) -> None:
    net = federation(1).start()
    net.erase("site-1", [f"gone-{number}" for number in range(48 * 32)])
    token = tamsin("token", "create", net.folder / "site-1", "feed", "--role", "load").strip()
    for first in range(0, 48 * 32, 32):
        row = [f"{kind}-{number}" for kind in ("gone", "new") for number in range(first, first + 32)]
        net.persist(
            "site-1", "/v1/links", json={"links": [row]}, headers={"Authorization": f"Bearer {token}"}
        )
    tls = ssl.create_default_context(cafile=net.folder / "ca.pem")
    address = urlsplit(net.url("site-1")).netloc
    callers = [HTTPSConnection(address, timeout=PATIENCE_SECONDS, context=tls) for _ in range(300)]
    spare_only(net, "site-1", 300)
    for caller in callers:
        caller.request("GET", "/v1/drafts", headers={"Authorization": f"Bearer {net.token('site-1')}"})
    replies = [caller.getresponse() for caller in callers]
    assert {reply.status for reply in replies} <= {200, 503}
    assert {len(json.load(reply)["drafts"]) for reply in replies if reply.status == 200} == {48}


def test_large_certificates_that_nobody_reads_do_not_kill_the_site(
    federation: Callable[..., Federation],
) -> None:
    net = federation(2, "--learner", "mlp", "--shards", 4, "--slices", 8).start()
    person = [f"id-{number}" for number in range(64)]
    for site in net.sites:
        net.load(site, person)
    net.settle()
    net.persist("site-1", "/v1/links", json={"links": [person]})
    wanted = {"ids": 32 * net.erase("site-1", person[:1], wait="complete")}
    path = "/v1/erasures/certificates"
    assert len(eventually(lambda: net.call("site-1", path, json=wanted)).content) > 25 << 20
    spare_only(net, "site-1", 250)
    unread = [net.call("site-1", path, json=wanted, stream=True) for _ in range(16)]
    assert {reply.status_code for reply in unread} <= {200, 503}
    assert eventually(lambda: net.call("site-1", path, json=wanted)).content.count(b"\x1e") == 32


def call_at_once(net: Federation, callers: int, path: str, body: object = None) -> set[int]:
    """The statuses of so many calls, of which no reply is read before all have begun."""
    tls = ssl.create_default_context(cafile=net.folder / "ca.pem")
    address = urlsplit(net.url("site-1")).netloc
    links = [HTTPSConnection(address, timeout=PATIENCE_SECONDS, context=tls) for _ in range(callers)]
    headers = {"Authorization": f"Bearer {net.token('site-1')}", "Content-Type": "application/json"}
    for link in links:
        link.connect()
    net.processes["hub-1"].send_signal(signal.SIGSTOP)
    for link in links:
        link.request("POST" if body else "GET", path, json.dumps(body) if body else None, headers)
    net.processes["hub-1"].send_signal(signal.SIGCONT)
    replies = [link.getresponse() for link in links]
    return {reply.status for reply in replies}


def test_the_first_calls_for_large_certificates_do_not_kill_the_site(
    federation: Callable[..., Federation],
) -> None:
    net = federation(2, "--learner", "mlp", "--shards", 4, "--slices", 8).start()
    person = [f"id-{number}" for number in range(64)]
    for site in net.sites:
        net.load(site, person)
    net.settle()
    net.persist("site-1", "/v1/links", json={"links": [person]})
    wanted = {"ids": 32 * net.erase("site-1", person[:1], wait="complete")}
    spare_only(net, "site-1", 250)
    path = "/v1/erasures/certificates"
    assert call_at_once(net, 64, path, wanted) <= {200, 503}
    assert eventually(lambda: net.call("site-1", path, json=wanted)).content.count(b"\x1e") == 32


def test_an_emptied_site_takes_back_a_long_trail_in_less_memory_than_that_has(
    federation: Callable[..., Federation],
) -> None:
    net = federation(1).start()
    net.persist("site-1", "/v1/erasures", json={"patient_ids": ["anna"], "reference": "first case"})
    many, look_ups = json.dumps({"patient_ids": [f"p{number}" for number in range(50_000)]}), 250
    for number in range(look_ups):
        net.persist("site-1", "/v1/placements", data=many, headers={"Content-Type": "application/json"})
        if number % 25 == 0:
            eventually(lambda: net.persist("site-1", "/v1/audit-trail/latest")["is_witnessed"])
    net.persist("site-1", "/v1/erasures", json={"patient_ids": ["bob"], "reference": "last case"})
    net.lose_disk("site-1")
    net.start("site-1")
    found = net.persist("site-1", "/v1/erasures/find", json={"patient_ids": ["anna", "bob"]})["erasures"]
    assert [erasure["reference"] for erasure in found] == ["first case", "last case"]
    assert memory_bytes(net, "site-1", "VmHWM") < look_ups * 50_000 * 16
    latest = net.persist("site-1", "/v1/audit-trail/latest")
    assert latest["is_checked"] and not latest["gaps"]


def test_a_registrys_list_for_which_memory_lacks_is_refused_and_a_shorter_one_is_read(
    federation: Callable[..., Federation],
) -> None:
    net = federation(1).start()
    net.persist("site-1", "/v1/erasures", json={"patient_ids": ["somebody"]})
    spare_only(net, "site-1", 1_000)
    path = "/v1/registries/opt-out/list?first=true&dry_run=true"

    def list_of(count: int) -> bytes:
        return b"".join(b"%d\n" % number for number in range(4_000_000_001, 4_000_000_001 + count))

    refusal = net.call("site-1", path, data=list_of(7_900_000), headers=CSV)
    assert refusal.status_code == 503
    assert "MiB of memory" in refusal.json()["detail"]
    assert net.persist("site-1", path, data=list_of(100_000), headers=CSV)["joined"] == 100_000


def test_a_repeated_list_adds_nothing_to_the_recovery_log(federation: Callable[..., Federation]) -> None:
    net = federation(1).start()
    patients = [f"patient-{number}" for number in range(500)]
    notes = net.folder / "site-1/data/recovery-log/notes"

    def repeat() -> int:
        net.erase("site-1", patients, wait="complete")
        return notes.stat().st_size

    repeat()
    before = repeat()
    net.kill("site-1")
    net.start("site-1")
    sizes = [repeat() for _ in range(5)]
    # A receipt takes over a hundred bytes, so even one more for each patient would show.
    assert sizes[-1] - before < 100 * len(patients)


@pytest.mark.parametrize("is_erased", [True, False])
def test_a_site_saves_a_dated_chart_with_every_trait(federation: Callable[..., Federation], is_erased: bool) -> None:
    net = federation(1).start()
    net.erase("site-1", ["anna" if is_erased else "somebody"], wait="complete")
    chart = {"id": "anna", "sex": "female", "birth_date": "1950-03-04", "updated_at": "2026-01-02T00:00:00Z"}
    net.persist("site-1", "/v1/charts", json={"charts": [chart if is_erased else {**chart, "birth_order": 1}]})
    net.erase("site-1", ["anna", "bob"], wait="complete")
    assert net.processes["site-1"].poll() is None
    net.kill("site-1")
    net.start("site-1")
    net.erase("site-1", ["carl"], wait="complete")


def test_a_long_text_in_place_of_a_date_of_birth_is_refused(federation: Callable[..., Federation]) -> None:
    net = federation(1).start()

    def send(birth_date: str) -> requests.Response:
        charts = {"charts": [{"id": "17", "birth_date": birth_date}]}
        return eventually(
            lambda: (reply := net.call("site-1", "/v1/charts", json=charts)).status_code != 503 and [reply]
        )[0]

    assert send("x" * 128).status_code == 200
    refusal = send("x" * 129)
    assert (refusal.status_code, refusal.json()["row"]) == (422, 1)


def test_a_token_that_may_only_read_cannot_look_up_without_end(federation: Callable[..., Federation]) -> None:
    net = federation(1).start()
    net.erase("site-1", ["somebody"])
    token = tamsin("token", "create", net.folder / "site-1", "auditor", "--role", "audit").strip()
    auditor = {"Authorization": f"Bearer {token}"}
    many = {"patient_ids": [f"p{number}" for number in range(50_000)]}

    replies = (net.call("site-1", "/v1/placements", json=many, headers=auditor) for _ in range(60))
    assert any(reply.status_code == 503 and "two million patients" in reply.text for reply in replies)
    assert net.call("site-1", "/v1/status", headers=auditor).ok
    net.persist("site-1", "/v1/placements", json=many)


def test_a_look_up_whose_body_comes_after_the_allowance_is_used_up_is_refused(
    federation: Callable[..., Federation],
) -> None:
    net = federation(1).start()
    net.erase("site-1", ["somebody"])
    token = tamsin("token", "create", net.folder / "site-1", "auditor", "--role", "audit").strip()
    auditor = {"Authorization": f"Bearer {token}"}
    many = {"patient_ids": [f"p{number}" for number in range(50_000)]}

    def slow_body() -> Iterator[bytes]:
        yield b'{"patient_ids":'
        while "two million" not in net.call("site-1", "/v1/placements", json=many, headers=auditor).text:
            yield b" "
        yield b'["p1"]}'

    late = net.call("site-1", "/v1/placements", data=slow_body(), headers=auditor)
    assert late.status_code == 503

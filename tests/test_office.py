"""The privacy office at a terminal, and from Python."""

import os
import pty
import re
import socket
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from federation import TAMSIN, Federation, eventually
from federation import tamsin as run

import tamsin


def at_a_terminal(answer, *arguments):
    """The exit code, and all that was shown."""
    ours, theirs = pty.openpty()
    os.write(ours, answer.encode())
    done = subprocess.run(
        [TAMSIN, *arguments], stdin=theirs, stdout=theirs, stderr=theirs, timeout=120, check=False
    )
    shown = os.read(ours, 1 << 16).decode()
    os.close(ours)
    os.close(theirs)
    return done.returncode, shown


@pytest.mark.parametrize("stay", [[], ["--stay", "1"]])
def test_a_promised_draft_is_made_even_if_the_limit_has_eased(
    federation: Callable[..., Federation], stay: list[str]
) -> None:
    net = federation(1)
    settings = net.folder / "site-1/site.toml"
    plain = settings.read_text()
    settings.write_text(plain + "[approval]\nabove = 0\n")
    net.start().load("site-1", ["anna"])
    ours, theirs = pty.openpty()
    arguments = [TAMSIN, "erase", net.folder / "site-1", "anna", *stay]
    command, shown = subprocess.Popen(arguments, stdin=theirs, stdout=theirs, stderr=theirs), b""
    os.close(theirs)
    while b"[y/N]" not in shown:
        shown += os.read(ours, 1 << 16)
    assert b"would become a draft" in shown
    net.kill("site-1")
    settings.write_text(plain + "[approval]\nabove = 60\n")
    net.start("site-1").settle()
    os.write(ours, b"y\n")
    assert command.wait() == 4
    os.close(ours)
    assert len(net.persist("site-1", "/v1/drafts")["drafts"]) == 1


def test_a_person_sees_the_preview_and_is_asked_first(federation):
    net = federation(2).start()
    net.load("site-2", ["p000016"])
    site = tamsin.Client.from_cluster(net.folder)
    command = ["erase", net.folder / "site-1", "p000016", "P000016", "--reference", "DSR-42"]

    code, shown = at_a_terminal("\n", *command)
    assert code == 1 and "P000016  NOT FOUND" in shown and "1 found, 1 not found" in shown
    assert site.preview(["p000016"]) == [tamsin.Forecast("found", identifiers=1, hospitals=1)]

    code, shown = at_a_terminal("y\n", *command)
    assert code == 0 and "complete  [DSR-42, asked by admin]" in shown and "1 of 2 NOT FOUND" in shown


def test_the_first_answers_from_an_emptied_disk_know_the_earlier_requests(federation):
    net = federation(1)
    with open(net.folder / "site-1/site.toml", "a") as settings:
        settings.write("[approval]\nabove = 1\n")
    [erasure] = tamsin.Client.from_cluster(net.start().folder).erase(["a"], reference="DSR-42")
    net.lose_disk("site-1")
    period = "from=2020-01-01T00:00:00Z&to=2200-01-01T00:00:00Z"
    expected = {
        "/v1/erasures": ({}, "DSR-42"),
        f"/v1/erasures/export?format=csv&{period}": ({}, "DSR-42"),
        f"/v1/erasures/{erasure.id}/certificate.html": ({}, "DSR-42"),
        "/v1/erasures/find": ({"json": {"patient_ids": ["a"]}}, "DSR-42"),
        "/v1/erasures/preview": ({"json": {"patient_ids": ["b"]}}, '"needs_approval":true'),
        "/v1/erasures?wait=accepted": ({"json": {"patient_ids": ["b"]}}, '"draft":'),
    }

    def first_answer(path):
        body, _ = expected[path]
        return eventually(
            lambda: (reply := net.call("site-1", path, **body)).status_code != 503 and reply.text
        )

    # The calls are already waiting when the site first reaches a hub.
    net.kill("hub-1")
    net.start("site-1")
    with ThreadPoolExecutor(len(expected)) as pool:
        answers = pool.map(first_answer, expected)
        net.start("hub-1")
    assert [path for path, answer in zip(expected, answers) if expected[path][1] not in answer] == []


def narrow_link(listener, port, bits_per_second):
    """Passes the connections of `listener` on to `port`, and slows what comes back."""

    def pump(source, sink, seconds_per_byte):
        with suppress(OSError):
            while data := source.recv(16384):
                time.sleep(len(data) * seconds_per_byte)
                sink.sendall(data)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    with suppress(OSError):
        while True:
            near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
            for ends in (near, far, 0), (far, near, 8 / bits_per_second):
                threading.Thread(target=pump, args=ends, daemon=True).start()


@pytest.mark.parametrize(("previews", "bits_per_second"), [(0, 500_000), (1, 400_000)])
def test_an_emptied_site_takes_its_trail_back_over_a_narrow_link(federation, previews: int, bits_per_second: int):
    net = federation(1, "--lease", "5s").start()
    # A long preview is deposited in pieces that such a link cannot carry within an ordinary call's deadline.
    for _ in range(previews):
        net.persist("site-1", "/v1/erasures/preview", json={"patient_ids": [f"P-{n}" for n in range(50_000)]})
    net.persist("site-1", "/v1/erasures", json={"patient_ids": ["a"], "reference": "DSR-42"})
    net.lose_disk("site-1")
    settings = net.folder / "site-1/site.toml"
    hub = re.search(r'(?m)^hubs = .*:(\d+)".*', settings.read_text())
    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=narrow_link, args=(listener, int(hub[1]), bits_per_second), daemon=True).start()
        settings.write_text(hub.string.replace(hub[0], f'hubs = ["127.0.0.1:{listener.getsockname()[1]}"]'))
        net.start("site-1")
        assert net.persist("site-1", "/v1/erasures")["erasures"][0]["reference"] == "DSR-42"


def test_the_python_client_raises_for_a_draft(federation):
    net = federation(1)
    with open(net.folder / "site-1/site.toml", "a") as settings:
        settings.write("[approval]\nabove = 1\n")
    admin = tamsin.Client.from_cluster(net.start().folder)
    token = run("token", "create", net.folder / "site-1", "ann", "--role", "erase").strip()
    ann = tamsin.Client(net.url("site-1"), token=token, ca=net.folder / "ca.pem")

    for patients in [["a", "b"], ["c", "d"]]:
        with pytest.raises(tamsin.ApprovalRequired) as refusal:
            ann.erase(patients, reference="DSR-42")
    first, second = [draft["id"] for draft in admin.drafts()]
    assert second == refusal.value.draft
    ann.cancel_draft(first)
    erasure, _ = admin.wait(admin.approve_draft(second))
    assert (erasure.outcome, erasure.reference, erasure.requested_by) == ("not_found", "DSR-42", "ann")
    assert admin.drafts() == []


def test_the_python_client_sends_every_part_of_a_list_and_names_every_draft(federation, monkeypatch):
    net = federation(1)
    with open(net.folder / "site-1/site.toml", "a") as settings:
        settings.write("[approval]\nabove = 1\n")
    admin = tamsin.Client.from_cluster(net.start().folder)
    token = run("token", "create", net.folder / "site-1", "ann", "--role", "erase").strip()
    ann = tamsin.Client(net.url("site-1"), token=token, ca=net.folder / "ca.pem")
    monkeypatch.setattr(tamsin.client, "_MAX_IDS", 2)

    with pytest.raises(tamsin.ApprovalRequired) as refusal:
        ann.erase(list("abcdef"))
    drafts = [draft["id"] for draft in admin.drafts()]
    for draft in drafts:
        admin.approve_draft(draft)
    assert {one.forecast for one in admin.preview(list("abcdef"))} == {"already_requested"}
    assert refusal.value.drafts == drafts and all(draft in str(refusal.value) for draft in drafts)


def test_the_python_client_waits_for_a_linked_identifier_that_is_still_being_erased(federation):
    # The third hospital saves the link while its holder is down.
    net = federation(3, "--lease", "2s").start()
    net.load("site-2", ["late"])
    site = tamsin.Client.from_cluster(net.folder)
    [erasure] = site.erase(["first"])
    net.kill("site-2")
    (draft,) = site.link([["first", "late"]]).drafts
    net.persist("site-1", f"/v1/drafts/{draft}/approve", json={})
    with pytest.raises(TimeoutError):
        site.wait([erasure.id], timeout=0)


def test_the_python_client_erases_nobody_whom_its_preview_did_not_show(federation):
    net = federation(2).start()
    net.load("site-1", ["asked", "shown", "stranger"])
    site = tamsin.Client.from_cluster(net.folder)
    site.link([["asked", "shown"]])
    [forecast] = site.preview(["asked"])
    site.link([["asked", "stranger"]])
    with pytest.raises(tamsin.ApprovalRequired) as waiting:
        site.erase(["asked"], reviewed=forecast.linked)
    assert [place is None for place in site.placements(["asked", "shown", "stranger"])] == [True, True, False]
    [erasure] = site.wait(waiting.value.erasures, state="fenced")
    assert (erasure.state, erasure.drafts, forecast.unknown_sites) == ("fenced", waiting.value.drafts, [])
    site.cancel_drafts(erasure.drafts)
    assert site.wait([erasure.id])[0].outcome == "erased"


def test_a_reference_may_not_quote_a_short_id(federation):
    site = tamsin.Client.from_cluster(federation(1).start().folder)
    for reference in ["about 48213", "MRN48213, by letter", "42"]:
        with pytest.raises(tamsin.TamsinError, match="not hold a patient's id"):
            site.erase(["48213", "42"], reference=reference)
    site.erase(["48213", "42", "2027"], reference="DSR-2027-42-048213")

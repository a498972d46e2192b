"""A list of erasures as one object: by HTTP, from Python, at a terminal and in the console."""

import json
import shutil
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from browsing import intercept_requests, press, sign_in, token_of
from federation import PATIENCE_SECONDS, TAMSIN, Federation, eventually
from federation import tamsin as run
from playwright.sync_api import Page, expect

import tamsin

Make = Callable[..., Federation]
LISTS = "/v1/erasure-lists"


def loaded(net: Federation) -> Federation:
    net.start()
    net.load("site-2", ["anna", "bert"])
    net.load("site-3", ["carl"])
    net.settle()
    return net


def send(net: Federation, patients: list[str], query: str = "", **more: object) -> Any:
    return net.persist("site-1", LISTS + query, json={"patient_ids": patients, **more})


def erase(net: Federation, *words: str | Path) -> subprocess.CompletedProcess[str]:
    command = [TAMSIN, "erase", net.folder / "site-1", *words]
    return subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_SECONDS, check=False)


def test_a_list_counts_its_erasures_and_is_open_while_a_holder_is_away(federation: Make) -> None:
    net, patients = loaded(federation(3)), ["anna", "carl", "nobody", "anna"]
    net.kill("site-3")
    sent = send(net, patients, reference="DSR-1", with_reach=True)
    path = f"{LISTS}/{sent['id']}"
    assert (sent["total"], sent["not_requested"], sent["reach"]["known"]) == (4, 0, 0)
    found = eventually(lambda: (found := net.persist("site-1", path))["states"]["complete"] == 3 and found)
    assert found["state"] != "complete"
    assert (found["erased"], found["not_found"], found["waiting_for"]) == (2, 1, ["site-3"])
    assert (found["completed_at"], found["purged_at"]) == (None, None)
    (carl,) = net.persist("site-1", f"{path}/erasures?offset=1&limit=1")["erasures"]
    assert (carl["due_at"], carl["waiting_for"]) == (found["due_at"], ["site-3"])

    net.start("site-3")
    done = net.persist("site-1", f"{path}?wait=complete")
    erasures = net.persist("site-1", f"{path}/erasures")["erasures"]
    assert (done["state"], done["erased"], done["waiting_for"], done["due_at"]) == ("complete", 3, [], None)
    assert done["completed_at"] == max(erasure["completed_at"] for erasure in erasures)
    assert (done["reference"], done["requested_by"]) == ("DSR-1", "admin")
    assert send(net, patients, reference=" DSR-1", with_reach=True) == done
    ids = net.erase("site-2", patients)
    assert erasures == net.persist("site-1", "/v1/erasures/lookup", json={"ids": ids})["erasures"]
    assert net.persist("site-1", f"{path}/erasures?offset={2**64 - 1}") == {"erasures": []}
    assert len({done["id"], send(net, patients)["id"], send(net, patients[:3], reference="DSR-1")["id"]}) == 3
    for site, unknown in [("site-2", path), ("site-1", f"{LISTS}/anna"), ("site-1", f"{LISTS}/{ids[0]}")]:
        assert net.call(site, unknown).status_code == 404


def test_a_long_list_outlives_a_restart_and_the_loss_of_the_disk(federation: Make) -> None:
    net = loaded(federation(3))
    patients = ["anna", *(f"MRN-{number}" for number in range(49_999))]
    done = send(net, patients, "?wait=complete", reference="DSR-2", with_reach=True)
    assert (done["state"], done["erased"], done["not_found"]) == ("complete", 1, 49_999)
    path = f"{LISTS}/{done['id']}"
    last = net.persist("site-1", f"{path}/erasures?offset=49990")
    for loses_disk in [True, False]:
        net.kill("site-1")
        if loses_disk:
            shutil.rmtree(net.folder / "site-1/data")
        net.start("site-1")
        assert net.persist("site-1", path) == done
        assert net.persist("site-1", f"{path}/erasures?offset=49990") == last
    assert net.call("site-1", LISTS, json={"patient_ids": [*patients, "bert"]}).status_code == 422


def test_a_list_is_no_further_than_its_erasures_after_a_lost_ledger(federation: Make) -> None:
    net = loaded(federation(3))
    done = send(net, ["anna"], "?wait=complete")
    net.kill("site-3")
    path = f"{LISTS}/{send(net, ['anna', 'carl'])['id']}"
    net.kill("hub-1")
    shutil.rmtree(net.folder / "hub-1/data")
    net.start("hub-1")
    assert net.call("site-1", path).json().get("state") != "complete"
    net.start("site-3")
    run("recover", net.folder)

    def is_complete() -> bool:
        found = net.persist("site-1", path)
        erasures = net.persist("site-1", f"{path}/erasures")["erasures"]
        assert found["states"]["complete"] <= sum(each["state"] == "complete" for each in erasures)
        return bool(found["state"] == "complete")

    eventually(is_complete)
    assert net.persist("site-1", f"{LISTS}/{done['id']}") == done


def test_a_list_over_the_limit_is_a_draft_and_keeps_its_id(federation: Make) -> None:
    net = federation(3)
    with open(net.folder / "site-1/site.toml", "a") as settings:
        settings.write('\n[approval]\nabove = 1\nwithin = "24h"\n')
    loaded(net)
    officer = tamsin.Client(net.url("site-1"), token=token_of(net, "ann"), ca=net.folder / "ca.pem")
    drafts = []
    for patients in [["anna", "bert"], ["anna", "carl"]]:
        with pytest.raises(tamsin.ApprovalRequired) as waiting:
            officer.erase_list(patients, reference="DSR-3")
        drafts.append((waiting.value.draft, str(waiting.value.list_id)))
    (approved, list_id), (cancelled, cancelled_id) = drafts
    found = officer.erasure_list(list_id)
    assert (found.state, found.not_requested, found.draft) == (None, 2, approved)
    assert officer.erasures_of_list(list_id) == [None, None]
    with pytest.raises(tamsin.ApprovalRequired):
        officer.wait_for_list(list_id)
    followed = erase(net, "--follow", list_id)
    assert followed.returncode == 4
    assert f"draft {approved}" in followed.stderr

    officer.cancel_draft(cancelled)
    assert net.call("site-1", f"{LISTS}/{cancelled_id}").status_code == 404
    net.persist("site-1", f"/v1/drafts/{approved}/approve", json={})
    done = officer.wait_for_list(list_id)
    assert (done.erased, done.draft, done.requested_by, done.approved_by) == (2, None, "ann", "admin")
    assert officer.erase_list(["anna", "bert"], reference="DSR-3") == done


def test_a_list_names_the_drafts_of_its_patients_links(federation: Make) -> None:
    net = loaded(federation(3))
    net.persist("site-1", "/v1/links", json={"links": [["anna", "carl"]]})
    sent = send(net, ["anna", "bert"], "?wait=fenced", reviewed=[])
    anna, _ = net.persist("site-1", f"{LISTS}/{sent['id']}/erasures")["erasures"]
    assert (sent["drafts"], sent["with_drafts"]) == (anna["drafts"], 1)
    followed = erase(net, "--follow", sent["id"])
    assert followed.returncode == 4
    assert f"draft {anna['drafts'][0]}" in followed.stderr


def test_only_those_who_may_erase_send_a_list_and_auditors_read_it(federation: Make) -> None:
    net = federation(1).start()
    path = f"{LISTS}/{send(net, ['anna'])['id']}"
    for role, may_read in [("audit", 200), ("load", 403)]:
        headers = {"Authorization": f"Bearer {token_of(net, role + '-er', role)}"}
        assert net.call("site-1", LISTS, json={"patient_ids": ["bert"]}, headers=headers).status_code == 403
        for route in [path, f"{path}/erasures"]:
            assert net.call("site-1", route, headers=headers).status_code == may_read


def test_the_command_and_python_follow_a_list_by_its_counts(federation: Make) -> None:
    net = loaded(federation(3))
    net.kill("site-3")
    late = erase(net, "anna", "carl", "--summary", "--timeout", "1s")
    list_id = late.stdout.split()[0]
    assert late.returncode == 3
    assert "site-3" in late.stdout
    client = tamsin.Client.from_cluster(net.folder)
    with pytest.raises(TimeoutError, match="site-3"):
        client.wait_for_list(list_id, timeout=1)
    net.start("site-3")
    assert run("erase", net.folder / "site-1", "--follow", list_id).split("  ")[1:] == [
        "complete",
        "2 of 2 erased\n",
    ]
    done = client.erase_list(["anna", "carl"])
    assert (done.id, done.state, done.reach and done.reach.held) == (list_id, "complete", 2)
    assert [each and each.outcome for each in client.erasures_of_list(list_id)] == ["erased", "erased"]
    unmatched = erase(net, "dora", "emil", "--summary", "--json")
    assert unmatched.returncode == 4
    assert [each["not_found"] for each in json.loads(unmatched.stdout)["lists"]] == [2]


def test_the_console_follows_a_long_list_without_looking_up_every_row(page: Page, federation: Make) -> None:
    net, looked_up = federation(3).start(), []
    patients = [f"MRN-{number:05}" for number in range(5_002)]
    net.load("site-2", patients[:1])
    net.load("site-3", patients[1:2])
    net.settle()
    intercept_requests(page)
    page.on("request", lambda sent: sent.url.endswith("/lookup") and looked_up.append(sent.post_data_json["ids"]))
    sign_in(page, net, token_of(net, "ann"))
    press(page, "link", "Erase")
    rows = "\n".join(["patient_id", *patients])
    file = {"name": "list.csv", "mimeType": "text/csv", "buffer": rows.encode()}
    page.get_by_label("Or a registry file").set_input_files(file)
    press(page, "button", "Review")
    expect(page.get_by_role("button", name="Erase 5,002 patients")).to_be_visible()
    net.kill("site-3")
    press(page, "button", "Erase 5,002 patients")
    summary = page.get_by_role("status")
    expect(summary).to_contain_text("1 of 5,002 erased, 5,000 held by nobody, 1 in progress, waiting for site-3")
    net.start("site-3")
    expect(summary).to_have_text("2 of 5,002 erased, 5,000 held by nobody")
    expect(page.locator("tbody tr").nth(1)).to_contain_text("Erased")
    assert 0 < max(map(len, looked_up)) <= 100


def traced(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("TAMSIN_LOG", "warn,tamsin::timeline=trace")


def messages(net: Federation, kind: str, least_bytes: int = 0) -> int:
    """How many messages of this kind and size site-1 has sent."""
    lines = (net.folder / "site-1.log").read_text().splitlines(keepends=True)
    sent = (json.loads(line) for line in lines if f'"{kind}"' in line and line.endswith("\n"))
    return sum(line.get("fields", line)["bytes"] >= least_bytes for line in sent)


def test_the_line_of_the_longest_list_is_deposited_in_one_write(
    federation: Make, monkeypatch: pytest.MonkeyPatch
) -> None:
    traced(monkeypatch)
    # Under a short lease, a list goes in several calls.
    net = federation(1, "--lease", "30s").start()
    send(net, [f"p{number}" for number in range(50_000)])
    assert messages(net, "Call.Deposit", 100_000) == messages(net, "Call.Erase", 100_000) == 1


def test_a_wait_for_which_the_leader_has_no_room_still_lasts_until_its_state(
    federation: Make, monkeypatch: pytest.MonkeyPatch
) -> None:
    traced(monkeypatch)
    net = loaded(federation(3, "--lease", "30s"))
    net.kill("site-3")
    # The leader holds five lists of this length for one site.
    lists = [send(net, ["carl", *(f"{name}{n}" for n in range(49_999))])["id"] for name in "abcdef"]

    def wait(id: str) -> None:
        began, reply = time.monotonic(), net.call("site-1", f"{LISTS}/{id}?wait=complete")
        assert reply.status_code == 503 or reply.json()["state"] == "complete" or time.monotonic() > began + 28

    earlier = messages(net, "Query.Erasures")
    with ThreadPoolExecutor(len(lists)) as pool:
        waits = [pool.submit(wait, id) for id in lists]
        eventually(lambda: messages(net, "Query.Erasures") >= earlier + len(lists))
        # The leader takes one long lookup with each write.
        for _ in lists:
            net.persist("site-1", "/v1/erasures", json={"patient_ids": ["nobody"]})
        net.start("site-3")
    for each in waits:
        each.result()

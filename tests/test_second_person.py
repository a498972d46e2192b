"""Lists that wait for a second person: long ones, those of stays, and those of a removed hospital."""

import csv
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from browsing import token_of
from federation import PATIENCE_SECONDS, TAMSIN, Federation, eventually
from federation import tamsin as run

import tamsin


def limited(net: Federation, above: int) -> Federation:
    with open(net.folder / "site-1/site.toml", "a") as settings:
        settings.write(f'\n[approval]\nabove = {above}\nwithin = "24h"\n')
    return net.start()


def draft_of(net: Federation, path: str, body: dict[str, Any]) -> str:
    """The id of the draft that this request of an officer becomes."""
    headers = {"Authorization": f"Bearer {token_of(net, 'alice')}"}
    return eventually(lambda: net.call("site-1", path, json=body, headers=headers).json().get("draft"))


@pytest.mark.parametrize("above", [100, 50_001])
@pytest.mark.parametrize("door", ["erase", "registry", "python"])
def test_no_part_of_a_list_that_is_over_the_limit_is_erased(
    federation: Callable[..., Federation], tmp_path: Path, door: str, above: int
) -> None:
    net = limited(federation(1), above)
    site, file = net.folder / "site-1", tmp_path / "list.csv"
    patients = [f"MRN-{number:07}" for number in range(50_003)]
    file.write_text("\n".join(["patient_id", *patients, ""]))
    ends = [patients[0], patients[-1]]
    net.load("site-1", ends)
    if door == "python":
        with pytest.raises(tamsin.ApprovalRequired):
            tamsin.Client.from_cluster(net.folder).erase(patients)
    else:
        words = [site, "--file", file] if door == "erase" else ["send", site, "opt-out", file, "--first"]
        done = subprocess.run([TAMSIN, door, *words, "--yes"], timeout=PATIENCE_SECONDS, check=False)
        assert done.returncode == 4
    assert net.persist("site-1", "/v1/erasures/find", json={"patient_ids": ends})["erasures"] == [None, None]
    assert sum(draft["patients"] for draft in net.persist("site-1", "/v1/drafts")["drafts"]) == len(patients)


def test_a_departure_waits_again_once_the_draft_that_brought_her_back_is_cancelled(
    federation: Callable[..., Federation],
) -> None:
    net = limited(federation(1), above=2)
    net.load("site-1", ["bert"])
    registry = tamsin.Client.from_cluster(net.folder).registry("opt-out")
    registry.send(["anna", "bert"], first=True)
    registry.send(["bert"])
    waiting = net.persist("site-1", "/v1/registries/opt-out/departures")
    with pytest.raises(tamsin.ApprovalRequired) as refusal:
        registry.send(["anna", "bert", "carl"])
    run("drafts", "cancel", net.folder / "site-1", refusal.value.draft)
    assert waiting["total"] == 1
    assert net.persist("site-1", "/v1/registries/opt-out/departures") == waiting


def test_a_cancelled_draft_makes_no_departure_of_a_patient_who_has_since_returned(
    federation: Callable[..., Federation],
) -> None:
    net = limited(federation(1), above=3)
    net.load("site-1", ["bert"])
    registry = tamsin.Client.from_cluster(net.folder).registry("opt-out")
    registry.send(["anna", "bert"], first=True)
    registry.send(["bert"])
    for patients in ["anna", "bert", "carl", "dora"], ["bert", "carl", "dora"], ["anna", "bert", "carl", "dora"]:
        with pytest.raises(tamsin.ApprovalRequired) as refusal:
            registry.send(patients)
    run("drafts", "cancel", net.folder / "site-1", refusal.value.draft)
    assert net.persist("site-1", "/v1/registries/opt-out/departures")["total"] == 0


def test_a_search_by_patient_finds_the_requests_and_drafts_of_her_stays(
    federation: Callable[..., Federation],
) -> None:
    net = limited(federation(1), above=0)
    net.load("site-1", ["anna", "bert"])
    draft = draft_of(net, "/v1/erasures/stays", {"stays": [{"patient_id": "anna", "encounter_id": "1"}]})

    def found(text: str) -> tuple[list[str], list[str]]:
        matches = net.persist("site-1", "/v1/erasures/search", json={"text": text})
        return matches["erasures"], [each["id"] for each in matches.get("drafts", [])]

    assert found("anna") == ([], [draft])
    (receipt,) = net.persist("site-1", f"/v1/drafts/{draft}/approve", data=b"")["erasures"]
    assert (found("anna"), found("bert")) == (([receipt["id"]], []), ([], []))


def test_an_approved_list_is_exported_in_the_period_of_its_approval(
    federation: Callable[..., Federation],
) -> None:
    net = limited(federation(2), above=0)
    draft = draft_of(net, "/v1/erasures", {"patient_ids": ["anna", "bert"], "reference": "DSR-7"})
    (other,) = net.erase("site-2", ["anna"])
    start = net.persist("site-2", f"/v1/erasures/{other}")["accepted_at"]
    net.persist("site-1", f"/v1/drafts/{draft}/approve", data=b"")
    path = f"/v1/erasures/export?format=csv&from={start}&to=2100-01-01T00:00:00Z"
    lines = csv.DictReader(eventually(lambda: net.call("site-1", path)).text.splitlines())
    assert sorted(line["kind"] for line in lines if line["reference"] == "DSR-7") == ["repeat", "request"]


def test_a_removed_hospital_is_told_of_its_waiting_list_and_can_close_it(
    federation: Callable[..., Federation],
) -> None:
    net = limited(federation(3, "--approvals", 1), above=0)
    draft = draft_of(net, "/v1/erasures", {"patient_ids": ["anna"]})
    run("remove", net.folder / "site-2", "site-1", "--yes")
    eventually(lambda: "was removed" in (net.persist("site-1", "/v1/status")["trouble"] or ""))
    assert "send each list to a member" in net.persist("site-1", "/v1/status")["trouble"]
    assert draft in run("drafts", "list", net.folder / "site-1")
    assert net.call("site-1", f"/v1/drafts/{draft}/approve", data=b"").status_code == 403
    run("drafts", "cancel", net.folder / "site-1", draft)
    assert net.persist("site-1", "/v1/status")["drafts"] == 0


def test_a_removal_hides_no_other_trouble(federation: Callable[..., Federation]) -> None:
    net = federation(3, "--approvals", 1)
    (net.folder / "site-1/data").mkdir(exist_ok=True)
    (net.folder / "site-1/data/office").write_text("not a folder")
    net.start().settle()
    run("remove", net.folder / "site-2", "site-1", "--yes")
    eventually(lambda: "was removed" in (net.persist("site-1", "/v1/status")["trouble"] or ""))
    assert "audit trail" in net.persist("site-1", "/v1/status")["trouble"]

"""The status, the certificate, the printed page and the audit name the same holders, however late each turns up."""

import json
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from federation import TAMSIN, Federation, eventually
from federation import tamsin as run
from test_misleading_lists import command

Make = Callable[..., Federation]


def erase(net: Federation, patient: str, wait: str) -> str:
    (erasure,) = net.erase("site-1", [patient], wait=wait)
    return erasure


def status(net: Federation, erasure: str) -> dict[str, Any]:
    return net.persist("site-1", f"/v1/erasures/{erasure}")


def saved_certificate(net: Federation, erasure: str, file: Path) -> Path:
    eventually(lambda: net.call("site-1", f"/v1/erasures/{erasure}/certificate").ok)
    file.write_bytes(net.call("site-1", f"/v1/erasures/{erasure}/certificate").content)
    return file


@pytest.mark.parametrize(
    ("first", "is_waited_for", "role"),
    [("A-1000", True, "linked_erasure"), ("A-1000", False, "addendum"), ("nobody", False, "addendum")],
)
def test_a_holder_that_a_draft_brings_in_is_named_everywhere_and_audited_where_it_had_the_patient(
    federation: Make, tmp_path: Path, first: str, is_waited_for: bool, role: str
) -> None:
    net = federation(2, "--ids", "local", "--learner", "mlp", "--no-base", "--shards", "8", "--slices", "2").start()
    charts = [f"B-{number}" for number in range(2000, 2040)]
    net.load("site-1", ["A-1000"])
    net.load("site-2", charts)
    net.settle()
    (placement,) = net.persist("site-2", "/v1/placements", json={"patient_ids": charts[:1]})["placements"][0]
    link = {"links": [[first, f"site-2|{charts[0]}"]]}
    if is_waited_for:
        # A link that the officer's review did not show waits in a draft.
        net.persist("site-1", "/v1/links", json=link)
        request = {"patient_ids": [first], "reviewed": []}
        erasure = net.persist("site-1", "/v1/erasures?wait=fenced", json=request)["erasures"][0]["id"]
    else:
        erasure = erase(net, first, "complete")
        net.persist("site-1", "/v1/links", json=link)
    (draft,) = status(net, erasure)["drafts"]
    net.persist("site-1", f"/v1/drafts/{draft}/approve?wait=complete", json={})
    eventually(lambda: status(net, erasure)["state"] == "complete")
    net.settle()

    addenda = [(each["site"], each["state"]) for each in status(net, erasure).get("addenda", [])]
    assert addenda == ([] if is_waited_for else [("site-2", "complete")])
    holders = net.persist("site-1", f"/v1/erasures/{erasure}/holders")["holders"]
    assert (holders[-1]["site"], holders[-1]["role"], bool(holders[-1]["retirements"])) == ("site-2", role, True)
    printed = net.call("site-1", f"/v1/erasures/{erasure}/certificate.html").text
    assert "site-2</dd>" in printed
    certificate = saved_certificate(net, erasure, tmp_path / "certificate.json")
    said = run("verify", certificate, "--trust", net.folder / "trust.json", "--strict")
    assert "site-2" in said.splitlines()[0]
    assert "and no other" not in said

    run("audit", net.folder / "site-2", "--certificate", certificate, "--report", tmp_path / "report.json")
    readings = json.loads((tmp_path / "report.json").read_text())["content"]["readings"]
    shards = [replay["shard"] for reading in readings for replay in reading["replays"]]
    assert shards in ([placement["shard"]], [{"member": placement["shard"]}])


def test_a_certificate_passes_only_if_every_member_has_confirmed_whom_it_held(federation: Make, tmp_path: Path) -> None:
    net = federation(3, "--lease", "1s").start()
    net.load("site-1", ["anna"])
    net.settle()
    erasure = erase(net, "anna", "complete")

    def verify() -> tuple[int, str]:
        file = saved_certificate(net, erasure, tmp_path / "certificate.json")
        return command("verify", file, "--trust", net.folder / "trust.json")

    assert verify()[0] == 0
    net.kill("site-3")
    code, said = eventually(lambda: "site-3 did not answer" in (outcome := verify())[1] and outcome)
    assert (code, "site-3 did not confirm whom they held" in said) == (4, True), said
    for site in "site-1", "site-2":
        command("remove", net.folder / site, "site-3", "--yes")
    eventually(lambda: verify()[0] == 0)


def test_an_audits_report_is_on_the_disk_before_it_is_named(federation: Make, tmp_path: Path) -> None:
    net = federation(1).start()
    net.load("site-1", ["anna"])
    net.settle()
    report, trace = tmp_path / "reports/report.json", tmp_path / "trace"
    report.parent.mkdir()
    audit = [TAMSIN, "audit", net.folder / "site-1", "--report", report]
    subprocess.run(["strace", "-f", "-y", "-e", "trace=fsync", "-o", trace, *audit], check=True, capture_output=True)
    assert all(f"<{path}>" in trace.read_text() for path in (report, report.parent))


def test_naming_the_known_patients_leaves_a_line(federation: Make) -> None:
    net = federation(1).start()
    net.load("site-1", ["anna"])
    assert net.persist("site-1", "/v1/records/known", json={"patient_ids": ["anna", "bert"]})["held"] == 1
    events = net.persist("site-1", "/v1/audit-trail/latest")["events"]
    assert [(it["action"], it["count"]) for it in events if it.get("detail") == "known patients"] == [("looked_up", 2)]


def test_a_reference_that_quotes_a_short_id_is_refused_and_not_kept(federation: Make) -> None:
    net = federation(1).start()
    net.load("site-1", ["4711"])
    assert net.call("site-1", "/v1/erasures", json={"patient_ids": ["4711"], "reference": "MRN 4711"}).status_code == 422
    events = net.persist("site-1", "/v1/audit-trail/latest")["events"]
    assert not any(event.get("reference") for event in events)

"""Older records and labels never replace newer ones, and each interface says what it left out."""

import json
import subprocess
from collections.abc import Callable
from datetime import UTC, datetime, timedelta, timezone
from pathlib import Path

import pandas
import pytest
import requests
from federation import TAMSIN, Federation

import tamsin

HEADER = "patient_id,encounter_id,hour,HR,SepsisLabel\n"
TABLE = "p,right,1,80,0\np,wrong,1,90,0\np,wrong,2,91,0\n"


@pytest.fixture
def net(federation: Callable[..., Federation]) -> Federation:
    net = federation(1, "--ids", "local").start()
    net.settle()
    return net


def post(net: Federation, route: str, rows: str) -> requests.Response:
    return net.call("site-1", route, data=HEADER + rows, headers={"Content-Type": "text/csv"})


def load(net: Federation, *arguments: str | Path) -> subprocess.CompletedProcess[str]:
    command = [TAMSIN, "load", net.folder / "site-1", "--json", *arguments]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def test_a_resend_in_order_ends_the_alarm_only_with_its_last_correction(net: Federation) -> None:
    loads = [
        ("/v1/records?as_of=2026-03-02T00:00:00Z", "p,e,1,80,0\n"),
        ("/v1/stays?replace=true&as_of=2026-03-03T00:00:00Z", "p,e,1,80,1\n"),
        ("/v1/records?as_of=2026-03-04T00:00:00Z", "p,e,2,85,0\n"),
        ("/v1/records?as_of=2026-03-05T00:00:00Z", "p,e,1,80,0\n"),
    ]
    for load in loads:
        post(net, *load)
    net.lose_disk("site-1")
    net.start("site-1").settle()
    client = tamsin.Client.from_cluster(net.folder)
    for load in loads:
        assert client.missing(["p"]) == [True]
        assert "left_out" not in post(net, *load).json()
    assert client.missing(["p"]) == [False]


def test_a_removed_stay_stays_out_and_each_interface_says_so(net: Federation, tmp_path: Path) -> None:
    post(net, "/v1/records", TABLE)
    assert post(net, "/v1/stays?replace=true", "p,wrong,1,,0\n").json()["values_removed"] == 2
    net.kill("site-1")
    net.start("site-1").settle()

    counts = {"stored": 0, "unchanged": 1, "suppressed": 0, "left_out": 2}
    assert post(net, "/v1/records", TABLE).json() == counts | {"stays_left_out": [2]}
    file = tmp_path / "last-night.csv"
    file.write_text(HEADER + TABLE)
    done = load(net, file)
    assert (done.returncode, json.loads(done.stdout)) == (0, counts)
    assert "last-night.csv, row 2" in done.stderr
    site, frame = tamsin.Client.from_cluster(net.folder), pandas.read_csv(file)
    now = datetime.now(timezone(timedelta(hours=2)))
    for as_of in [None, now - timedelta(hours=1)]:
        assert site.load(frame, as_of=as_of) == tamsin.Loaded(**counts, stays_left_out=[2])
    assert site.load(frame, as_of=now).stored == 2


def test_an_older_table_replaces_nothing_and_times_change_no_model(net: Federation, tmp_path: Path) -> None:
    def version() -> str:
        net.settle()
        return net.persist("site-1", "/v1/status")["model_version"]

    post(net, "/v1/records", "p,e,1,80,1\n")
    undated = version()
    post(net, "/v1/records?as_of=2025-03-02T01:00:00%2B01:00", "p,e,1,80,1\n")
    file = tmp_path / "older.csv"
    file.write_text(HEADER + "p,e,1,80,0\n")
    assert json.loads(load(net, file, "--as-of", "2025-03-01T23:59:00Z").stdout)["left_out"] == 1
    assert version() == undated
    assert json.loads(load(net, file, "--as-of", "2025-03-02T00:01:00Z").stdout)["stored"] == 1


def test_a_time_without_a_zone_or_in_the_future_is_refused(net: Federation) -> None:
    tomorrow = f"{datetime.now(UTC) + timedelta(days=1):%FT%TZ}"
    for route in ["/v1/records", "/v1/stays"]:
        assert post(net, f"{route}?as_of=2025-03-01T02:00:00", TABLE).status_code == 400
        assert "this site's clock" in post(net, f"{route}?as_of={tomorrow}", TABLE).text
    assert net.persist("site-1", "/v1/status")["records"] == 0


def export(folder: Path, day: int, pulse: int, *, has_manifest: bool = True) -> Path:
    """Writes a full export of one stay, as the server had it on that day of March."""
    subject = {"reference": "Patient/p"}
    resources = [
        {"resourceType": "Patient", "id": "p"},
        {
            "resourceType": "Encounter",
            "id": "e",
            "subject": subject,
            "period": {"start": "2025-03-01T08:00:00Z"},
        },
        {
            "resourceType": "Observation",
            "id": "o",
            "status": "final",
            "encounter": {"reference": "Encounter/e"},
            "effectiveDateTime": "2025-03-01T08:10:00Z",
            "code": {"coding": [{"system": "http://loinc.org", "code": "8867-4"}]},
            "valueQuantity": {"value": pulse, "unit": "/min"},
        },
    ]
    folder = folder / f"day-{day}"
    folder.mkdir()
    output = []
    for resource in resources:
        kind = resource["resourceType"]
        (folder / f"{kind}.ndjson").write_text(json.dumps(resource) + "\n")
        output.append({"type": kind, "url": f"https://ehr.example/{kind}.ndjson"})
    if has_manifest:
        manifest = {"transactionTime": f"2025-03-{day:02}T02:00:00.000-05:00", "output": output}
        (folder / "manifest.json").write_text(json.dumps(manifest))
    return folder


def labels(file: Path, onset: str) -> str:
    file.write_text(f"patient_id,encounter_id,sepsis_onset\np,e,{onset}\n")
    return f"--fhir-labels={file}"


def test_an_older_export_does_not_replace_a_newer_one(net: Federation, tmp_path: Path) -> None:
    flags = [labels(tmp_path / "labels.csv", ""), "--fhir-replace"]
    assert load(net, export(tmp_path, 3, 80), *flags).returncode == 0
    older = load(net, export(tmp_path, 2, 180), *flags)
    assert older.returncode == 1 and "newer values or labels" in older.stderr
    assert json.loads(load(net, export(tmp_path, 4, 81), *flags).stdout)["stored"] == 1


def export_without_manifest(folder: Path, day: int, statuses: dict[int, str]) -> Path:
    """An export with a pulse in each of these hours of the day, and that Observation's status."""
    file = export(folder, day, 80, has_manifest=False) / "Observation.ndjson"
    pulse = json.loads(file.read_text())
    lines = [
        pulse | {"id": f"o{hour}", "status": status, "effectiveDateTime": f"2025-03-01T{hour:02}:10:00Z"}
        for hour, status in statuses.items()
    ]
    file.write_text("".join(json.dumps(line) + "\n" for line in lines))
    return file.parent


@pytest.mark.parametrize(
    ("older", "newer"),
    [
        ({8: "final", 9: "final"}, {8: "final", 9: "entered-in-error"}),
        ({8: "final", 9: "final", 10: "entered-in-error"}, {8: "final", 9: "entered-in-error"}),
    ],
    ids=["plain", "with a retraction of its own"],
)
def test_an_older_export_does_not_store_what_was_retracted_before_it_was_loaded(
    net: Federation, tmp_path: Path, older: dict[int, str], newer: dict[int, str]
) -> None:
    flag = labels(tmp_path / "labels.csv", "")
    monday, tuesday = export_without_manifest(tmp_path, 3, older), export_without_manifest(tmp_path, 4, newer)
    assert load(net, tuesday, flag).returncode == 0
    done = load(net, monday, flag)
    assert done.returncode == 1 and "an older export" in done.stderr
    assert net.persist("site-1", "/v1/status")["records"] == 1

    series = [monday, tuesday]
    for day, hour in [(5, 11), (6, 9)]:
        series.append(export_without_manifest(tmp_path, day, {hour: "final"}))
        assert json.loads(load(net, *series, flag).stdout)["stored"] == 1
    fresh = export_without_manifest(tmp_path, 7, dict.fromkeys([8, 9, 11], "final"))
    assert load(net, fresh, flag, "--fhir-replace").returncode == 0
    assert load(net, fresh, export_without_manifest(tmp_path, 8, {12: "final"}), flag).returncode == 0


@pytest.mark.parametrize("has_manifest", [False, True])
def test_an_older_file_of_labels_does_not_put_its_labels_back(
    net: Federation, tmp_path: Path, has_manifest: bool
) -> None:
    old, new = labels(tmp_path / "old.csv", ""), labels(tmp_path / "new.csv", "2025-03-01T09:00:00Z")
    monday, tuesday = (export(tmp_path, day, 80, has_manifest=has_manifest) for day in (3, 4))
    for file in [old, new]:
        assert json.loads(load(net, monday, file).stdout)["stored"] == 1
    for series in [[monday], [monday, tuesday]]:
        done = load(net, *series, old)
        assert done.returncode == 1 and "--as-of" in done.stderr
    assert json.loads(load(net, monday, new).stdout)["stored"] == 0
    taken_back = load(net, monday, old, "--as-of", datetime.now(UTC).isoformat())
    assert json.loads(taken_back.stdout)["stored"] == 1


def test_an_older_export_does_not_put_its_labels_back_on_the_senders_word(
    net: Federation, tmp_path: Path
) -> None:
    new = labels(tmp_path / "new.csv", "2025-03-01T09:00:00Z")
    assert load(net, export(tmp_path, 4, 80), new).returncode == 0
    older = load(net, export(tmp_path, 3, 80), labels(tmp_path / "old.csv", ""), "--fhir-replace")
    assert older.returncode == 1 and "newer values or labels" in older.stderr


def test_a_time_that_is_misspelt_or_unreadable_does_not_pass_for_none(
    net: Federation, tmp_path: Path
) -> None:
    for route in ["/v1/records", "/v1/stays"]:
        assert post(net, f"{route}?as-of=2025-03-01T02:00:00Z", TABLE).status_code == 400
    manifest = export(tmp_path, 3, 80) / "manifest.json"
    manifest.write_text(manifest.read_text().replace("-05:00", ""))
    done = load(net, manifest.parent, labels(tmp_path / "labels.csv", ""))
    assert done.returncode == 1 and "transactionTime" in done.stderr


def test_a_source_whose_clock_is_fast_does_not_undo_a_later_replacement(net: Federation) -> None:
    route = "/v1/stays?replace=true&"
    dated = f"{route}as_of={datetime.now(UTC) + timedelta(minutes=4):%FT%TZ}"
    assert post(net, dated, "p,e,1,250,0\n").ok
    assert post(net, route, "p,e,1,,0\n").json()["values_removed"] == 1
    assert post(net, dated, "p,e,1,250,0\n").json()["refused"] == [1]
    assert net.persist("site-1", "/v1/status")["records"] == 0


def test_a_replacement_needs_a_time_to_change_what_came_with_one(net: Federation) -> None:
    route = "/v1/stays?replace=true&"
    assert post(net, f"{route}as_of=2026-03-02T00:00:00Z", "p,e,1,85,0\np,e,2,86,0\n").ok
    for older in ["p,e,1,250,0\np,e,2,86,0\n", "p,e,1,85,0\n", "p,e,1,85,0\np,e,2,86,1\n"]:
        assert post(net, route, older).json()["refused"] == [1]
    assert post(net, f"{route}as_of=2026-03-03T00:00:00Z", "p,e,1,87,0\n").json()["values_removed"] == 1


def test_a_source_whose_clock_is_fast_does_not_undo_a_later_correction(net: Federation) -> None:
    def ahead(minutes: int) -> str:
        return f"/v1/records?as_of={datetime.now(UTC) + timedelta(minutes=minutes):%FT%TZ}"

    assert post(net, "/v1/records", "p,e,1,250,0\n").ok
    assert post(net, ahead(4), "p,e,2,90,0\n").ok
    assert post(net, "/v1/records", "p,e,1,85,0\n").json()["stored"] == 1
    assert post(net, ahead(3), "p,e,1,250,0\n").json()["left_out"] == 1


def test_a_load_without_a_time_changes_nothing_that_a_dated_load_wrote(
    net: Federation, tmp_path: Path
) -> None:
    post(net, "/v1/records?as_of=2026-03-02T00:00:00Z", "p,e,1,85,0\np,e,2,,0\np,e,3,87,0\n")
    post(net, "/v1/records", "p,e,1,85,0\n")
    net.kill("site-1")
    net.start("site-1").settle()
    old = "q,e,1,70,0\np,e,1,185,0\np,e,2,186,0\np,e,3,87,1\np,e,4,88,1\n"
    reply = post(net, "/v1/records", old).json()
    assert (reply["stored"], reply["left_out"], reply["stays_needing_as_of"]) == (2, 3, [2])
    file = tmp_path / "old.csv"
    file.write_text(HEADER + old)
    done = load(net, file)
    assert done.returncode == 4 and "--as-of" in done.stderr and "old.csv, row 2" in done.stderr
    assert tamsin.Client.from_cluster(net.folder).load(pandas.read_csv(file)).stays_left_out == [2]
    assert json.loads(load(net, file, "--as-of", "2026-03-03T00:00:00Z").stdout)["stored"] == 3


def test_a_whole_stay_without_a_time_changes_no_dated_label(net: Federation) -> None:
    post(net, "/v1/records?as_of=2026-03-02T00:00:00Z", "p,e,1,85,1\n")
    assert post(net, "/v1/stays", "p,e,1,85,0\n").json().get("refused") == [1]
    later = post(net, "/v1/stays?as_of=2026-03-03T00:00:00Z", "p,e,1,85,0\n")
    assert later.json()["records"]["stored"] == 1


def test_a_dated_hour_still_needs_a_time_after_it_was_lost_and_sent_again(net: Federation) -> None:
    post(net, "/v1/records?as_of=2026-03-02T00:00:00Z", "p,e,1,85,0\n")
    net.lose_disk("site-1")
    net.start("site-1").settle()
    post(net, "/v1/records", "p,e,1,85,0\n")
    assert post(net, "/v1/records", "p,e,1,185,0\n").json()["left_out"] == 1

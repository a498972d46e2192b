"""Each stay of a series of FHIR exports is whole, and is as new as the exports that it comes from.

To make the archive of an earlier release again, run `TAMSIN=THAT_PROGRAM python tests/test_fhir_series.py`.
"""

import json
import subprocess
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest
from archives import Unpacked, pack
from federation import TAMSIN, Federation, eventually

SERVER = "https://ehr.example/fhir"
Resource = dict[str, Any]


def at(hour: int) -> str:
    return f"2026-03-01T{hour:02}:00:00Z"


def pulse(who: str, hour: int, rate: int) -> Resource:
    return {
        "resourceType": "Observation",
        "id": f"{who}-{hour}",
        "status": "final",
        "subject": {"reference": f"Patient/{who}"},
        "encounter": {"reference": f"Encounter/e-{who}"},
        "effectiveDateTime": f"2026-03-01T{hour:02}:30:00Z",
        "code": {"coding": [{"system": "http://loinc.org", "code": "8867-4"}]},
        "valueQuantity": {"value": rate, "unit": "/min"},
    }


def encounter(who: str, status: str = "in-progress") -> Resource:
    subject, period = {"reference": f"Patient/{who}"}, {"start": at(0)}
    return {
        "resourceType": "Encounter",
        "id": f"e-{who}",
        "status": status,
        "subject": subject,
        "period": period,
    }


def stay(who: str) -> list[Resource]:
    return [{"resourceType": "Patient", "id": who}, encounter(who), pulse(who, 0, 80)]


def deletion(url: str) -> Resource:
    return {
        "resourceType": "Bundle",
        "type": "transaction",
        "entry": [{"request": {"method": "DELETE", "url": url}}],
    }


BOTH = [*stay("anna"), *stay("bob")]


class Hospital:
    """A site, and the exports of its server. The stays of Anna and Bob are labelled."""

    def __init__(self, net: Federation, folder: Path) -> None:
        self.net, self.folder = net, folder
        self.labels = folder / "labels.csv"
        self.labels.write_text("patient_id,encounter_id,sepsis_onset\nanna,e-anna,\nbob,e-bob,\n")

    def export(self, hour: int, request: str, resources: list[Resource]) -> Path:
        (folder := self.folder / f"export-{hour}").mkdir()
        (folder / "all.ndjson").write_text("\n".join(map(json.dumps, resources)))
        files = [{"type": kind, "url": kind} for kind in sorted({it["resourceType"] for it in resources})]
        manifest = {"transactionTime": at(hour), "request": f"{SERVER}/{request}", "output": files}
        (folder / "manifest.json").write_text(json.dumps(manifest))
        return folder

    def download(self, hour: int, parameters: dict[str, str], resources: list[Resource]) -> Path:
        """An export that has a log in place of its manifest."""
        folder = self.export(hour, "$export", resources)
        (folder / "manifest.json").unlink()
        kickoff = {"exportUrl": f"{SERVER}/$export", "requestParameters": parameters}
        events: list[tuple[str, Resource]] = [
            ("kickoff", kickoff),
            ("status_complete", {"transactionTime": at(hour)}),
        ]
        for kind in sorted({it["resourceType"] for it in resources}):
            file = {"fileUrl": kind, "resourceType": kind}
            events += [("download_request", file), ("download_complete", file)]
        events.append(("export_complete", {}))
        lines = [json.dumps({"eventId": name, "eventDetail": detail}) for name, detail in events]
        (folder / "log.ndjson").write_text("\n".join(lines))
        return folder

    def load(self, *words: Path | str) -> tuple[int, int]:
        """The command's exit code, and the records that the site then has."""
        flags = ["--fhir-labels", self.labels, "--fhir-id-system", SERVER]
        command = [TAMSIN, "load", self.net.folder / "site-1", *words, *flags]
        code = subprocess.run(command, check=False).returncode
        return code, self.net.persist("site-1", "/v1/status")["records"]


@pytest.fixture
def hospital(federation: Callable[..., Federation], tmp_path: Path) -> Hospital:
    return Hospital(federation(1).start(), tmp_path)


def test_an_export_without_a_time_changes_no_dated_label(hospital: Hospital) -> None:
    full = hospital.export(1, "$export", BOTH)
    (full / "manifest.json").unlink()
    older_labels = hospital.labels.read_text()
    hospital.labels.write_text(older_labels.replace("e-anna,", f"e-anna,{at(1)}"))
    assert hospital.load(full, "--as-of", at(2)) == (0, 2)
    hospital.labels.write_text(older_labels)
    assert hospital.load(full) == (1, 2)
    assert hospital.load(full, "--fhir-replace") == (1, 2)
    assert hospital.load(full, "--as-of", at(3)) == (0, 2)


def test_an_export_of_encounters_dates_its_retraction(hospital: Hospital) -> None:
    full = hospital.export(1, "$export", BOTH)
    later = hospital.export(
        2, f"$export?_type=Encounter&_since={at(1)}", [encounter("anna", "entered-in-error")]
    )
    assert hospital.load(full) == (0, 2)
    assert hospital.load(full, later) == (0, 1)
    assert hospital.load(full, "--fhir-replace") == (1, 1)


@pytest.mark.parametrize("flags", [[], ["--fhir-replace"]])
def test_an_export_of_patients_dates_no_stay(hospital: Hospital, flags: list[str]) -> None:
    full = hospital.export(1, "$export", BOTH)
    increment = hospital.export(2, f"$export?_since={at(1)}", [pulse("anna", 1, 90)])
    people = hospital.export(3, "$export?_type=Patient", [BOTH[0] | {"gender": "female"}])
    assert hospital.load(full, increment) == (0, 3)
    assert hospital.load(full, people, "--fhir-replace") == (1, 3)
    assert hospital.load(full, increment, people, *flags) == (0, 3)
    assert hospital.load(full, increment) == (1, 3)


def test_a_full_export_with_a_wider_filter_is_newer_and_can_be_continued(hospital: Hospital) -> None:
    narrow = "$export?_typeFilter=Observation%3Fcategory%3Dvital-signs"
    old = hospital.export(1, narrow, BOTH)
    new = hospital.export(2, f"{narrow},laboratory", [*BOTH, pulse("anna", 1, 90)])
    increment = hospital.export(3, f"{narrow},laboratory&_since={at(2)}", [pulse("anna", 2, 95)])
    assert hospital.load(old, new) == (0, 3)
    assert hospital.load(old, "--fhir-replace") == (1, 3)
    assert hospital.load(old, new, increment) == (0, 4)


@pytest.mark.parametrize(
    ("asked", "resources"),
    [
        (f"Group/medical/$export?_type=Patient&_since={at(1)}", [deletion("Patient/test")]),
        ("Group/surgical/$export", stay("carl")),
        (f"Group/surgical/$export?_since={at(1)}", stay("carl")),
    ],
)
def test_an_export_of_something_else_neither_covers_nor_dates_a_stay(
    hospital: Hospital, asked: str, resources: list[Resource]
) -> None:
    full = hospital.export(1, "Group/medical/$export", BOTH)
    first = hospital.export(2, f"Group/medical/$export?_since={at(1)}", [pulse("anna", 1, 90)])
    other = hospital.export(3, asked, resources)
    second = hospital.export(4, f"Group/medical/$export?_since={at(2)}", [pulse("anna", 2, 95)])
    assert hospital.load(full, other, second) == (1, 0)
    assert hospital.load(full, first) == (0, 3)
    assert hospital.load(full, other, "--fhir-replace") == (1, 3)
    assert hospital.load(full, first, other, second) == (0, 4)


def test_logs_show_a_missing_increment_and_an_older_export_as_manifests_do(hospital: Hospital) -> None:
    full = hospital.download(1, {}, BOTH)
    first = hospital.download(2, {"_since": at(1)}, [pulse("anna", 1, 90)])
    second = hospital.download(3, {"_since": at(2)}, [pulse("anna", 2, 95)])
    assert hospital.load(full, second) == (1, 0)
    assert hospital.load(first, full) == (0, 3)
    assert hospital.load(full, "--fhir-replace") == (1, 3)


@pytest.mark.parametrize("is_dated", [True, False])
def test_a_cancelled_encounter_can_be_reinstated(hospital: Hospital, is_dated: bool) -> None:
    before = hospital.export(1, "$export", BOTH)
    full = hospital.export(2, "$export", [BOTH[0], encounter("anna", "cancelled"), *BOTH[2:]])
    later = hospital.export(3, f"$export?_since={at(2)}", [encounter("anna"), pulse("anna", 1, 90)])
    for folder in [] if is_dated else [before, full, later]:
        (folder / "manifest.json").unlink()
    assert hospital.load(full) == (0, 1)
    assert hospital.load(before) == (1, 1)
    assert hospital.load(full, later) == (0, 3)


def test_a_stay_without_a_subject_needs_the_operators_word(hospital: Hospital) -> None:
    unowned = [{name: it for name, it in resource.items() if name != "subject"} for resource in stay("anna")]
    full = hospital.export(1, "$export", [*unowned, *stay("bob")])
    assert hospital.load(full) == (1, 0)
    assert hospital.load(full, "--fhir-partial") == (0, 2)
    assert hospital.load(full, "--fhir-partial", "--fhir-replace") == (0, 2)
    cut = hospital.export(2, "$export?_elements=id", BOTH)
    assert hospital.load(cut, "--fhir-partial", "--fhir-replace") == (1, 2)


def test_an_increment_without_changes_is_whole(hospital: Hospital) -> None:
    full = hospital.export(1, "$export", BOTH)
    empty = hospital.export(2, f"$export?_since={at(1)}", [])
    (empty / "all.ndjson").unlink()
    later = hospital.export(3, f"$export?_since={at(2)}", [pulse("anna", 2, 95)])
    assert hospital.load(full, empty, later) == (0, 3)


def test_a_manifest_counts_if_all_the_files_beside_it_are_named(hospital: Hospital) -> None:
    full = hospital.export(1, "$export?_elements=id", BOTH)
    assert hospital.load(*full.glob("*.ndjson")) == (1, 0)


def test_a_retracted_visit_keeps_only_its_own_time_out_of_an_open_stay(hospital: Hospital) -> None:
    visit = encounter("anna") | {"id": "by-mistake", "period": {"start": at(1)}}
    during, after = (pulse("anna", hour, 90) for hour in [1, 3])
    del during["encounter"], after["encounter"]
    full = hospital.export(2, "$export", [*BOTH, visit, during])
    first = hospital.export(3, f"$export?_since={at(2)}", [visit | {"status": "entered-in-error"}])
    second = hospital.export(4, f"$export?_since={at(3)}", [after])
    assert hospital.load(full, first) == (0, 2)
    assert hospital.load(full, first, second) == (0, 3)


def test_named_files_bring_their_manifests_and_nothing_else(hospital: Hospital) -> None:
    full = hospital.export(1, "$export", BOTH)
    late = hospital.export(3, f"$export?_since={at(2)}", [pulse("anna", 2, 95)])
    assert hospital.load(full / "all.ndjson", late / "all.ndjson") == (1, 0)


def test_named_files_bring_no_other_folder(hospital: Hospital) -> None:
    full = hospital.export(1, "$export", BOTH)
    hospital.export(3, f"$export?_since={at(2)}", [pulse("anna", 2, 95)]).rename(full / "trial")
    assert hospital.load(full / "all.ndjson") == (0, 2)


def test_a_file_may_begin_with_its_log(hospital: Hospital) -> None:
    kickoff = {"eventId": "kickoff", "eventDetail": {"exportUrl": f"{SERVER}/$export"}}
    file = hospital.export(1, "$export", BOTH) / "all.ndjson"
    file.write_text(f"{json.dumps(kickoff)}\n{file.read_text()}")
    assert hospital.load(file.parent) == (0, 2)


def test_fresh_patients_undo_no_retraction(hospital: Hospital) -> None:
    people, rest = [it | {"gender": "female"} for it in BOTH[::3]], [*BOTH[1:3], *BOTH[4:]]
    old = hospital.export(1, "$export?_type=Encounter,Observation", rest)
    new = hospital.export(2, "$export", [*people, encounter("anna", "entered-in-error"), *rest[1:]])
    assert hospital.load(new) == (0, 1)
    assert hospital.load(old, hospital.export(3, "$export?_type=Patient", people)) == (1, 1)


def test_a_retraction_has_the_time_of_its_own_selection(hospital: Hospital) -> None:
    asked, wrong = "$export?_typeFilter=Observation%3Fcategory%3D", pulse("anna", 1, 190)
    first = hospital.export(1, f"{asked}vital-signs", BOTH)
    old = hospital.export(2, f"{asked}laboratory", [wrong])
    new = hospital.export(3, f"{asked}laboratory", [wrong | {"status": "entered-in-error"}])
    assert hospital.load(first, new) == (0, 2)
    assert hospital.load(first, old) == (1, 2)


@pytest.mark.parametrize("is_dated", [True, False])
def test_a_groups_increments_date_the_export_that_they_continue(hospital: Hospital, is_dated: bool) -> None:
    full = hospital.export(1, "$export", [*BOTH, pulse("bob", 1, 90)])
    if not is_dated:
        (full / "manifest.json").unlink()
    later = hospital.export(3, f"Group/icu/$export?_since={at(1)}", [pulse("carl", 2, 95)])
    assert hospital.load(full, later) == (0, 3)
    assert hospital.load(hospital.export(2, "$export", BOTH), "--fhir-replace") == (1, 3)


def test_a_stated_time_dates_only_the_last_exports_charts(hospital: Hospital) -> None:
    merged = BOTH[3] | {"link": [{"other": {"reference": "Patient/anna"}, "type": "replaced-by"}]}
    full = hospital.export(1, "$export", [*BOTH[:3], merged, *BOTH[4:]])
    later = hospital.export(3, f"$export?_since={at(1)}", [pulse("anna", 1, 90)])
    (full / "manifest.json").unlink()
    assert hospital.load(full, "--as-of", at(1)) == (0, 2)
    apart = {"id": f"{SERVER}|bob", "updated_at": at(2)}
    hospital.net.persist("site-1", "/v1/charts", json={"charts": [apart]})
    assert hospital.load(full, later, "--as-of", at(3)) == (0, 3)
    preview = hospital.net.persist("site-1", "/v1/erasures/preview", json={"patient_ids": [f"{SERVER}|anna"]})
    assert preview["patients"][0]["identifiers"] == 1


def test_an_old_chart_that_the_stated_time_does_not_date_brings_back_no_merge(hospital: Hospital) -> None:
    def identifiers_after(hour: int, bob: Resource) -> int:
        folder = hospital.folder / f"files-{hour}"
        folder.mkdir(exist_ok=True)
        files = {folder / "Patient.ndjson": [BOTH[0], bob], folder / "rest.ndjson": BOTH[1:3] + BOTH[4:]}
        for file, resources in files.items():
            file.write_text("\n".join(map(json.dumps, resources)))
        assert hospital.load(*files, "--as-of", at(hour)) == (0, 2)
        anna = {"patient_ids": [f"{SERVER}|anna"]}
        return hospital.net.persist("site-1", "/v1/erasures/preview", json=anna)["patients"][0]["identifiers"]

    merged = BOTH[3] | {"link": [{"other": {"reference": "Patient/anna"}, "type": "replaced-by"}]}
    assert [identifiers_after(*export) for export in [(1, merged), (2, BOTH[3]), (1, merged)]] == [2, 1, 1]


def test_the_labels_time_brings_back_an_undone_merge_only_as_a_draft(hospital: Hospital) -> None:
    net, anna, bob = hospital.net, f"{SERVER}|anna", f"{SERVER}|bob"
    merged = BOTH[3] | {"link": [{"other": {"reference": "Patient/anna"}, "type": "replaced-by"}]}
    export = hospital.export(1, "$export", [*BOTH[:3], merged, *BOTH[4:]])
    (export / "manifest.json").unlink()
    assert hospital.load(export) == (0, 2)
    net.persist("site-1", "/v1/charts", json={"charts": [{"id": bob, "updated_at": at(2)}]})
    assert hospital.load(export, "--as-of", at(3)) == (0, 2)
    net.erase("site-1", [anna])
    hospital.load(export, "--as-of", at(4))
    hers, his = net.persist("site-1", "/v1/erasures/find", json={"patient_ids": [anna, bob]})["erasures"]
    assert not his and hers["drafts"]


def test_a_second_groups_increment_needs_its_full_export(hospital: Hospital) -> None:
    medical = hospital.export(2, "Group/medical/$export", stay("anna"))
    later = hospital.export(4, f"Group/surgical/$export?_since={at(2)}", [*BOTH[3:5], pulse("bob", 3, 90)])
    assert hospital.load(medical, later) == (1, 0)
    people = hospital.export(1, "Group/surgical/$export?_type=Patient,Encounter", BOTH[3:5])
    assert hospital.load(people, medical, later) == (1, 0)
    assert hospital.load(medical, hospital.export(3, "Group/surgical/$export", stay("bob")), later) == (0, 3)


@pytest.mark.parametrize(
    ("first", "second", "records"),
    [
        (BOTH, [], 3),
        (BOTH[:5], [], 2),
        # Bob's stay is entered late: with its results, or soon after its start.
        (BOTH[:3], BOTH[3:], 3),
        (BOTH[:4], [encounter("bob") | {"period": {"start": "2026-03-01T01:50:00Z"}}], 2),
    ],
)
def test_a_group_may_get_a_new_id_each_night(
    hospital: Hospital, first: list[Resource], second: list[Resource], records: int
) -> None:
    full = hospital.export(2, "Group/monday/$export", first)
    later = hospital.export(4, f"Group/tuesday/$export?_since={at(2)}", [*second, pulse("bob", 3, 90)])
    assert hospital.load(full, later) == (0, records)


def test_a_stay_that_goes_on_does_not_vouch_for_anothers_missing_hours(hospital: Hospital) -> None:
    full = hospital.export(2, "Group/monday/$export", BOTH[:3])
    changes = [*BOTH[3:5], pulse("anna", 3, 90), pulse("bob", 3, 90)]
    later = hospital.export(4, f"Group/tuesday/$export?_since={at(2)}", changes)
    assert hospital.load(full, later) == (1, 0)
    assert hospital.load(full, later, "--fhir-partial") == (0, 3)


def test_a_series_may_be_named_by_its_parent_folder(hospital: Hospital) -> None:
    (parent := hospital.folder / "series").mkdir()
    hospital.export(1, "$export", BOTH).rename(parent / "full")
    hospital.export(3, f"$export?_since={at(2)}", [pulse("anna", 2, 95)]).rename(parent / "a")
    assert hospital.load(parent) == (1, 0)
    hospital.download(2, {"_since": at(1)}, [pulse("anna", 1, 90)]).rename(parent / "b")
    assert hospital.load(parent) == (0, 4)
    assert hospital.load(parent / "full", parent / "b", "--fhir-replace") == (1, 4)


@pytest.mark.parametrize("pattern", ["*.ndjson", "all.ndjson"])
@pytest.mark.parametrize("has_log", [False, True])
def test_named_files_beside_a_log_or_manifests_replace_nothing(
    hospital: Hospital, has_log: bool, pattern: str
) -> None:
    old = hospital.download(1, {}, BOTH) if has_log else hospital.export(1, "$export", BOTH)
    (old / "Condition.ndjson").write_text(json.dumps({"resourceType": "Condition", "id": "c"}))
    if not has_log:
        (old / "manifest-2.json").write_text((old / "manifest.json").read_text())
    assert hospital.load(hospital.export(2, "$export", [*BOTH, pulse("anna", 1, 90)])) == (0, 3)
    assert hospital.load(*old.glob(pattern), "--fhir-replace") == (1, 3)


def test_resources_below_their_manifest_have_its_time(hospital: Hospital) -> None:
    old = hospital.export(1, "$export", BOTH)
    (old / "output").mkdir()
    file = (old / "all.ndjson").rename(old / "output/all.ndjson")
    assert hospital.load(hospital.export(2, "$export", [*BOTH, pulse("anna", 1, 90)])) == (0, 3)
    for path in [file, file.parent, old]:
        assert hospital.load(path, "--fhir-replace") == (1, 3)
    assert hospital.load(file, "--fhir-replace", "--as-of", at(3)) == (1, 3)


@pytest.mark.parametrize("query", ["", f"?_since={at(1)}"])
def test_the_manifests_of_a_series_in_one_folder_are_refused(hospital: Hospital, query: str) -> None:
    folder = hospital.export(1, "$export", BOTH)
    for file in list(hospital.export(2, f"$export{query}", [pulse("anna", 0, 90), BOTH[5]]).iterdir()):
        file.rename(folder / f"later-{file.name}")
    for paths in [[folder], [folder / "all.ndjson", folder / "later-all.ndjson"]]:
        assert hospital.load(*paths) == (1, 0)
    (later := hospital.folder / "later").mkdir()
    for file in folder.glob("later-*"):
        file.rename(later / file.name)
    assert hospital.load(folder, later) == (0, 2)
    assert hospital.load(folder / "all.ndjson", "--fhir-replace") == (1, 2)


def test_unchanged_labels_follow_a_start_that_moves_back(hospital: Hospital) -> None:
    def label(onset: int) -> None:
        hospital.labels.write_text(f"patient_id,encounter_id,sepsis_onset\nanna,e-anna,{at(onset)}\n")

    def starting(hour: int) -> list[Resource]:
        return [encounter("anna") | {"period": {"start": at(hour)}}]

    label(12)
    results = [pulse("anna", hour, 70 + hour) for hour in range(2, 12)]
    series = [hospital.export(13, "$export", [BOTH[0], *starting(2), *results])]
    assert hospital.load(*series) == (0, 10)
    for hour, start in [(14, 0), (15, 2)]:
        series.append(hospital.export(hour, f"$export?_since={at(hour - 1)}", starting(start)))
        assert hospital.load(*series) == (0, 10)
    label(13)
    assert hospital.load(*series) == (0, 10)
    label(12)
    corrections = [pulse("anna", hour, 90 + hour) for hour in range(2, 13)]
    assert hospital.load(*series, hospital.export(16, f"$export?_since={at(15)}", corrections)) == (1, 10)


@pytest.mark.parametrize(
    "narrow",
    [
        "$export?_typeFilter=Observation%3Fcategory%3Dlaboratory",
        "Patient/$export?patient=Patient/anna",
        "Group/study/$export?_type=Observation",
    ],
)
def test_a_narrow_increment_lets_no_old_export_remove_newer_results(hospital: Hospital, narrow: str) -> None:
    full = hospital.export(1, "$export", BOTH)
    assert hospital.load(full, hospital.export(2, f"$export?_since={at(1)}", [pulse("bob", 1, 90)])) == (0, 3)
    extra = hospital.export(3, f"{narrow}&_since={at(1)}", [pulse("anna", 0, 80)])
    assert hospital.load(full, extra, "--fhir-replace") == (1, 3)


def test_one_more_export_makes_no_reinstated_stay_older(hospital: Hospital) -> None:
    full = hospital.export(1, "$export", BOTH)
    first = hospital.export(2, f"$export?_since={at(1)}", [encounter("anna", "entered-in-error")])
    second = hospital.export(3, f"$export?_since={at(2)}", [encounter("anna"), pulse("anna", 2, 90)])
    visits = hospital.export(4, "$export?_type=Encounter", [encounter("anna"), encounter("bob")])
    assert hospital.load(full, first, visits) == (0, 2)
    assert hospital.load(full, first, second, visits) == (0, 3)


def test_a_file_that_the_log_lists_must_be_there(hospital: Hospital) -> None:
    folder = hospital.download(2, {}, BOTH)
    with open(folder / "log.ndjson", "a") as log:
        for url, count in [("Observation", 2), ("second", 1)]:
            for name, detail in [
                ("request", {"resourceType": "Observation"}),
                ("complete", {"resourceCount": count}),
            ]:
                event = {"eventId": f"download_{name}", "eventDetail": detail | {"fileUrl": url}}
                log.write("\n" + json.dumps(event))
    assert hospital.load(folder) == (1, 0)
    (folder / "second.ndjson").write_text(json.dumps(pulse("anna", 1, 90)))
    assert hospital.load(folder) == (0, 3)


@pytest.mark.parametrize("rates", [[88, 80], [80, 88, 80]])
def test_a_fresh_series_can_retract_a_value_that_the_former_one_corrected(
    hospital: Hospital, rates: list[int]
) -> None:
    former = [hospital.export(1, "$export", [*BOTH[:2], pulse("anna", 0, rates[0]), *stay("bob")])]
    for hour, rate in enumerate(rates[1:], 2):
        former.append(hospital.export(hour, f"$export?_since={at(hour - 1)}", [pulse("anna", 0, rate)]))
    fresh = hospital.export(4, "$export", BOTH)
    assert hospital.load(*former) == hospital.load(fresh, "--fhir-replace") == (0, 2)
    assert hospital.load(*former[:-1]) == (1, 2)
    for folder in former:
        (folder / "manifest.json").unlink()
    assert hospital.load(*former[:-1]) == (1, 2)
    later = hospital.export(
        5, f"$export?_since={at(4)}", [pulse("anna", 0, 80) | {"status": "entered-in-error"}]
    )
    assert hospital.load(fresh, later) == (0, 1)
    assert hospital.load(fresh) == (1, 1)


def test_a_later_full_export_shows_that_a_deletion_is_missing(hospital: Hospital) -> None:
    first = hospital.export(2, "$export", [*BOTH, pulse("anna", 1, 180)])
    second = hospital.export(4, "$export", BOTH)
    assert hospital.load(first, second) == (1, 0)


def test_a_deletion_may_lie_between_two_full_exports(hospital: Hospital) -> None:
    first = hospital.export(2, "$export", [*BOTH, pulse("anna", 1, 180)])
    second = hospital.export(4, "$export", BOTH)
    between = hospital.export(3, f"$export?_since={at(2)}", [deletion("Observation/anna-1")])
    assert hospital.load(first, between, second) == (0, 2)


def test_an_increment_whose_manifest_quotes_no_since_lacks_nothing(hospital: Hospital) -> None:
    first = hospital.export(3, "$export", [*BOTH, pulse("anna", 1, 90), pulse("anna", 2, 95)])
    overlapping = hospital.export(4, "$export", [pulse("anna", 2, 95), pulse("anna", 3, 99)])
    assert hospital.load(first, overlapping) == (0, 5)


def test_a_standbys_patient_refuses_a_series_before_any_stay_is_stored(hospital: Hospital) -> None:
    rows = [
        f"{who},1,{hour},{70 + (n + hour) % 30},{int(n % 12 == 0 and hour > 20)}\n"
        for n, who in enumerate(["bob", *(f"own-{n}" for n in range(239))])
        for hour in range(1, 31)
    ]
    (own := hospital.folder / "own.csv").write_text(
        "patient_id,encounter_id,hour,HR,SepsisLabel\n" + "".join(rows)
    )
    subprocess.run([TAMSIN, "standby", "install", hospital.net.folder, own], check=True)
    # Stays of different times travel apart, and the newest goes first.
    older = hospital.export(1, "Group/a/$export", stay("bob"))
    newer = hospital.export(2, "Group/b/$export", stay("anna"))
    assert hospital.load(older, newer) == (1, 0)


def test_a_deletion_may_follow_the_full_export_that_lacks_its_result(hospital: Hospital) -> None:
    first = hospital.export(2, "$export", [*BOTH, pulse("anna", 1, 180)])
    later = hospital.export(4, f"$export?_since={at(2)}", [deletion("Observation/anna-1")])
    assert hospital.load(first, hospital.export(3, "$export", BOTH), later) == (0, 2)


def test_an_increment_without_a_quoted_since_may_repeat_most_results(hospital: Hospital) -> None:
    results = [pulse("anna", hour, 90) for hour in range(1, 5)]
    first = hospital.export(4, "$export", [*BOTH, *results[:-1]])
    assert hospital.load(first, hospital.export(5, "$export", results)) == (0, 6)


def test_a_later_full_export_shows_that_a_whole_stay_is_gone(hospital: Hospital) -> None:
    asked = "Group/icu/$export?_type=Patient,Encounter,Observation"
    first = hospital.export(1, asked, BOTH)
    assert hospital.load(first, hospital.export(2, asked, [BOTH[0], *stay("bob")])) == (1, 0)


def test_a_patient_who_has_only_left_the_group_keeps_her_stay(hospital: Hospital) -> None:
    asked = "Group/icu/$export?_type=Patient,Encounter,Observation"
    first = hospital.export(1, asked, BOTH)
    assert hospital.load(first, hospital.export(3, asked, stay("bob"))) == (0, 2)


def test_a_fresh_start_lets_no_former_series_undo_a_correction(hospital: Hospital) -> None:
    former = [hospital.export(1, "$export", BOTH)]
    for hour, rate in [(2, 180), (3, 80)]:
        former.append(hospital.export(hour, f"$export?_since={at(hour - 1)}", [pulse("anna", 0, rate)]))
    assert (
        hospital.load(*former)
        == hospital.load(hospital.export(4, "$export", BOTH), "--fhir-replace")
        == (0, 2)
    )
    narrow = f"$export?_typeFilter=Observation%3Fcategory%3Dlaboratory&_since={at(2)}"
    assert hospital.load(*former[:2], hospital.export(5, narrow, [pulse("carl", 1, 80)])) == (1, 2)


@pytest.mark.parametrize("is_named", [True, False])
def test_named_files_include_those_in_the_folder_of_deletions(hospital: Hospital, is_named: bool) -> None:
    full = hospital.export(2, "$export", [*BOTH, pulse("anna", 1, 180)])
    later = hospital.export(3, f"$export?_since={at(2)}", [pulse("bob", 0, 90)])
    manifest = json.loads((later / "manifest.json").read_text())
    (later / "manifest.json").write_text(json.dumps(manifest | {"deleted": [{"url": "1"}]}))
    (later / "deleted").mkdir()
    (later / "deleted/1.ndjson").write_text(json.dumps(deletion("Observation/anna-1")))
    if is_named:
        assert hospital.load(full / "all.ndjson", later / "deleted/1.ndjson", later / "all.ndjson") == (0, 2)
    else:
        assert hospital.load(full / "all.ndjson", later / "all.ndjson") == (1, 0)


@pytest.mark.parametrize("has_log", [False, True])
def test_a_series_of_files_beside_the_last_ones_description_must_be_parted(
    hospital: Hospital, has_log: bool
) -> None:
    changes = [pulse("anna", 0, 85), pulse("anna", 1, 90)]
    if has_log:
        folder = hospital.download(2, {"_since": at(1)}, changes)
    else:
        folder = hospital.export(2, f"$export?_since={at(1)}", changes)
    (folder / "full.ndjson").write_text("\n".join(map(json.dumps, BOTH)))
    assert hospital.load(folder / "full.ndjson", folder / "all.ndjson") == (1, 0)
    full = (folder / "full.ndjson").rename(hospital.folder / "full.ndjson")
    assert hospital.load(full, folder / "all.ndjson") == (0, 3)


@pytest.mark.parametrize("parts", [1, 3])
def test_old_files_do_not_take_the_time_of_a_newer_manifest(hospital: Hospital, parts: int) -> None:
    folder = hospital.export(2, "$export", [*BOTH, pulse("anna", 1, 90)])
    assert hospital.load(folder) == (0, 3)
    old = [folder / f"old-{part}.ndjson" for part in range(parts)]
    for part, file in enumerate(old):
        file.write_text("\n".join(map(json.dumps, BOTH[part::parts])))
    for flags in [[], ["--as-of", at(1)]]:
        assert hospital.load(*old, "--fhir-replace", *flags) == (1, 3)


def test_a_parent_folder_keeps_two_full_exports_apart(hospital: Hospital) -> None:
    (parent := hospital.folder / "series").mkdir()
    old = hospital.export(1, "$export", BOTH).rename(parent / "old")
    hospital.export(2, "$export", [*BOTH, pulse("anna", 1, 90)]).rename(parent / "new")
    assert hospital.load(parent) == (0, 3)
    assert hospital.load(old, "--fhir-replace") == (1, 3)


def test_a_result_from_just_before_since_is_not_a_stays_beginning(hospital: Hospital) -> None:
    medical = hospital.export(10, "Group/medical/$export", stay("anna"))
    results = [*BOTH[3:5], pulse("bob", 9, 90), pulse("bob", 11, 90)]
    surgical = hospital.export(12, f"Group/surgical/$export?_since={at(10)}", results)
    assert hospital.load(medical, surgical) == (1, 0)


def test_another_groups_part_of_an_export_undoes_no_retraction(hospital: Hospital) -> None:
    (parent := hospital.folder / "parts").mkdir()
    hospital.export(1, "Group/medical/$export", stay("anna")).rename(parent / "medical")
    hospital.export(3, "Group/surgical/$export", stay("bob")).rename(parent / "surgical")
    retracted = [BOTH[0], encounter("anna", "entered-in-error"), *BOTH[2:]]
    assert hospital.load(hospital.export(2, "$export", retracted)) == (0, 1)
    assert hospital.load(parent) == (1, 1)


def test_fresh_patients_bring_back_no_replaced_label(hospital: Hospital) -> None:
    full, old = hospital.export(1, "$export", BOTH), hospital.labels.read_text()
    assert hospital.load(full) == (0, 2)
    hospital.labels.write_text(old.replace("e-anna,", f"e-anna,{at(1)}"))
    assert hospital.load(hospital.export(2, "$export", BOTH)) == (0, 2)
    hospital.labels.write_text(old)
    people = hospital.export(3, "$export?_type=Patient", BOTH[::3])
    assert hospital.load(full, people) == hospital.load(full, people, "--fhir-replace") == (1, 2)


def test_an_export_without_its_manifest_replaces_a_dated_one_only_with_a_later_time(
    hospital: Hospital,
) -> None:
    (copy := hospital.export(1, "$export", BOTH)).joinpath("manifest.json").unlink()
    assert hospital.load(hospital.export(2, "$export", [*BOTH, pulse("anna", 1, 90)])) == (0, 3)
    for flags in [[], ["--as-of", at(1)]]:
        assert hospital.load(copy, "--fhir-replace", *flags) == (1, 3)
    assert hospital.load(copy, "--fhir-replace", "--as-of", at(3)) == (0, 2)


def test_an_increment_by_post_loads_once_its_manifest_has_its_since(hospital: Hospital) -> None:
    full = hospital.export(1, "$export", BOTH)
    changes = [BOTH[0] | {"gender": "female"}, encounter("anna", "finished"), pulse("anna", 1, 90)]
    posted = hospital.export(2, "$export", changes)
    assert hospital.load(full, posted) == (1, 0)
    manifest = posted / "manifest.json"
    manifest.write_text(manifest.read_text().replace("$export", f"$export?_since={at(1)}"))
    assert hospital.load(full, posted) == (0, 3)


def test_the_log_of_a_whole_series_may_be_named_with_its_folders(hospital: Hospital) -> None:
    (parent := hospital.folder / "series").mkdir()
    hospital.export(1, "$export", BOTH).rename(parent / "full")
    last = hospital.download(2, {"_since": at(1)}, [pulse("anna", 1, 90)]).rename(parent / "monday")
    listed = {"eventId": "status_complete", "eventDetail": {"outputFileCount": 1}}
    (parent / "log.ndjson").write_text(f"{(last / 'log.ndjson').read_text()}\n{json.dumps(listed)}")
    assert hospital.load(*parent.iterdir()) == (0, 3)


def test_a_series_that_has_all_the_stored_resources_may_still_end_too_early(hospital: Hospital) -> None:
    full = hospital.export(1, "$export", BOTH)
    mistaken = hospital.export(2, "$export?_type=Patient", [BOTH[0] | {"gender": "male"}])
    assert hospital.load(full, hospital.export(3, "$export?_type=Patient", BOTH[:1])) == (0, 2)
    assert hospital.load(full, mistaken) == (1, 2)


def test_a_quiet_night_may_have_no_output(hospital: Hospital) -> None:
    full, quiet = hospital.export(1, "$export", BOTH), hospital.export(2, f"$export?_since={at(1)}", [])
    (quiet / "all.ndjson").unlink()
    manifest = quiet / "manifest.json"
    manifest.write_text(manifest.read_text().replace(', "output": []', ""))
    later = hospital.export(3, f"$export?_since={at(2)}", [pulse("anna", 2, 95)])
    assert hospital.load(full, quiet, later) == (0, 3)


def test_a_series_neither_removes_nor_undoes_what_a_table_has_added_or_corrected(hospital: Hospital) -> None:
    def send(who: str, hour: int) -> None:
        table = f"patient_id,encounter_id,hour,HR,SepsisLabel\n{SERVER}|{who},e-{who},{hour},99,0\n"
        route, headers = f"/v1/records?as_of={at(2)}", {"Content-Type": "text/csv"}
        assert hospital.net.persist("site-1", route, data=table, headers=headers)["stored"] == 1

    full = hospital.export(1, "$export", BOTH)
    assert hospital.load(full) == (0, 2)
    send("anna", 2)
    send("bob", 1)
    later = hospital.export(3, f"$export?_since={at(1)}", [pulse("anna", 2, 95), pulse("bob", 2, 95)])
    assert hospital.load(full, later) == (1, 3)
    assert hospital.load(full, later, "--fhir-replace") == (0, 4)


def test_no_export_from_before_a_fresh_start_returns_beside_it(hospital: Hospital) -> None:
    old = hospital.export(1, "$export", [*BOTH, pulse("anna", 1, 180)])
    fresh = hospital.export(2, "$export", BOTH)
    assert (hospital.load(old), hospital.load(fresh, "--fhir-replace")) == ((0, 3), (0, 2))
    hospital.net.kill("site-1")
    hospital.net.start("site-1")
    assert hospital.load(old, fresh, "--fhir-partial") == (1, 2)


@pytest.mark.parametrize("by_table", [False, True])
def test_labels_without_a_time_replace_dated_ones_only_with_a_later_export(
    hospital: Hospital, by_table: bool
) -> None:
    def load(onset: int, *words: Path | str) -> int:
        hospital.labels.write_text(f"patient_id,encounter_id,sepsis_onset\nanna,e-anna,{at(onset)}\n")
        return hospital.load(*words)[0]

    full = hospital.export(1, "$export", BOTH)
    assert load(20, full) == 0
    if by_table:
        table = f"patient_id,encounter_id,hour,HR,SepsisLabel\n{SERVER}|anna,e-anna,1,80,1\n"
        route, headers = f"/v1/records?as_of={at(3)}", {"Content-Type": "text/csv"}
        assert hospital.net.persist("site-1", route, data=table, headers=headers)["stored"] == 1
    else:
        assert load(2, full, "--as-of", at(3)) == 0
    hospital.net.kill("site-1")
    hospital.net.start("site-1")
    assert load(21, full) == 1
    later = hospital.export(4, f"$export?_since={at(1)}", [pulse("anna", 1, 90)])
    assert [load(21, full, later, "--as-of", at(4)), load(7, full, later)] == [0, 0]


def test_a_failed_download_replaces_nothing(hospital: Hospital) -> None:
    assert hospital.load(hospital.export(2, "$export", [*BOTH, pulse("anna", 1, 90)])) == (0, 3)
    log = hospital.download(3, {}, BOTH) / "log.ndjson"
    log.write_text(log.read_text().replace("export_complete", "status_error"))
    for flags in [[], ["--fhir-partial"]]:
        assert hospital.load(log.parent, "--fhir-replace", *flags) == (1, 3)


def test_the_results_of_a_stay_are_not_stored_under_its_admission_too(hospital: Hospital) -> None:
    def load(*encounters: str) -> tuple[int, int]:
        rows = [f"anna,{name},\n" for name in encounters]
        hospital.labels.write_text("patient_id,encounter_id,sepsis_onset\n" + "".join(rows))
        return hospital.load(full)

    part = encounter("anna") | {"partOf": {"reference": "Encounter/admission"}}
    full = hospital.export(1, "$export", [BOTH[0], part, encounter("anna") | {"id": "admission"}, BOTH[2]])
    assert [load("e-anna", "admission"), load("e-anna"), load("admission")] == [(1, 0), (0, 1), (1, 1)]
    erase = [TAMSIN, "erase", hospital.net.folder / "site-1", f"{SERVER}|anna", "--stay", "e-anna", "--yes"]
    subprocess.run(erase, check=True)
    assert load("admission") == (0, 0)


def test_a_second_system_for_one_server_is_refused_or_reported(hospital: Hospital) -> None:
    results = [pulse("anna", 0, 80) | {"encounter": {"reference": "Encounter/V-55123"}}]
    full = hospital.export(1, "$export", [BOTH[0], encounter("anna") | {"id": "V-55123"}, *results])
    hospital.labels.write_text("patient_id,encounter_id,sepsis_onset\nanna,V-55123,\n")
    command = [TAMSIN, "load", hospital.net.folder / "site-1", full, "--fhir-labels", hospital.labels]
    systems = [SERVER, f"{SERVER}/", "https://other.example/fhir"]
    loads = [subprocess.run([*command, "--fhir-id-system", system], check=False) for system in systems]
    assert [done.returncode for done in loads] == [0, 1, 4]


ARCHIVE = "58204880-series"
ONSETS = "patient_id,encounter_id,sepsis_onset\nanna,e-anna,{}\nbob,e-bob,\ncarl,e-carl,\n"


def earlier_series(hospital: Hospital) -> list[Path]:
    """Anna has a correction and a deletion. Bob has a result that was wrong from the first, and so is Carl's stay."""
    wrong = pulse("bob", 1, 190) | {"status": "entered-in-error"}
    carl = [stay("carl")[0], encounter("carl", "cancelled")]
    full = hospital.export(2, "$export", [*BOTH, pulse("anna", 1, 180), wrong, *carl])
    changes = [pulse("anna", 0, 85), deletion("Observation/anna-1")]
    return [full, hospital.export(3, f"$export?_since={at(2)}", changes)]


def write_earlier_past(hospital: Hospital) -> None:
    series = earlier_series(hospital)
    for count, onset in [(1, ""), (2, at(1))]:
        hospital.labels.write_text(ONSETS.format(onset))
        assert hospital.load(*series[:count])[0] == 0


@pytest.fixture
def upgraded(tmp_path: Path) -> Iterator[Hospital]:
    net = Unpacked(tmp_path / "net", ARCHIVE)
    try:
        net.start().settle()
        hospital = Hospital(net, tmp_path)
        hospital.labels.write_text(ONSETS.format(at(1)))
        yield hospital
    finally:
        net.close()


def test_a_stay_of_the_last_release_adopts_its_series_and_no_older_one(upgraded: Hospital) -> None:
    def status() -> tuple[str, bool]:
        upgraded.net.settle()
        reply = upgraded.net.persist("site-1", "/v1/status")
        return reply["model_version"], reply["records_missing"]

    before, (full, monday) = status(), earlier_series(upgraded)
    narrow = upgraded.export(5, f"Patient/$export?patient=Patient/anna&_since={at(2)}", [])
    for older in [[full], [full, narrow]]:
        assert upgraded.load(*older) == upgraded.load(*older, "--fhir-replace") == (1, 2)
    changes = [pulse("anna", 0, 90), pulse("bob", 2, 95), encounter("carl"), pulse("carl", 0, 70)]
    tuesday = upgraded.export(6, f"$export?_since={at(3)}", changes)
    assert status() == before == (before[0], False)
    assert upgraded.load(full, monday, tuesday) == (0, 4)
    assert upgraded.load(full, monday) == (1, 4)
    upgraded.labels.write_text(ONSETS.format(""))
    assert upgraded.load(full, monday, tuesday) == (1, 4)
    assert not status()[1]


def test_the_same_series_ends_the_alarm_over_stays_of_the_last_release(upgraded: Hospital) -> None:
    def is_missing() -> bool:
        return upgraded.net.persist("site-1", "/v1/status")["records_missing"]

    upgraded.net.lose_disk("site-1")
    upgraded.net.start("site-1")
    eventually(is_missing)
    assert upgraded.load(*earlier_series(upgraded)) == (0, 2)
    eventually(lambda: not is_missing())


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        earlier = Federation(Path(scratch) / "net", 1, "--shards", 1, "--slices", 1)
        try:
            write_earlier_past(Hospital(earlier.start(), Path(scratch)))
            earlier.settle()
        finally:
            earlier.close()
        pack(earlier.folder, ARCHIVE)

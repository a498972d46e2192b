"""CDS Hooks and bulk exports, with every resource built and checked by fhir.resources."""

import json
import re
import subprocess
from datetime import UTC, datetime, timedelta

import pytest
from federation import ROOT, TAMSIN, Federation, eventually, tamsin
from fhir.resources.R4B.bundle import Bundle
from fhir.resources.R4B.encounter import Encounter
from fhir.resources.R4B.observation import Observation
from fhir.resources.R4B.patient import Patient

SERVER = "https://ehr.example/fhir"
PATIENT = Patient(id="p1", gender="female", birthDate="1950-06-01")
END = {"end": "2026-03-01T10:00:00Z"}
ENCOUNTER = Encounter.model_validate(
    {
        "id": "e1",
        "status": "finished",
        "class": {"code": "IMP"},
        "subject": {"reference": "Patient/p1"},
        "period": {"start": "2026-03-01T08:00:00+01:00", **END},
    }
)


def loinc(*codes):
    return {"coding": [{"system": "http://loinc.org", "code": code} for code in codes]}


def measured(codes, value, unit):
    return {
        "code": loinc(*codes),
        "valueQuantity": {"value": value, "system": "http://unitsofmeasure.org", "code": unit},
    }


def observation(clock, fields, patient="p1", encounter="e1"):
    links = {
        "subject": {"reference": f"Patient/{patient}"},
        "encounter": {"reference": f"Encounter/{encounter}"},
    }
    return Observation(status="final", effectiveDateTime=f"2026-03-01T{clock}:00Z", **links, **fields)


PRESSURES = [measured(["8480-6"], 88, "mm[Hg]"), measured(["8462-4"], 50, "mm[Hg]")]
CHART = [
    observation("09:40", measured(["8867-4"], 128, "/min")),
    observation("09:30", measured(["8310-5"], 102.2, "[degF]")),
    observation("09:20", {"code": loinc("85354-9"), "component": PRESSURES}),
    observation("07:15", measured(["2708-6", "59408-5"], 94, "%")),
    observation("07:10", measured(["3150-0"], 40, "%")),
]
SAME_CHART = [
    {"hour": 1, "O2Sat": 94, "FiO2": 0.4, "Age": 75, "Gender": 0},
    {"hour": 3, "HR": 128, "Temp": 39, "SBP": 88, "DBP": 50, "Age": 75, "Gender": 0},
]


def as_json(resource):
    return json.loads(resource.model_dump_json())


def view(net, observations, spoil=lambda prefetch: None):
    """Calls the service as an EHR would, filling in the prefetch that discovery asks for."""
    (service,) = net.call("site-1", "/cds-services").json()["services"]
    bundle = Bundle(type="searchset", entry=[{"resource": each} for each in observations] or None)
    answers = {"Patient": PATIENT, "Encounter": ENCOUNTER, "Observation": bundle}
    prefetch = {
        key: as_json(answers[query.split("/")[0].split("?")[0]]) for key, query in service["prefetch"].items()
    }
    spoil(prefetch)
    context = {"userId": "Practitioner/1", "patientId": "p1", "encounterId": "e1"}
    call = {
        "hook": service["hook"],
        "hookInstance": "d1577c69-dfbe-44ad-ba6d-3e05e953b2ea",
        "fhirServer": SERVER,
        "context": context,
    }
    (card,) = net.persist("site-1", f"/cds-services/{service['id']}", json={**call, "prefetch": prefetch})[
        "cards"
    ]
    assert len(card["summary"]) < 140 and card["source"]["label"]
    return card


def refusal(card):
    assert (card["summary"], card["indicator"]) == ("Sepsis risk is not available", "warning")
    assert "extension" not in card
    return card["detail"]


def loading(net, chart):
    """Exports a chart, and gives the arguments that load it."""
    export = net.folder / "export"
    export.mkdir(exist_ok=True)
    for name, resources in {"Patient": [PATIENT], "Encounter": [ENCOUNTER], "Observation": chart}.items():
        (export / f"{name}.ndjson").write_text("".join(each.model_dump_json() + "\n" for each in resources))
    labels = net.folder / "labels.csv"
    labels.write_text("patient_id,encounter_id,sepsis_onset\np1,e1,2026-03-01T15:30:00Z\n")
    return [
        "load",
        net.folder / "site-1",
        export,
        "--fhir-labels",
        labels,
        "--fhir-id-system=shared",
        "--json",
    ]


@pytest.fixture
def net(federation):
    net = federation(1, "--lease", "2s").start()
    net.load("site-1", [f"trained-{number}" for number in range(200)])
    net.settle()
    return net


def test_a_card_has_the_risk_of_the_same_chart_sent_as_hours(net):
    expected = net.persist("site-1", "/v1/predict?explain=true", json={"hours": SAME_CHART})
    earlier = observation("09:50", measured(["8867-4"], 60, "/min"), encounter="another")
    earlier.effectiveDateTime = "2025-03-01T09:50:00Z"
    card = view(net, [*CHART, earlier, observation("09:00", measured(["29463-7"], 70, "kg"))])
    assert "before admission (1)" in card["detail"] and "29463-7" in card["detail"]
    assert card["extension"]["tamsin.prediction"] == expected
    assert f"{expected['risk']:.1%}" in card["summary"]
    assert expected["model_version"] in card["detail"]
    assert expected["drivers"][0]["measurement"] in card["detail"]


def test_a_refusal_is_a_card_that_says_why(net):
    assert "no vital sign" in refusal(view(net, []))
    assert "another patient" in refusal(
        view(net, [*CHART, observation("09:50", measured(["8867-4"], 60, "/min"), "p2")])
    )
    unfetched = {"hook": "patient-view", "context": {"patientId": "p1"}}
    for call in [unfetched, unfetched | {"prefetch": None}]:
        assert net.call("site-1", "/cds-services/sepsis-risk", json=call).status_code == 412

    net.kill("hub-1")
    eventually(lambda: net.call("site-1", "/readyz").status_code == 503)
    assert "no lease" in refusal(view(net, CHART))


def test_a_doubtful_risk_is_a_card_that_says_why(net):
    def prediction(card):
        return card["extension"]["tamsin.prediction"]

    def warned(card):
        assert card["indicator"] == "warning" and "doubtful" in card["summary"]
        assert all(warning["detail"] in card["detail"] for warning in prediction(card)["warnings"])
        return [(warning["code"], warning.get("column")) for warning in prediction(card)["warnings"]]

    def garble(prefetch):
        *_, glucose, broken = [entry["resource"] for entry in prefetch["observations"]["entry"]]
        glucose["valueQuantity"]["value"] = "high"
        del broken["code"]

    clean = view(net, CHART)
    assert clean["indicator"] == "info" and "warnings" not in prediction(clean)
    bad = [
        measured(["8478-0"], -5, "mm[Hg]"),
        {"code": loinc("9279-1"), "valueString": "laboured"},
        {"code": loinc("6690-2"), "dataAbsentReason": {"text": "clotted"}},
        measured(["2345-7"], 100, "mg/dL"),
        measured(["2524-7"], 2, "mmol/L"),
    ]
    card = view(net, [*CHART, *(observation("09:00", fields) for fields in bad)], garble)
    assert prediction(card)["risk"] == prediction(clean)["risk"]
    unreadable = [("unreadable_value", column) for column in (None, "Glucose", "Resp")]
    assert warned(card) == [("impossible_value", "MAP"), *unreadable]

    for part, change, code in [
        ("patient", {"birthDate": "2026-02-01"}, "outside_population"),
        ("encounter", {"period": {"start": "2026-02-27T08:00:00Z", **END}}, "missing_history"),
        ("encounter", {"period": END}, "missing_history"),
        ("observations", {"link": [{"relation": "next", "url": "https://ehr.example/2"}]}, "missing_history"),
    ]:
        assert warned(view(net, CHART, lambda prefetch: prefetch[part].update(change))) == [(code, None)]


def test_nothing_that_is_dropped_foreign_or_unread_leaves_a_card_without_a_warning(net):
    def changed(part, **change):
        return view(net, CHART, lambda prefetch: prefetch[part].update(change))

    def with_entry(entry):
        return view(net, CHART, lambda prefetch: prefetch["observations"]["entry"].append(entry))

    def with_reading(**change):
        reading = as_json(observation("09:45", measured(["2524-7"], 9, "mmol/L")))
        return with_entry({"resource": {key: value for key, value in (reading | change).items() if value}})

    assert "another encounter" in refusal(changed("encounter", id="e9"))
    assert "another patient" in refusal(changed("encounter", subject={"reference": "Patient/p2"}))
    assert "another patient" in refusal(with_reading(subject={"reference": "Group/ward"}))
    assert with_reading(encounter=None)["indicator"] == "info"

    failure = {"resourceType": "OperationOutcome", "issue": [{"severity": "error", "code": "incomplete"}]}
    cards = {
        "missing_history": [
            with_entry({"resource": failure}),
            changed("observations", total=len(CHART) + 1),
            changed("observations", link=[{"relation": "previous"}]),
            changed("observations", meta={"tag": [{"code": "SUBSETTED"}]}),
        ],
        "outside_stay": [
            changed("encounter", period={"start": "2026-03-01T07:30:00Z", **END}),
            with_reading(encounter={"reference": "Encounter/another"}),
            with_reading(encounter=None, effectiveDateTime="2026-03-01T05:00:00Z"),
            with_reading(effectiveDateTime="2026-02-01T05:00:00Z"),
        ],
        "unknown_age": [
            changed("patient", **failure),
            changed("patient", birthDate="2026-02-01T00:00:00Z"),
            view(net, CHART, lambda prefetch: prefetch.pop("patient")),
        ],
        "unattributed_data": [with_reading(subject=None, encounter=None), changed("patient", id=None)],
        "unreadable_value": [
            with_entry({"fullUrl": "Observation/7"}),
            with_reading(resourceType="DiagnosticReport"),
            with_reading(code={"text": "lactate"}),
            with_reading(valueQuantity=None, valueInteger=9, component=[{"code": loinc("8361-8")}]),
        ],
    }
    for code, doubtful in cards.items():
        for card in doubtful:
            assert card["indicator"] == "warning"
            assert [warning["code"] for warning in card["extension"]["tamsin.prediction"]["warnings"]] == [
                code
            ]


def test_a_card_warns_of_a_stale_chart_and_leaves_out_a_reading_from_the_future(net):
    now = datetime.now(UTC)

    def card(period, rates):
        """Times are in hours from now. Gives the risk and the codes of its warnings."""
        chart = [observation("09:00", measured(["8867-4"], rate, "/min")) for rate in rates.values()]
        for reading, hours in zip(chart, rates):
            reading.effectiveDateTime = now + timedelta(hours=hours)
        times = {key: (now + timedelta(hours=hours)).isoformat() for key, hours in period.items()}
        shown = view(net, chart, lambda prefetch: prefetch["encounter"].update(period=times))
        prediction = shown["extension"]["tamsin.prediction"]
        assert ("This encounter ended" in shown["detail"]) == (period.get("end", 0) < 0)
        return prediction["risk"], [warning["code"] for warning in prediction.get("warnings", [])]

    for period, codes in [
        ({"start": -75}, ["missing_history"]),
        ({"start": -75, "end": 24}, ["missing_history"]),
        ({"start": -75, "end": -60}, ["missing_history"]),
        ({"start": -75, "end": -70}, []),
    ]:
        assert card(period, {-74: 80, -72: 80})[1] == codes, period

    risk, codes = card({"start": -3, "end": 24}, {-0.1: 150})
    assert codes == []
    assert card({"start": -3}, {-0.1: 150, 4: 70}) == (risk, ["outside_stay"])
    assert card({"start": -3}, {0.02: 150})[1] == []


def test_an_unknown_unit_is_left_out_until_the_hospital_adds_it(net):
    chart = [*CHART[1:], observation("09:40", measured(["8867-4"], 2, "Hz"))]
    assert 'HR came in the unit "Hz"' in refusal(view(net, chart[-1:]))
    card = view(net, chart)
    assert 'HR came in the unit "Hz"' in card["detail"]
    assert card["summary"].startswith(view(net, CHART[1:])["summary"])

    mapping = (ROOT / "crates/fhir/fhir.toml").read_text().replace('"{beats}/min" = 1', "Hz = 64")
    (net.folder / "site-1/fhir.toml").write_text(mapping)
    net.kill("site-1")
    net.start("site-1").settle()
    assert view(net, chart) == view(net, CHART)

    assert json.loads(tamsin(*loading(net, chart)))["stored"] == 2

    same = "patient_id,encounter_id,hour,O2Sat,FiO2,HR,Temp,SBP,DBP,Age,Gender,SepsisLabel\n"
    same += "p1,e1,1,94,0.4,,,,,75,0,0\np1,e1,3,,,128,39,88,50,75,0,1\n"
    assert (
        net.persist("site-1", "/v1/records", data=same, headers={"Content-Type": "text/csv"})["unchanged"]
        == 2
    )


def test_a_card_names_a_result_that_may_be_a_measurement(net: Federation) -> None:
    card = view(net, [*CHART, observation("09:00", measured(["11557-6"], 60, "mm[Hg]"))])
    (warning,) = card["extension"]["tamsin.prediction"]["warnings"]
    assert (warning["code"], warning["column"]) == ("unreadable_value", "PaCO2")
    assert "11557-6" in card["detail"] and card["indicator"] == "warning"


def test_a_card_compares_a_subjects_address_with_the_server_that_calls(net: Federation) -> None:
    def card(address: str) -> dict:
        subject = {"reference": f"{address}/Patient/p1"}
        return view(
            net, CHART, lambda sent: sent["observations"]["entry"][0]["resource"].update(subject=subject)
        )

    assert card(SERVER) == view(net, CHART)
    assert "another server's" in refusal(card("https://other.example/fhir"))


def test_a_saturation_among_the_vital_signs_is_pulse_oximetry(net):
    def card(codes, category):
        categories = [{"coding": [{"code": category}]}]
        return view(net, [observation("07:15", {**measured(codes, 81, "%"), "category": categories})])

    assert card(["2708-6"], "vital-signs") == card(["59408-5"], "vital-signs")
    assert card(["2708-6"], "vital-signs") != card(["2708-6"], "laboratory")


def test_a_reading_with_a_focus_or_a_modifier_is_not_taken_for_the_patients_own(net):
    pulse = measured(["8867-4"], 150, "/min")
    modifier = {"modifierExtension": [{"url": "https://ehr.example/is-a-target", "valueBoolean": True}]}
    qualified = [
        observation("10:45", {**pulse, "focus": [{"reference": "Patient/foetus"}]}),
        observation("10:45", {**pulse, **modifier}),
        observation("10:45", {"code": loinc("85353-1"), "component": [{**pulse, **modifier}]}),
    ]
    plain = view(net, CHART)["extension"]["tamsin.prediction"]
    for reading in qualified:
        prediction = view(net, [*CHART, reading])["extension"]["tamsin.prediction"]
        assert prediction["risk"] == plain["risk"]
        assert [(one["code"], one["column"]) for one in prediction["warnings"]] == [
            ("unreadable_value", "HR")
        ]

    done = subprocess.run(
        [TAMSIN, *loading(net, CHART + qualified)], capture_output=True, text=True, check=False
    )
    assert json.loads(done.stdout)["stored"] == len(SAME_CHART)
    assert "3  readings with a focus" in done.stderr


def test_a_load_reports_the_codes_that_it_skips_and_fails_if_that_leaves_nothing(net):
    local = {"code": {"coding": [{"system": "urn:icu", "code": "220045"}]}, "valueQuantity": {"value": 80}}
    weight = measured(["29463-7"], 70, "kg")
    worded = {"code": loinc("9279-1"), "valueString": "laboured"}
    skipped = [observation("09:00", fields) for fields in (local, weight, weight, worded)]
    for chart, code in [(skipped, 1), (skipped + CHART, 0)]:
        done = subprocess.run([TAMSIN, *loading(net, chart)], capture_output=True, text=True, check=False)
        counts = [line.split() for line in done.stderr.splitlines() if re.match(r" +\d+ +\S+$", line)]
        assert counts == [["2", "29463-7"], ["1", "9279-1"], ["1", "urn:icu|220045"]]
        assert done.returncode == code


def test_a_card_uses_no_value_that_the_same_call_takes_back(net):
    def pulse(rate, version, **change):
        reading = as_json(observation("09:50", measured(["8867-4"], rate, "/min")))
        return reading | {"id": "o1", "meta": {"lastUpdated": f"2026-03-01T1{version}:00:00Z"}} | change

    def card(*resources):
        entries = [{"resource": resource} for resource in resources]
        return view(net, CHART, lambda prefetch: prefetch["observations"]["entry"].extend(entries))

    slip, without, corrected = pulse(180, 1), card(), card(pulse(80, 2))
    assert card(slip) == card(slip, slip) != without
    for newer, right in [(pulse(180, 2, status="entered-in-error"), without), (pulse(80, 2), corrected)]:
        assert card(slip, newer) == card(newer, slip) == right
    assert card(slip | {"dataAbsentReason": {"text": "error"}}) == without
    assert "two versions" in refusal(card(slip, pulse(80, 1)))

    in_error = {"status": "entered-in-error"}
    assert "in error" in refusal(view(net, CHART, lambda prefetch: prefetch["encounter"].update(in_error)))
    assert "in error" in refusal(card(as_json(ENCOUNTER) | in_error))

"""FHIR exports of two Patients, who are either one person or strangers who look related. Each has one stay of one hour."""
import json
import tempfile
from contextlib import contextmanager
from pathlib import Path

from nodes import SITES

NATIONAL_URL, NATIONAL_OID = "https://national.example/id", "urn:oid:2.999.7"
NUMBERS = {site: f"urn:oid:2.999.1.{n}" for n, site in enumerate(SITES)}  # each hospital's own record numbers
SYSTEMS = [(SITES[0], "national"), *((SITES[0], name, "--same-as", "national") for name in (NATIONAL_URL, NATIONAL_OID)),
           *((site, name, "--same-as", site) for site, name in NUMBERS.items())]
SHAPES = {  # whether the two are one person
    "merged": True, "merged-by-identifier": True, "merged-by-search": True,
    "merged-by-national-number": False, "strangers": False, "another-server": False, "two-names": False, "mothers-number": False, "no-uri": False}


def exports(shape, a, b):
    """The Patients that each hospital exports."""
    (site, one), (other_site, other) = a.split("|"), b.split("|")
    number = f"9{site[-1]}{one[3:]}"
    has = lambda system, value=number: {"identifier": [{"system": system, "value": value}]}
    link = lambda kind, **other: {"link": [{"type": kind, "other": other}]}
    first, second = {
        "merged": (link("replaced-by", reference=f"Patient/{other}"), {}),
        "merged-by-identifier": (link("replaced-by", type="Patient", identifier={"system": NUMBERS[site], "value": number}), has(NUMBERS[site])),
        "merged-by-search": (link("replaced-by", reference=f"Patient?identifier={NUMBERS[site]}|{number}"), has(NUMBERS[site])),
        "merged-by-national-number": (link("replaced-by", type="Patient", identifier={"system": NATIONAL_URL, "value": number}), has(NATIONAL_URL)),
        "strangers": (has(NATIONAL_URL), has(NATIONAL_URL)),
        "another-server": (link("replaces", reference=f"https://legacy.example/fhir/Patient/{other}"), {}),
        "two-names": (has(NATIONAL_URL), has(NATIONAL_OID)),
        "mothers-number": ({}, has(NUMBERS[site], one)),
        "no-uri": (has("MRN"), has("MRN"))}[shape]
    patient = lambda id, born, more: {"resourceType": "Patient", "id": id, "gender": "female", "birthDate": born, **more}
    first, second = patient(one, "1960-01-01", first), patient(other, "1990-02-02", second)
    return {site: [first, second]} if site == other_site else {site: [first], other_site: [second]}


@contextmanager
def written(parent, patients):
    """Gives the arguments with which `tamsin load` reads the export."""
    resources, labels = list(patients), "patient_id,encounter_id,sepsis_onset\n"
    for id in (patient["id"] for patient in patients):
        subject, stay = {"reference": f"Patient/{id}"}, f"stay-{id[3:]}"
        labels += f"{id},{stay},\n"
        # Two patients with equal records would give `ridge` equal checkpoints, and the judge would take one for the other.
        readings = {"8867-4": 52 + 4 * (int(id[3:]) % 30), "9279-1": 10 + 3 * (int(id[3:]) // 30 % 10)}  # in steps that survive rounding
        resources += [
            {"resourceType": "Encounter", "id": stay, "subject": subject, "period": {"start": "2026-03-01T00:00:00Z"}},
            *({"resourceType": "Observation", "id": f"{code}-of-{stay}", "status": "final", "subject": subject, "encounter": {"reference": f"Encounter/{stay}"},
             "effectiveDateTime": "2026-03-01T00:30:00Z", "code": {"coding": [{"system": "http://loinc.org", "code": code}]},
             "valueQuantity": {"value": rate, "system": "http://unitsofmeasure.org", "code": "/min"}} for code, rate in readings.items())]
    with tempfile.TemporaryDirectory(dir=parent) as folder:
        for kind in ("Patient", "Encounter", "Observation"):
            Path(folder, f"{kind}.ndjson").write_text("".join(json.dumps(each) + "\n" for each in resources if each["resourceType"] == kind))
        Path(folder, "labels.csv").write_text(labels)
        yield folder, "--fhir-labels", Path(folder, "labels.csv")

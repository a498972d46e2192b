"""A mean pressure with the general code that is named "PAP mean", "PA mean pressure", "CVP" or "ICP" must not pass for the arterial one (promises 23 and 127).

With `control`, the names are spelt out."""

import sys
from datetime import UTC, datetime, timedelta

from common import loaded
from harness import need, run

NOW = datetime.now(UTC)
OWN = {"reference": "Patient/p"}


def ago(hours):
    return (NOW - timedelta(hours=hours)).isoformat()


def reading(code, value, unit, hours_ago):
    return {
        "resourceType": "Observation",
        "status": "final",
        "code": {"coding": [{"system": "http://loinc.org", "code": code}]},
        "subject": OWN,
        "encounter": {"reference": "Encounter/e"},
        "effectiveDateTime": ago(hours_ago),
        "valueQuantity": {"value": value, "code": unit},
    }


def card(c, observations, **of_encounter):
    """The risk, if there is one, and whether the card warns of anything."""
    encounter = {"id": "e", "status": "in-progress", "subject": OWN, "period": {"start": ago(10)}}
    prefetch = {
        "patient": {"resourceType": "Patient", "id": "p", "birthDate": "1990-01-02", "gender": "female"},
        "encounter": {"resourceType": "Encounter", **encounter, **of_encounter},
        "observations": {"resourceType": "Bundle", "entry": [{"resource": each} for each in observations]},
    }
    call = {"hook": "patient-view", "context": {"patientId": "p", "encounterId": "e"}, "prefetch": prefetch}
    [shown] = c.ask("site-1", "/cds-services/sepsis-risk", call)["cards"]
    return shown.get("extension", {}).get("tamsin.prediction", {}).get("risk"), shown["indicator"] != "info"


def check() -> str:
    c, _ = loaded(1)
    pulses = [reading("8867-4", 80, "/min", hour + 0.5) for hour in range(10)]
    plain, warns = card(c, pulses)
    need(plain and not warns, "set-up: the plain chart has no clean card")
    names = ["PAP mean", "PA mean pressure", "CVP", "ICP"]
    if "control" in sys.argv:
        names = ["Pulmonary artery mean", "Central venous pressure", "Intracranial pressure"]
    misread = {}
    for name in names:
        pressure = reading("8478-0", 25, "mm[Hg]", 0.1)
        pressure["code"]["text"] = name
        risk, warns = card(c, [*pulses, pressure])
        if risk != plain and not warns:
            misread[name] = round(risk, 4)
    need(not misread, f"BUG: other pressures move the risk from {plain:.4f}, with no warning: {misread}")
    return "ok"


run(check)

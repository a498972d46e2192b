"""A card must warn of a reading under its Encounter whose subject is a Patient that the Observation contains (promise 128).

With `control`, the subject is `Patient/baby`."""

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
    baby = {"resourceType": "Patient", "id": "baby", "birthDate": NOW.date().isoformat()}
    whose = {"subject": {"reference": "#baby"}, "contained": [baby]}
    if "control" in sys.argv:
        whose = {"subject": {"reference": "Patient/baby"}}
    risk, warns = card(c, [*pulses, reading("8867-4", 160, "/min", 0.1) | whose])
    need(warns, f"BUG: with another patient's pulse the risk goes from {plain} to {risk}, with no warning")
    return "ok"


run(check)

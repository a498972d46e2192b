"""A card must not count the hours after intensive care without a warning, although that unit's period has no start (promises 23 and 127).

With `control`, the period has a start too."""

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
    period = {"end": ago(6)} | ({"start": ago(10)} if "control" in sys.argv else {})
    unit = {"location": {"display": "MICU"}, "status": "completed", "period": period}
    risk, warns = card(c, pulses, location=[unit])
    need(risk != plain or warns, "BUG: the hours after intensive care count, and the card has no warning")
    return "ok"


run(check)

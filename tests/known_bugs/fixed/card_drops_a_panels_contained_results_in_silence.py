"""A lactate that a panel has as a `contained` Observation must be used, or named as left out (promise 127).

With `control`, the lactate is an entry of the bundle."""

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
    lactate = reading("2524-7", 9, "mmol/L", 0.5) | {"id": "lactate"}
    panel = reading("24336-0", 0, "", 0.5)
    del panel["valueQuantity"]
    results = [panel | {"hasMember": [{"reference": "#lactate"}], "contained": [lactate]}]
    if "control" in sys.argv:
        results = [panel | {"hasMember": [{"reference": "Observation/lactate"}]}, lactate]
    risk, warns = card(c, pulses + results)
    need(risk != plain or warns, "BUG: a lactate of 9 is not used, and the card has no warning")
    return "ok"


run(check)

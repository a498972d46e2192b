"""Monday's export has no times, and Anna's chart in it names a duplicate by her national number. It is loaded on Wednesday under `--as-of`.
Then comes Tuesday's export, in which Bob's dated chart has her number by mistake.

By promises 38 and 67, erasing her must not erase him. With `control`, Monday's export is loaded without the flag."""

import datetime as dt
import sys

from common import cli, erase, say
from fhir_people import NATIONAL, at, export, load_export, national_federation, outcome, patient
from harness import need, run


def check() -> str:
    c, number, today = national_federation(1), (NATIONAL, "4821390755"), dt.datetime.now(dt.UTC)
    merge = {"type": "replaces", "other": {"identifier": {"system": number[0], "value": number[1]}}}
    monday = export(c.dir.parent / "monday", patient("anna", "1950-03-04", links=[merge]))
    flags = [] if "control" in sys.argv else ["--as-of", today.isoformat()]
    code, said = cli("load", c.dir / "site-1", *monday, "--fhir-id-system", at("site-1", "")[:-1], *flags)
    need(code == 0, f"set-up: {said}")
    tuesday = {"lastUpdated": (today - dt.timedelta(days=1)).isoformat()}
    bob = patient("bob", "1971-08-09", number) | {"gender": "male", "meta": tuesday}
    need(load_export(c, "site-1", bob)[0] == 0, "set-up: no second load")
    (receipt,) = erase(c, "site-1", at("site-1", "anna"), wait="fenced")
    say(outcome(c, "site-1", receipt))
    (request,) = c.ask("site-1", "/v1/erasures/find", {"patient_ids": [at("site-1", "bob")]})["erasures"]
    need(not request, "BUG: a stranger who got her number after the merge is erased with her")
    return "ok"


run(check)

"""One export has Bob, dated Tuesday with a national number, and then Anna, who has no time and a merge by that number.
It is loaded with Monday as `--as-of`. By promises 38 and 67, erasing Anna must spare Bob.

With `control`, Anna is listed first.
"""

import sys

from common import cli, erase
from fhir_people import NATIONAL, at, export, is_held, national_federation, patient
from harness import need, run, scratch
from lost_ledger_steps import within


def check() -> str:
    c = national_federation(1)
    link = {"type": "replaces", "other": {"identifier": {"system": NATIONAL, "value": "4711"}}}
    anna = patient("anna", "1950-03-04", links=[link])
    name = "bob" if "control" in sys.argv else "a-bob"
    bob = patient(name, "1990-07-08", (NATIONAL, "4711"))
    bob |= {"gender": "male", "meta": {"lastUpdated": "2026-04-07T12:00:00Z"}}
    files = export(scratch() / "export", *([anna, bob] if "control" in sys.argv else [bob, anna]))
    options = "--fhir-id-system", at("site-1", "")[:-1], "--as-of", "2026-04-06T12:00:00Z"
    code, said = cli("load", c.dir / "site-1", *files, *options)
    stranger = at("site-1", name)
    need(code in (0, 4) and is_held(c, "site-1", stranger), f"set-up: {said}")
    erase(c, "site-1", at("site-1", "anna"), wait="fenced")
    need(
        not within(5, lambda: not is_held(c, "site-1", stranger)),
        f"BUG: a stranger who is dated after the merge is erased, after a load that exited with {code}",
    )
    return "ok"


run(check)

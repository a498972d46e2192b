"""One undated export has a survivor with a merge by her national number, her duplicate with a mistyped date of birth, and a later Patient.
A merge by a shared number joins no two charts. By promises 5 and 67, her erasure must stay `fenced`, and the duplicate must wait in a draft.

With `control`, the third Patient's time is a second before `--as-of`.
"""

import sys

from common import cli, erase
from fhir_people import NATIONAL, at, export, is_held, national_federation, patient
from harness import need, run, scratch
from lost_ledger_steps import require_draft


def check() -> str:
    c = national_federation(1)
    link = {"type": "replaces", "other": {"identifier": {"system": NATIONAL, "value": "4711"}}}
    updated = "2026-04-01T11:59:59Z" if "control" in sys.argv else "2026-04-01T12:00:01Z"
    files = export(
        scratch() / "export",
        patient("anna", "1950-03-04", links=[link]),
        patient("anna2", "1950-04-03", (NATIONAL, "4711")),
        patient("other", "1990-07-08") | {"meta": {"lastUpdated": updated}},
    )
    options = "--fhir-id-system", at("site-1", "")[:-1], "--as-of", "2026-04-01T12:00:00Z"
    code, said = cli("load", c.dir / "site-1", *files, *options)
    duplicate = at("site-1", "anna2")
    need(code in (0, 4) and is_held(c, "site-1", duplicate), f"set-up: {said}")
    (receipt,) = erase(c, "site-1", at("site-1", "anna"), wait="fenced")
    require_draft(c, "site-1", receipt, duplicate)
    return "ok"


run(check)

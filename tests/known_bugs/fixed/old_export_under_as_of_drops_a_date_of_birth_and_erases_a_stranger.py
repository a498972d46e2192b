"""Bob is admitted with Anna's national number, and without a sex or a date of birth. A dated chart then gives him both. The first export is
loaded again with the present time as `--as-of`.

By promises 38 and 67, a request for her number must not erase him. With `twin`, the dated chart has added only an order of birth, and
her own id is asked for. With `control`, the old export is loaded again without the flag."""

import datetime as dt
import sys

from common import cli, erase, say
from fhir_people import NATIONAL, at, export, is_held, load_export, national_federation, patient
from harness import need, run
from lost_ledger_steps import within


def hours_ago(hours: int) -> str:
    return (dt.datetime.now(dt.UTC) - dt.timedelta(hours=hours)).isoformat()


def check() -> str:
    c, number, is_twin = national_federation(2), (NATIONAL, "4821390755"), "twin" in sys.argv
    anna, first = patient("anna", "1950-03-04", number), patient("bob", "1950-03-04", number)
    if is_twin:
        anna, added = anna | {"multipleBirthInteger": 1}, {"multipleBirthInteger": 2}
    else:
        del first["birthDate"]
        first, added = first | {"gender": "unknown"}, {"gender": "male", "birthDate": "1971-08-09"}
    need(load_export(c, "site-1", anna)[0] == 0, "set-up: no load")
    old = export(c.dir.parent / "old", first)
    load = lambda *words: cli("load", c.dir / "site-2", *words, "--fhir-id-system", at("site-2", "")[:-1])
    need(load(*old, "--as-of", hours_ago(48))[0] == 0, "set-up: no first load")
    dated = first | added | {"meta": {"lastUpdated": hours_ago(24)}}
    code, said = load(*export(c.dir.parent / "new", dated), "--as-of", hours_ago(23))
    need(code == 0, f"set-up: {said}")
    code, _ = load(*old, *([] if "control" in sys.argv else ["--as-of", hours_ago(0)]))
    erase(c, "site-1", at("site-1", "anna") if is_twin else f"national|{number[1]}", wait="fenced")
    is_gone = within(4, lambda: not is_held(c, "site-2", at("site-2", "bob")))
    say("the load exited with", code, "and", len(c.ask("site-1", "/v1/drafts")["drafts"]), "drafts wait")
    need(not is_gone, "BUG: an old export under --as-of undid a dated correction, and a stranger is erased")
    return "ok"


run(check)

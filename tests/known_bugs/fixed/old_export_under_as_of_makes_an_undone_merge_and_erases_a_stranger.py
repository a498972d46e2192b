"""An old export has a merge that was later undone. It is loaded late, with the present time as `--as-of`.

By promises 38 and 67, that merge must erase no stranger. With `undated`, Wednesday's chart has only an assumed time. With `control`, Tuesday's export is loaded with its true time."""

import datetime as dt
import sys

from common import cli, erase, say
from fhir_people import NATIONAL, at, export, is_held, load_export, national_federation, outcome, patient
from harness import need, run
from lost_ledger_steps import within


def days_ago(days: int) -> str:
    return (dt.datetime.now(dt.UTC) - dt.timedelta(days=days)).isoformat()


def check() -> str:
    c, number = national_federation(1), (NATIONAL, "4821390755")
    anna, bob = patient("anna", "1950-03-04", number), patient("bob", "1971-08-09", number)
    merge = {"type": "replaces", "other": {"identifier": {"system": number[0], "value": number[1]}}}

    def load(day: str, hers: dict, age: int) -> None:
        files = export(c.dir.parent / day, bob | {"gender": "male"}, hers)
        flags = "--fhir-id-system", at("site-1", "")[:-1], "--as-of", days_ago(age)
        code, said = cli("load", c.dir / "site-1", *files, *flags)
        need(code == 0, f"set-up: {said}")

    need(load_export(c, "site-1", bob | {"gender": "male"})[0] == 0, "set-up: no first load")
    load("monday", anna, 3)
    load("wednesday", anna | ({} if "undated" in sys.argv else {"meta": {"lastUpdated": days_ago(1)}}), 1)
    load("tuesday", anna | {"link": [merge]}, 2 if "control" in sys.argv else 0)
    (receipt,) = erase(c, "site-1", at("site-1", "anna"), wait="fenced")
    is_gone = within(5, lambda: not is_held(c, "site-1", at("site-1", "bob")))
    say(outcome(c, "site-1", receipt))
    need(not is_gone, "BUG: an old export under --as-of made an undone merge, and a stranger is erased")
    return "ok"


run(check)

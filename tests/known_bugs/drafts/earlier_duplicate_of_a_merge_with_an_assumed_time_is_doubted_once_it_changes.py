"""A duplicate that was both sent and dated before its merge is taken for a stranger once its chart is completed.

The duplicate has a mistyped date of birth, and has had the national number since January 1st. Its survivor names that number in
a merge whose time, January 5th, is assumed. A preview shows both as one person. A later version only adds the duplicate's sex,
and erasing the survivor then leaves it in a draft (promises 37 and 67). The README admits that only of a duplicate that is
dated after the merge.

`time_of` in protocol/src/hub/chart_versions.rs gives such a merge `UNKNOWN_S`, for which `names_stranger` compares the position
of the number's last evidence. That moves with any change of a trait. It would be right to count it only if the chart had lost
the number.

With `control`, the merge's time is not assumed."""

import sys

from common import erase, put, rows
from harness import Cluster, need, run
from lost_ledger_steps import declare


def check() -> str:
    c, number = Cluster(1, 1, "--ids", "local"), ["national|4711"]
    declare(c, "national")
    put(c, "site-1", rows("anna", [1, 2]) + rows("anna2", [1, 2], hr=90) + rows("other", [1, 2]))

    def send(chart: dict, day: int) -> None:
        c.ask("site-1", "/v1/charts", {"charts": [chart | {"updated_at": f"2026-01-0{day}T00:00:00Z"}]})

    duplicate = {"id": "anna2", "birth_date": "1950-04-03", "numbers": number}
    survivor = {"id": "anna", "birth_date": "1950-03-04", "merged": number}
    send(duplicate, 1)
    send(survivor | {"is_time_assumed": "control" not in sys.argv}, 5)
    (reach,) = c.ask("site-1", "/v1/erasures/preview", {"patient_ids": ["anna"]})["patients"]
    need(reach["identifiers"] == 3, "set-up: the merge is not followed")
    send(duplicate | {"sex": "female"}, 8)
    erase(c, "site-1", "anna", wait="fenced")
    (request,) = c.ask("site-1", "/v1/erasures/find", {"patient_ids": ["anna2"]})["erasures"]
    need(request, "BUG: her true duplicate, which came first in every way, is not erased")
    return "ok"


run(check)

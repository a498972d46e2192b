"""A true duplicate that had the shared number first is taken for a stranger once its chart is completed (promises 37 and 67).

The duplicate has a wrong date of birth. It is sent before its survivor, which names it by her national number, and the
merge has touched it a second later than the survivor. A preview shows both as one person. A later version only adds the
duplicate's sex. Erasing her then leaves the duplicate stored, in a draft, although it has had the number all along.

`names_stranger` in protocol/src/state/crossing/mod.rs takes the position of the number's last evidence for the time at
which the chart regained it. That position moves with any change to the chart's traits. It would be right to count it only
if the chart had lost the number.

With `control`, the later version changes nothing."""

import sys

from common import erase, put, rows
from harness import Cluster, need, run
from lost_ledger_steps import declare


def check() -> str:
    c = Cluster(1, 1, "--ids", "local")
    declare(c, "national")
    put(c, "site-1", rows("anna", [1, 2]) + rows("anna2", [1, 2], hr=90) + rows("other", [1, 2]))
    send = lambda chart, time: c.ask("site-1", "/v1/charts", {"charts": [chart | {"updated_at": time}]})
    duplicate = {"id": "anna2", "birth_date": "1950-04-03", "numbers": ["national|4711"]}
    send(duplicate, "2026-01-01T00:00:01Z")
    send({"id": "anna", "birth_date": "1950-03-04", "merged": ["national|4711"]}, "2026-01-01T00:00:00Z")
    (reach,) = c.ask("site-1", "/v1/erasures/preview", {"patient_ids": ["anna"]})["patients"]
    need(reach["identifiers"] == 3, "set-up: the merge is not followed")
    send(duplicate | ({} if "control" in sys.argv else {"sex": "female"}), "2026-01-02T00:00:00Z")
    erase(c, "site-1", "anna", wait="fenced")
    (request,) = c.ask("site-1", "/v1/erasures/find", {"patient_ids": ["anna2"]})["erasures"]
    need(request, "BUG: her true duplicate is not erased, since its chart has gained a sex")
    return "ok"


run(check)

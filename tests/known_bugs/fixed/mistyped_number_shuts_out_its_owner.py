"""A clerk has mistyped Bob's national number on Anna's chart, and Anna is erased. Bob's hospital files its patients under their national numbers.
By promise 38, it must still be able to load him.

With `control`, Bob has a chart before Anna is erased.
"""

import sys

from common import erase, put, rows, say
from harness import Cluster, need, run
from lost_ledger_steps import declare

NUMBER = "national|4010232137"
HERS = {"id": "anna", "birth_date": "1950-03-04", "sex": "female", "numbers": [NUMBER]}
HIS = {"id": "bob", "birth_date": "1990-05-05", "sex": "male", "numbers": [NUMBER]}


def check() -> str:
    c = Cluster(2, 1, "--ids", "local")
    declare(c, "national")
    put(c, "site-1", rows("anna", [1, 2]))
    c.ask("site-1", "/v1/charts", {"charts": [HERS]})
    if "control" in sys.argv:
        c.ask("site-2", "/v1/charts", {"charts": [HIS]})
    erase(c, "site-1", "anna", wait="fenced")
    table = "patient_id,encounter_id,hour,HR,SepsisLabel\n" + rows(NUMBER, [1, 2])
    reply = c.call("site-2", "/v1/records", table.encode(), "text/csv")
    say(reply.body)
    need(reply.status in (200, 422), "set-up: the load got no verdict")
    need(reply.json().get("stored") == 2, "BUG: the owner of a mistyped number cannot be loaded under it")
    return "ok"


run(check)

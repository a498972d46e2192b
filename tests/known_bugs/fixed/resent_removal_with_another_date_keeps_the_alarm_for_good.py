"""A misfiled stay with the date 2026-01-02 is removed by a row that has the corrected date 2026-01-03. The disk is lost, and all three
loads are sent again, the removal first. `records_missing` must end once the removal is sent with the confirmed date (promise 171).

With `control`, the removal has the first date."""

import shutil
import sys
import time

from harness import Cluster, need, run

CONTROL = "control" in sys.argv


def check() -> str:
    c = Cluster(1)
    send = lambda route, row: c.ask(
        "site-1",
        route,
        f"patient_id,encounter_id,hour,HR,SepsisLabel,admission_date\nanna,{row}\n".encode(),
        "text/csv",
    )
    removal = lambda day: ("/v1/stays?replace=true", f"e2,1,withdrawn,0,2026-01-0{day}")
    loads = [
        ("/v1/records", "e1,1,85,0,2026-01-01"),
        ("/v1/records", "e2,1,190,0,2026-01-02"),
        removal(2 if CONTROL else 3),
    ]
    for each in loads:
        send(*each)
    c.settle()
    c.kill("site-1")
    shutil.rmtree(c.dir / "site-1/data")
    c.start("site-1")
    c.until("the loss is noticed", lambda: c.total("records_missing"))
    for each in [*loads[::-1], removal(2)]:
        send(*each)
    c.settle()
    time.sleep(2)
    need(
        not c.total("records_missing"),
        "BUG: every load was sent again, and the removal once more with the date, and `records_missing` stays true",
    )
    return "ok"


run(check)

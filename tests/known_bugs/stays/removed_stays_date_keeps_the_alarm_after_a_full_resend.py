"""A stay with an `admission_date` is removed, and the disk is lost. The patient's current rows and the very same removal, which names its hour with `withdrawn`, are sent
again as the runbook says. The site then has all that was confirmed, but `records_missing` stays true until a write-off.

It breaks promise 33.
The cause is that a removed stay keeps its date in the checksum (`hashes_under` in crates/store/src/chart.rs), while `Chart::take` drops the date of a removal.
It would be right for the alarm to end.

With `control`, the stays have no dates."""

import shutil
import sys

from federation import Federation, eventually
from harness import cleanup, need, run, scratch


def check() -> str:
    net = Federation(scratch() / "net", 2)
    cleanup.callback(net.close)
    date = "" if "control" in sys.argv else "2026-01-01"

    def send(route: str, *hours: str) -> None:
        table = "patient_id,encounter_id,hour,HR,SepsisLabel,admission_date\n" + "".join(f"anna,{hour},0,{date}\n" for hour in hours)
        net.persist("site-1", route, data=table, headers={"Content-Type": "text/csv"})

    def is_missing() -> bool:
        net.settle()
        return net.persist("site-1", "/v1/status")["records_missing"]

    net.start()
    send("/v1/records", "e1,1,85", "e2,1,190")
    send("/v1/stays?replace=true", "e2,1,withdrawn")
    net.kill("site-1")
    shutil.rmtree(net.folder / "site-1/data")
    net.start("site-1")
    eventually(is_missing)
    send("/v1/records", "e1,1,85")
    send("/v1/stays?replace=true", "e2,1,withdrawn")
    need(not is_missing(), "BUG: the current rows and the removal were sent again, and `records_missing` stays true")
    return "ok"


run(check)

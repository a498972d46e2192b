"""A site has a patient's corrected pulse, from a table without a time. An older table, which the site has never seen and which states none either, replaces it with the mistyped one.

This is a limit of promise 64, since such a table is, byte for byte, a correction.

With `control`, the first table has `as_of`."""

import sys

from harness import Cluster, need, run


def check() -> str:
    c = Cluster(1)
    for day, pulse in (("02", 85), ("01", 185)):
        query = f"?as_of=2026-03-{day}T00:00:00Z" if "control" in sys.argv and pulse == 85 else ""
        table = f"patient_id,encounter_id,hour,HR,SepsisLabel\nanna,e1,1,{pulse},0\n"
        reply = c.ask("site-1", "/v1/records" + query, table.encode(), "text/csv")
    need(reply.get("left_out") == 1, f"BUG: the older value has replaced the newer one: {reply}")
    return "ok"


run(check)

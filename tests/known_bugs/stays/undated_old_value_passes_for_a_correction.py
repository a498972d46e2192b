"""A site has a patient's corrected pulse. An older table, which the site has never seen and which states no time, replaces it with the mistyped one.

It breaks promise 64.
The cause is that such a table is, byte for byte, a correction.
It would be right to leave the row out.

With `control`, both tables have `as_of`."""

import sys

from harness import Cluster, need, run


def check() -> str:
    c = Cluster(1)
    for day, pulse in (("02", 85), ("01", 185)):
        query = f"?as_of=2026-03-{day}T00:00:00Z" if "control" in sys.argv else ""
        table = f"patient_id,encounter_id,hour,HR,SepsisLabel\nanna,e1,1,{pulse},0\n"
        reply = c.ask("site-1", "/v1/records" + query, table.encode(), "text/csv")
    need(reply.get("left_out") == 1, f"BUG: the older value has replaced the newer one: {reply}")
    return "ok"


run(check)

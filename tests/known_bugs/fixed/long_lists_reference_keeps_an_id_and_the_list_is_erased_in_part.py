"""`tamsin erase --file` is given 50,010 patients and a case reference that quotes the last one's id. It must erase nobody, and the audit trail must not keep the id.

With `control`, the reference quotes the first patient."""

import sys

from common import cli, put, rows
from harness import Cluster, need, run, scratch


def check() -> str:
    c, file = Cluster(1, 1), scratch() / "list.txt"
    ids = [str(400_000 + number) for number in range(50_010)]
    file.write_text("\n".join(ids))
    quoted = ids[0] if "control" in sys.argv else ids[-1]
    put(c, "site-1", rows(quoted, [1, 2]))
    options = ["--file", file, "--reference", f"ticket {quoted}", "--wait", "accepted", "--yes"]
    code, said = cli("erase", c.dir / "site-1", *options)
    need(code == 1 and "must not hold a patient's id" in said, f"set-up: {said[-200:]}")
    erased = c.ask("site-1", "/v1/erasures?limit=1")["total"]
    events = c.ask("site-1", "/v1/audit-trail/latest")["events"]
    kept = any(quoted in (event.get("reference") or "") for event in events)
    need(not erased and not kept, f"BUG: a refused list has {erased} requests; the trail has the id: {kept}")
    return "ok"


run(check)

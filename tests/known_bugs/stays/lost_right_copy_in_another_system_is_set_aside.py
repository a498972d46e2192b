"""A stay is stored under a local id and, with other values, under a national number. The office erases the first. The site loses `data/`,
the right copy is sent again, and the two ids are linked. The right copy leaves the model and gets a draft.

It breaks promise 113. `before_load` (crates/api/src/workflows/returned_stays.rs) spares a missing patient's stay only if a load had found
the two to be duplicates. Right: a copy that was there before the erasure is spared. With `control`, no disk is lost."""

import shutil
import sys

from common import put, rows
from harness import Cluster, need, run
from lost_ledger_steps import declare


def check() -> str:
    c = Cluster(1, 1, "--ids", "local")
    declare(c, "national")
    right = rows("national|123456", [1, 2], "V-7781", 71) + rows("bystander", [1, 2])
    put(c, "site-1", rows("emergency", [1, 2], "V-7781") + right)
    wrong = {"stays": [{"patient_id": "emergency", "encounter_id": "V-7781"}]}
    c.ask("site-1", "/v1/erasures/stays?wait=complete", wrong, expect=202)
    c.settle()
    if "control" not in sys.argv:
        c.until("the ledger has the trail", lambda: c.ask("site-1", "/v1/audit-trail/latest")["is_witnessed"])
        c.kill("site-1")
        shutil.rmtree(c.dir / "site-1/data")
        c.start("site-1")
    put(c, "site-1", right)
    c.ask("site-1", "/v1/links", {"links": [["national|123456", "emergency"]]})
    need(not c.ask("site-1", "/v1/drafts")["drafts"], "BUG: the copy that was there first waits in a draft")
    return "ok"


run(check)

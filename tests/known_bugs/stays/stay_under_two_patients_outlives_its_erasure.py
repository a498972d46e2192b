"""A table files Anna's stay under Bob. The source moves the stay to her and corrects its pulse, and the next table has it so. Her erasure completes with no draft, and Bob's copy stays in the model.

This is a limit of promise 9 at a hospital that numbers each patient's stays, as the id `2` may do. The same two tables may be of strangers who
each have a stay of that name.

With `control`, the hospital has declared them unique."""

import sys

from common import erase, put, rows
from harness import Cluster, need, run
from lost_ledger_steps import holds, within


def check() -> str:
    c = Cluster(1)
    if "control" in sys.argv:
        c.kill("site-1")
        settings = c.dir / "site-1/site.toml"
        settings.write_text("unique_encounter_ids = true\n" + settings.read_text())
        c.start("site-1")
        c.settle()
    put(c, "site-1", rows("bob", [1, 2], "2"))
    put(c, "site-1", rows("anna", [1, 2], "2", hr=81))
    need(erase(c, "site-1", "anna")[0]["state"] == "complete", "set-up: the erasure is open")
    has_draft = within(8, lambda: c.ask("site-1", "/v1/drafts")["drafts"])
    need(has_draft or not holds(c, "site-1", "bob"), "BUG: the other copy of her stay is kept, with no draft")
    return "ok"


run(check)

"""A table files Anna's stay under Bob. The source moves the stay to her and corrects its pulse, and the next table has it so. Her erasure completes with no draft, and Bob's copy stays in the model.

It breaks promise 9, since records of her stay outlive her erasure.
The cause is that an encounter's id need only be unique for its patient, so the site recognises a moved stay only by its values.
It would be right to refuse the second copy, or to open a draft of the first.

With `control`, the values are the same in both tables."""

import sys

from common import erase, put, rows
from harness import Cluster, need, run
from lost_ledger_steps import holds, within


def check() -> str:
    c = Cluster(1)
    put(c, "site-1", rows("bob", [1, 2], "V-7781"))
    put(c, "site-1", rows("anna", [1, 2], "V-7781", hr=80 if "control" in sys.argv else 81))
    need(erase(c, "site-1", "anna")[0]["state"] == "complete", "set-up: the erasure is open")
    has_draft = within(8, lambda: c.ask("site-1", "/v1/drafts")["drafts"])
    need(has_draft or not holds(c, "site-1", "bob"), "BUG: the other copy of her stay is kept, with no draft")
    return "ok"


run(check)

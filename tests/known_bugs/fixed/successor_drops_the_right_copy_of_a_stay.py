"""A stay is stored under two linked ids of one patient, and the office erases the wrong copy. The hospital then gets a successor.
The successor must store the right copy, which nobody has asked to erase (promises 84 and 167).

With `control`, the wrong copy is not erased."""

import shutil
import sys

from common import put, rows
from harness import Cluster, need, run
from successors import succeed


def check() -> str:
    c = Cluster(3, 1, "--ids", "local", "--lease", "2s")
    put(c, "site-1", rows("wrong", [1, 2], "V-100") + rows("right", [1, 2], "V-100"))
    c.ask("site-1", "/v1/links", {"links": [["wrong", "right"]]})
    if "control" not in sys.argv:
        stays = [{"patient_id": "wrong", "encounter_id": "V-100"}]
        c.ask("site-1", "/v1/erasures/stays?wait=complete", {"stays": stays}, expect=202)
    export = rows("right", [1, 2, 3], "V-100")
    need(put(c, "site-1", export)["stored"] == 1, "set-up: the old site does not keep the right copy")
    succeed(c, "site-1", "site-4")
    shutil.copy(c.dir / "site-1/secret.key", c.dir / "site-4/former-secrets/site-1.key")
    c.start("site-4")
    reply = put(c, "site-4", export)
    need(reply["stored"] == 3, f"BUG: the successor keeps out a stay that nobody has erased: {reply}")
    return "ok"


run(check)

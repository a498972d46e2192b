"""A hospital erases a stay under an emergency number, and then gets a successor. That is sent the stay under the patient's own number
and in other capitals, and only then learns that the two charts are merged. The copy is in the model until it is next sent.

It breaks promise 113.
Cause: only the old site's audit trail has a hash of the encounter's id alone. `erased_stays_among` in crates/unlearn tries a new stay on the
erased ones without that, but only as it is spelt. The same holds for the erasures of earlier releases.
Right: the merge sets the copy aside.

With `control`, the capitals are the same."""

import shutil
import sys

from common import put, rows
from harness import Cluster, need, run
from successors import succeed


def check() -> str:
    c = Cluster(3, 1, "--ids", "local", "--lease", "2s")
    put(c, "site-1", rows("emergency", [1, 2], "V-7781"))
    stays = [{"patient_id": "emergency", "encounter_id": "V-7781"}]
    c.ask("site-1", "/v1/erasures/stays?wait=complete", {"stays": stays}, expect=202)
    succeed(c, "site-1", "site-4")
    shutil.copy(c.dir / "site-1/secret.key", c.dir / "site-4/former-secrets/site-1.key")
    c.start("site-4")
    put(c, "site-4", rows("anna", [1, 2], "V-7781" if "control" in sys.argv else "v-7781"))
    c.ask("site-4", "/v1/charts", {"charts": [{"id": "anna", "merged": ["emergency"]}]})
    need(c.ask("site-4", "/v1/drafts")["drafts"], "BUG: the erased stay has come back, and has no draft")
    return "ok"


run(check)

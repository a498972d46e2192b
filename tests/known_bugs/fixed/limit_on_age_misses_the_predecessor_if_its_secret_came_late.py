"""A successor is sent its records before it has the old site's secret. Once it has that secret, its limit on age must still hold the
old stay back, and say so. When the stay has been sent again, it must be erased at the old site too (promise 83).

With `control`, the successor has the secret from its first start."""

import shutil
import sys

from harness import Cluster, need, run
from lost_ledger_steps import reaches, within
from successors import succeed

TABLE = b"patient_id,encounter_id,hour,HR,SepsisLabel,admission_date\nanna,V-1,1,80,0,1984-03-01\nanna,V-2,1,70,0,2024-03-01\n"
OLD_STAY = {"stays": [{"patient_id": "anna", "encounter_id": "V-1"}]}


def check() -> str:
    c = Cluster(2, 1, "--lease", "2s")
    c.ask("site-1", "/v1/records", TABLE, "text/csv")
    succeed(c, "site-1", "site-3")
    if "control" in sys.argv:
        shutil.copy(c.dir / "site-1/secret.key", c.dir / "site-3/former-secrets")
    c.start("site-3")
    c.ask("site-3", "/v1/records", TABLE, "text/csv")
    erasure = c.ask("site-3", "/v1/erasures/stays/preview", OLD_STAY)["stays"][0]["id"]
    c.ask("site-3", "/v1/retention/limit", {"years": 30, "stays_shown": 1})
    if "control" not in sys.argv:
        c.until("it asks for the secret", lambda: b"copy the secret.key of site-1" in c.call("site-3", "/v1/status").body)
        c.kill("site-3")
        shutil.copy(c.dir / "site-1/secret.key", c.dir / "site-3/former-secrets")
        c.start("site-3")

        def is_held_back() -> bool:
            return b"have that stay sent again" in c.call("site-3", "/v1/status").body

        c.until("it decides", lambda: is_held_back() or reaches(c, "site-3", erasure, "complete", seconds=0))
        if is_held_back():
            c.ask("site-3", "/v1/records", TABLE, "text/csv")
            # It would look again by itself only after ten minutes.
            c.kill("site-3")
            c.start("site-3")
    need(reaches(c, "site-3", erasure, "complete", seconds=30), "the stay was not erased")
    need(
        within(5, lambda: c.ask("site-1", "/v1/status")["records"] == 1),
        "BUG: the stay's erasure is complete, and the old site still has the stay",
    )
    return "ok"


run(check)

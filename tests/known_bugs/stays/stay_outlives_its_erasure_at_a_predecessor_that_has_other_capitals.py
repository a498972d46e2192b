"""A stay's erasure is complete and certified while the old site keeps that stay under other capitals or leading zeros.

The old site was sent the stay as `v-1001`, and its successor as `V-1001`. The successor erases it. The old site is listed as a
holder and attests, but it keeps the records. By promise 83 the erasure holds at the hospital's predecessors too, and the guide
for the privacy office counts both spellings as the same stay.

`aliases_under` in unlearn/src/aliases.rs keys only the successor's own spelling with a former secret, and the old site attests
an alias that it never had. It would be right to erase the other usual spellings there too, or to say that nothing was found.

With `zeros`, the old site has `V-001001`. With `control`, both sites have the same spelling."""

import shutil
import sys

from common import put, rows
from harness import Cluster, need, run
from lost_ledger_steps import reaches, within
from successors import succeed


def check() -> str:
    c = Cluster(2, 1, "--lease", "2s")
    old = "V-1001" if "control" in sys.argv else "V-001001" if "zeros" in sys.argv else "v-1001"
    other = rows("anna", [1], "V-2002", hr=70)
    put(c, "site-1", rows("anna", [1], old) + other)
    succeed(c, "site-1", "site-3")
    shutil.copy(c.dir / "site-1/secret.key", c.dir / "site-3/former-secrets")
    c.start("site-3")
    put(c, "site-3", rows("anna", [1], "V-1001") + other)
    stay = {"stays": [{"patient_id": "anna", "encounter_id": "V-1001"}]}
    (erasure,) = c.ask("site-3", "/v1/erasures/stays", stay, expect=202)["erasures"]
    need(reaches(c, "site-3", erasure["id"], "complete", seconds=30), "set-up: the erasure stays open")
    need(put(c, "site-3", rows("anna", [1], old))["suppressed"] == 1, "set-up: it counts as another stay")
    c.sites = ["site-3"]
    certificate = c.certificate(erasure["id"])
    need(c.verifies(certificate) and "site-1" in certificate, "set-up: no certificate names the old site")
    need(
        within(5, lambda: c.ask("site-1", "/v1/status")["records"] == 1),
        "BUG: the stay's erasure is complete and certified, and the old site still has the stay",
    )
    return "ok"


run(check)

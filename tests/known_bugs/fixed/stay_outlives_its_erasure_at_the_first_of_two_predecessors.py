"""A hospital has had two successors. The ledger is lost, and recovered while both old sites are stopped, so the newest site asks its
operator to vouch for their secrets, both of which it has. It is then asked to erase a stay that all three sites hold.
That erasure must not be complete while the first site is down, and must remove the stay there in the end (promise 83).

With `control`, the old sites take part in the recovery."""

import json
import shutil
import sys

import successors
from common import put, rows
from harness import Cluster, need, run
from lost_ledger_steps import halted, reaches, restore, within

ROWS = rows("anna", [1], "V-1") + rows("anna", [1], "V-2", hr=70)
STAY = {"stays": [{"patient_id": "anna", "encounter_id": "V-1"}]}


def succeed(c: Cluster, former: list[str], new: str) -> None:
    """Removes the last of the `former` sites, and starts a successor that has all their secrets and records."""
    successors.succeed(c, former[-1], new)
    for site in former:
        shutil.copy(c.dir / site / "secret.key", c.dir / new / "former-secrets" / f"{site}.key")
    c.start(new)
    put(c, new, ROWS)
    c.settle()


def records_at(c: Cluster, site: str) -> int:
    """What a removed site holds once it has heard a hub."""
    c.until(f"{site} has heard a hub", lambda: b"was removed" in c.call(site, "/v1/status").body)
    return c.ask(site, "/v1/status")["records"]


def check() -> str:
    c, old, is_control = Cluster(3, 1, "--lease", "2s"), ["site-1", "site-4"], "control" in sys.argv
    put(c, "site-1", ROWS)
    succeed(c, old[:1], "site-4")
    succeed(c, old, "site-5")
    c.kill("hub-1", *([] if is_control else old))
    restore(c, "hub-1")
    c.start("hub-1")
    for site in c.sites + (old if is_control else []):
        halted(c, site)
        c.call(site, "/v1/recovery", {})
    c.settle()
    if is_control:
        c.kill(*old)
    else:
        c.until("it asks for the operator's word", lambda: b"nothing left" in c.call("site-5", "/v1/erasures/stays", STAY).body, 30)
        c.kill("site-5")
        settings = c.dir / "site-5/site.toml"
        settings.write_text(f"lost_former_secrets = {json.dumps(old)}\n" + settings.read_text())
        c.start("site-5")
    reply = within(10, lambda: (r := c.call("site-5", "/v1/erasures/stays", STAY)).status == 202 and r)
    c.start("site-4")
    is_early = reply and reaches(c, "site-5", reply.json()["erasures"][0]["id"], "complete", seconds=10)
    c.start("site-1")
    records_at(c, "site-1")
    c.ask("site-5", "/v1/erasures/stays?wait=complete", STAY, expect=202)
    is_gone = within(5, lambda: records_at(c, "site-1") == 1)
    need(is_gone, "BUG: site-1 keeps the erased stay" + ", whose erasure was complete while it was down" * bool(is_early))
    need(not is_early, "BUG: the erasure was complete while site-1 was down")
    return "ok"


run(check)

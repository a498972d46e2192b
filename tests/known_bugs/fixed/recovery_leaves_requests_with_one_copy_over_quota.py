"""A site's quota for its trail is used up, so the lines of its requests are deposited ahead. The ledger is lost and recovered,
and one more request gets 202. Then the site loses its disk.

The trail must come back with the cases of all those requests (promise 149)."""

import json

from common import put, rows
from harness import Cluster, need, run
from lost_ledger_steps import halted, recover, restore, trail

SITE = "site-1"


def check() -> str:
    c = Cluster(3)
    c.kill("hub-1")
    settings = c.dir / "hub-1/hub.toml"
    settings.write_text("site_quota_mib = 1\n" + settings.read_text())
    c.start("hub-1")
    put(c, SITE, rows("anna", [1, 2]))
    c.settle()
    for number in range(9):
        c.ask(SITE, "/v1/erasures/preview", {"patient_ids": [f"L{number}-{it}" for it in range(10_000)]})
    c.until("the quota is used up", lambda: "quota" in str(c.ask(SITE, "/v1/status")["trouble"]))

    def ask(number: int) -> None:
        c.ask(SITE, "/v1/erasures", {"patient_ids": [f"r{number}"], "reference": f"DSR-{number}"}, expect=202)

    for number in range(3):
        ask(number)
    c.kill("hub-1")
    restore(c, "hub-1")
    c.start("hub-1")
    halted(c, SITE)
    recover(c)
    c.settle()
    ask(3)
    c.kill(SITE)
    restore(c, SITE)
    c.start(SITE)
    c.ask(SITE, "/v1/audit-trail/latest")
    text = json.dumps(trail(c, SITE))
    lost = [number for number in range(4) if f'"DSR-{number}"' not in text]
    need(not lost, f"BUG: the trail has lost the confirmed requests {lost}")
    return "ok"


run(check)

"""A patient is erased after the backup. Every node is then restored, with later trails that have no recovery
log beside them, as an earlier release's backups have none. The trail that shows the erasure is damaged.
The site must not serve until its operator has given that trail up (promise 226).

The control leaves the trail whole.
"""

import sys

from common import erase, put, rows
from harness import Cluster, need, run
from whole_restores import back_up_all, restore_all_with_later_trails


def check() -> str:
    def has_decided() -> dict | None:
        status = c.ask("site-1", "/v1/status")
        waits = any(words in (status["trouble"] or "") for words in ("rolled back", "cannot check"))
        return status if status["serving"] or waits else None

    c = Cluster(1, 1, "--lease", "2s")
    put(c, "site-1", rows("anna", [1]) + rows("kept", [1]))
    taken = back_up_all(c)
    erase(c, "site-1", "anna")
    c.until("it is noted", lambda: b"patients_erased" in c.call("site-1", "/v1/audit-trail/latest").body)
    c.kill(*c.nodes)
    restore_all_with_later_trails(c, taken, with_logs=False)
    if "control" not in sys.argv:
        for file in (c.dir / "site-1/data/office/restored-1").glob("audit-trail.sqlite*"):
            file.write_bytes(b"x" * 4096 + file.read_bytes()[4096:])
    c.start(*c.nodes)
    status = c.until("the site serves, or says why not", has_decided)
    need(not status["serving"], f"BUG: the site serves {status['records']} records, where 1 was left")
    if "control" not in sys.argv:
        need("restored-1 is damaged" in status["trouble"], f"BUG: the status does not name the trail: {status['trouble']}")
        c.kill("site-1")
        (c.dir / "site-1/data/office/restored-1").rename(c.dir / "given-up")
        c.start("site-1")
        c.until("the site serves without it", lambda: c.ask("site-1", "/v1/status")["serving"])
    return "ok"


run(check)

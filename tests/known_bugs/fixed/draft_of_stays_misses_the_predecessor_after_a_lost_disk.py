"""A list of stays waits at a successor for its second person. The successor loses `data/`, and the draft comes back from the ledger.
Its approval must wait until the records have been sent again, and must then erase the stays at the old site too (promise 83).

With `control`, the successor only restarts."""

import shutil
import sys

from common import put, rows
from harness import Cluster, need, run
from lost_ledger_steps import demand_second_person, reaches, restore, token, within
from successors import succeed

ROWS = "".join(rows("anna", [1], f"V-{number}", hr=70 + number) for number in (1, 2, 3))
STAYS = {"stays": [{"patient_id": "anna", "encounter_id": encounter} for encounter in ("V-1", "V-2")]}


def check() -> str:
    c = Cluster(2, 1, "--lease", "2s")
    put(c, "site-1", ROWS)
    succeed(c, "site-1", "site-3")
    shutil.copy(c.dir / "site-1/secret.key", c.dir / "site-3/former-secrets")
    c.start("site-3")
    demand_second_person(c, "site-3", 1)
    put(c, "site-3", ROWS)
    second = token(c, "site-3", "bob", "erase")
    c.until("the list is taken", lambda: c.call("site-3", "/v1/erasures/stays", STAYS).status != 503)
    c.settle()
    c.kill("site-3")
    if "control" not in sys.argv:
        restore(c, "site-3")
    c.start("site-3")
    draft = c.until("the draft is listed", lambda: c.ask("site-3", "/v1/drafts")["drafts"], 30)[0]
    path = f"/v1/drafts/{draft['id']}/approve"

    def approve(is_answer):
        return c.until("an answer", lambda: is_answer(r := c.call("site-3", path, {}, auth=second)) and r)

    reply = approve(lambda r: r.status != 503 or b"have that stay sent again" in r.body)
    if reply.status == 503 and "control" not in sys.argv:
        put(c, "site-3", ROWS)
        reply = approve(lambda r: r.status != 503)
    need(reply and reply.status == 202, f"set-up: the approval got {reply}")
    for erasure in reply.json()["erasures"]:
        need(reaches(c, "site-3", erasure["id"], "complete", seconds=30), "set-up: an erasure stays open")
    need(
        within(5, lambda: c.ask("site-1", "/v1/status")["records"] == 1),
        "BUG: the stays' erasures are complete, and the old site still has the stays",
    )
    return "ok"


run(check)

"""A draft must keep its id while a recovery leaves out the hospital whose records wait in it, and afterwards (promise 42).

Site-3 merges a duplicate into Anna's chart, takes that back, and repeats the first version. Her erasure leaves the duplicate in a draft.
Bea's erasure leaves only a number, under which site-3 then loads records. The ledger loses both enrolments."""

from common import erase, put, rows
from harness import Cluster, need, run
from lost_ledger_steps import back_up, declare, halted, holds, recover, restore, status


def require_drafts(c: Cluster, drafts: dict[str, list[str]], when: str) -> None:
    for erasure, (draft,) in drafts.items():
        reply = c.call("site-1", f"/v1/drafts/{draft}")
        need(reply.status == 200, f"BUG: {when}, a draft gets {reply.status}")
        named = status(c, "site-1", erasure).get("drafts")
        need(named == [draft], f"BUG: {when}, the status names {named} for {draft}")


def check() -> str:
    c = Cluster(3, 1, "--ids", "local", "--lease", "2s")
    declare(c, "national")
    put(c, "site-1", rows("bob", [1, 2]))
    c.settle()
    backup = back_up(c, "hub-1")
    put(c, "site-3", rows("anna", [1, 2]) + rows("duplicate", [1, 2], "e2") + rows("bea", [1, 2], "e3"))
    merged = {"id": "anna", "merged": ["duplicate"]}
    unmerged = {"id": "anna", "updated_at": "2026-03-01T00:00:00Z"}
    for chart in merged, unmerged, merged, {"id": "bea", "numbers": ["national|1"]}:
        c.ask("site-3", "/v1/charts", {"charts": [chart]})
    erasures = erase(c, "site-1", "site-3|anna", "site-3|bea", wait="fenced")
    put(c, "site-3", rows("national|1", [1, 2], "e4"))
    drafts = {each["id"]: status(c, "site-1", each["id"]).get("drafts", []) for each in erasures}
    need(all(len(each) == 1 for each in drafts.values()), f"set-up: the drafts are {drafts}")
    c.settle()

    c.kill("hub-1", "site-3")
    restore(c, "hub-1", backup)
    c.start("hub-1")
    halted(c, "site-1")
    recover(c, "--without", "site-3")
    c.until("the halt has ended", lambda: c.call("site-1", "/v1/drafts").status == 200)
    require_drafts(c, drafts, "while site-3 is left out")

    c.start("site-3")
    recover(c)
    c.settle()
    require_drafts(c, drafts, "once site-3 is back")
    need(c.ask("site-3", "/v1/status")["patients_set_aside"] == 2, "BUG: the records are not set aside")
    draft = c.ask("site-1", f"/v1/drafts/{drafts[erasures[0]['id']][0]}")
    c.ask("site-1", f"/v1/drafts/{draft['id']}/approve?wait=complete&review={draft['review']}", b"", expect=202)
    need(not holds(c, "site-3", "duplicate"), "BUG: approving the draft has not erased the duplicate")
    return "ok"


run(check)

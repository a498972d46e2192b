"""Anna is erased by her national number and by her chart's id. A stranger's chart has that number by mistake, and its draft is cancelled.
Then the hub's disk is lost. After the recovery, the stranger must be in no draft (promises 42, 66 and 70).

With `control`, the hub is only killed and restarted."""

from harness import need, run
from heavy_use import IS_CONTROL, DefaultCluster, load_bystanders, load_patients, prepare
from lost_ledger_steps import declare, halted, recover, restore


def check() -> str:
    c = DefaultCluster(3, 1, "--ids", "local")
    declare(c, "national")
    load_bystanders(c, "site-3")
    for site, id, born in (("site-1", "anna", "1950-03-04"), ("site-2", "stranger", "1960-01-02")):
        load_patients(c, site, [id])
        prepare(c, site, "/v1/charts", {"charts": [{"id": id, "numbers": ["national|4711"], "birth_date": born}]})
    prepare(c, "site-1", "/v1/erasures", {"patient_ids": ["national|4711", "anna"]})
    (draft,) = prepare(c, "site-1", "/v1/drafts")["drafts"]
    prepare(c, "site-1", f"/v1/drafts/{draft['id']}/cancel", b"")
    c.until("the stranger is back", lambda: not c.ask("site-2", "/v1/status").get("patients_set_aside"))
    need(not prepare(c, "site-1", "/v1/drafts")["drafts"], "set-up: a draft still waits")
    c.settle()

    c.kill("hub-1")
    if not IS_CONTROL:
        restore(c, "hub-1")
    c.start("hub-1")
    if not IS_CONTROL:
        halted(c, "site-1")
        recover(c)
    c.settle()
    # The leader judges the returned requests again before it completes any new one.
    prepare(c, "site-1", "/v1/erasures?wait=complete", {"patient_ids": ["nobody"]})
    drafts = prepare(c, "site-1", "/v1/drafts")["drafts"]
    aside = c.ask("site-2", "/v1/status").get("patients_set_aside")
    need(not drafts and not aside, f"BUG: {aside} stranger is set aside again, in {[it['why_drafted'] for it in drafts]}")
    return "ok"


run(check)

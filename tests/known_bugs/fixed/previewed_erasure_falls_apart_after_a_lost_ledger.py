"""Anna's charts at two hospitals have one national number and one date of birth. An officer previews one chart and erases it with that
review. Then the hub's disk is lost. After the recovery, the erasure must have the same identifiers and times (promises 7, 37, 45 and 82).

With `control`, the request has no review."""

from harness import need, now, run
from heavy_use import IS_CONTROL, DefaultCluster, load_bystanders, load_patients, prepare
from lost_ledger_steps import declare, halted, recover, restore

KEPT = ("state", "identifiers", "fenced_at", "purged_at", "outcome", "unfinished")


def check() -> str:
    c = DefaultCluster(4, 1, "--ids", "local", "--lease", "5s")
    declare(c, "national")
    load_bystanders(c, "site-4")

    def chart(site: str, id: str, *numbers: str) -> None:
        body = {"id": id, "numbers": [f"national|{n}" for n in numbers], "birth_date": "1950-03-04"}
        prepare(c, site, "/v1/charts", {"charts": [body]})

    # Berta's erasure stays open, since a chart that once had her number waits in a draft. Her first chart has no records.
    load_patients(c, "site-1", ["anna"])
    load_patients(c, "site-2", ["anna", "berta"])
    load_patients(c, "site-3", ["other"])
    for site in ("site-1", "site-2"):
        chart(site, "anna", "4711")
        chart(site, "berta", "4712")
    chart("site-3", "other", "4712")
    chart("site-3", "other", "4713")
    erasures = {}
    for name, wait in (("anna", "complete"), ("berta", "fenced")):
        request = {"patient_ids": [name]}
        (shown,) = prepare(c, "site-1", "/v1/erasures/preview", request)["patients"]
        need(len(shown["linked"]) == 1, "set-up: the preview does not show the second chart")
        if not IS_CONTROL:
            request["reviewed"] = [it["id"] for it in shown["linked"]]
        erasures[name] = prepare(c, "site-1", f"/v1/erasures?wait={wait}", request)["erasures"][0]["id"]

    def statuses() -> dict:
        c.settle()
        # The leader judges any returned requests again before it completes a new one.
        prepare(c, "site-1", "/v1/erasures?wait=complete", {"patient_ids": [f"nobody-{now()}"]})
        found = {name: prepare(c, "site-1", f"/v1/erasures/{id}") for name, id in erasures.items()}
        return {(name, key): status.get(key) for name, status in found.items() for key in KEPT}

    before = statuses()
    c.kill("hub-1")
    restore(c, "hub-1")
    c.start("hub-1")
    halted(c, "site-1")
    recover(c)
    changed = {key: (before[key], value) for key, value in statuses().items() if value != before[key]}
    need(not changed, f"BUG: the recovery has changed {changed}")
    return "ok"


run(check)

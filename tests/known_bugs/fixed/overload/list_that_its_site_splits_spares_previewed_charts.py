"""A list names 200 charts, then 17,000 other patients who each have two linked ids, then the 200 charts' national numbers.
Its preview shows the charts that carry those numbers at another hospital. Sent with that review, it is too long for one call to the
leader, and must still erase all that was shown (promise 43).

With `control`, the numbers follow their charts at once. With `lease`, the lease is 10 s, and the list has 5,000 unlinked ids in between
and no review. With `parts`, 50,000 lie in between, and the list is sent in two requests with one review, as `tamsin erase` does."""

import sys

from harness import need, run
from heavy_use import IS_CONTROL, DefaultCluster, batches, load_patients, numbered, prepare
from lost_ledger_steps import declare

IS_SHORT_LEASE, IS_IN_PARTS = "lease" in sys.argv, "parts" in sys.argv


def check() -> str:
    c = DefaultCluster(3, 1, "--ids", "local", *(("--lease", "10s") if IS_SHORT_LEASE else ()))
    declare(c, "national")
    ours, theirs, numbers = numbered("a", 200), numbered("b", 200), numbered("national|n", 200)
    others = numbered("o", 5_000 if IS_SHORT_LEASE else 50_000 if IS_IN_PARTS else 17_000)
    load_patients(c, "site-1", ours)
    load_patients(c, "site-2", theirs)
    links = [list(pair) for pair in zip(ours, numbers)]
    if not IS_SHORT_LEASE and not IS_IN_PARTS:
        links += [[id, f"site-2|{id}", f"site-3|{id}"] for id in others]
    for at in range(0, len(links), 5000):
        prepare(c, "site-1", "/v1/links", {"links": links[at : at + 5000]})
    charts = [{"id": id, "numbers": [n], "birth_date": "1950-03-04", "sex": "female"} for id, n in zip(theirs, numbers)]
    prepare(c, "site-2", "/v1/charts", {"charts": charts})

    ids = ours + numbers + others if IS_CONTROL else ours + others + numbers
    requests = [{"patient_ids": part} for part in batches(ids)]
    preview = [it for part in requests for it in prepare(c, "site-1", "/v1/erasures/preview", part)["patients"]]
    shown = {linked["id"] for patient in preview for linked in patient.get("linked", [])}
    their_ids = [p["id"] for p in prepare(c, "site-2", "/v1/erasures/preview", {"patient_ids": theirs})["patients"]]
    need(shown >= set(their_ids), "set-up: the preview does not show the other hospital's charts")
    for request in requests:
        if not IS_SHORT_LEASE:
            request["reviewed"] = sorted(shown)
        sent = prepare(c, "site-1", "/v1/erasure-lists?wait=fenced", request)
    followed = prepare(c, "site-1", f"/v1/erasure-lists/{sent['id']}?wait=complete")
    kept = sum(map(bool, c.placements("site-2", theirs).values()))
    figures = f"{kept} of 200 previewed charts are still stored; the list is {followed['state']} with {len(followed['drafts'])} drafts"
    need(not kept, f"BUG: {figures}")
    return f"ok: {figures}"


run(check)

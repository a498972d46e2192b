"""200,000 links wait in drafts at one hospital. Opening, approving and cancelling one of them must each be quick.

With `control`, only 200 wait."""

from collections.abc import Callable

from harness import need, now, run
from heavy_use import IS_CONTROL, DefaultCluster, batches, load_bystanders, numbered, prepare

DRAFTS = 200 if IS_CONTROL else 200_000
QUICK_S = 2


def check() -> str:
    c = DefaultCluster(2, 1)
    c.kill("hub-1")
    settings = c.dir / "hub-1" / "hub.toml"
    settings.write_text("site_quota_mib = 100000\n" + settings.read_text())
    c.start("hub-1")
    load_bystanders(c, "site-2")
    # A reviewed request leaves each link that it was not shown in a draft.
    for some in batches(numbered("p", DRAFTS), 20_000):
        prepare(c, "site-1", "/v1/links", {"links": [[id, f"other-{id}"] for id in some]})
    for some in batches(numbered("p", DRAFTS), 20_000):
        prepare(c, "site-1", "/v1/erasure-lists", {"patient_ids": some, "reviewed": []})
    took_s = {}

    def timed(name: str, call: Callable[[], dict]) -> dict:
        began = now()
        reply = call()
        took_s[name] = round(now() - began, 2)
        return reply

    drafts = timed("listing all", lambda: prepare(c, "site-1", "/v1/drafts"))["drafts"]
    need(len(drafts) == DRAFTS, f"set-up: {len(drafts)} drafts wait")
    one, other = (f"/v1/drafts/{draft['id']}" for draft in (drafts[0], drafts[-1]))
    review = timed("opening", lambda: prepare(c, "site-1", one))["review"]
    timed("approving", lambda: prepare(c, "site-1", f"{one}/approve?review={review}", b""))
    timed("cancelling", lambda: prepare(c, "site-1", f"{other}/cancel", b""))
    need(len(prepare(c, "site-1", "/v1/drafts")["drafts"]) == DRAFTS - 2, "a decided draft is listed")
    slowest_s = max(took_s[name] for name in ("opening", "approving", "cancelling"))
    need(slowest_s < QUICK_S, f"BUG: {took_s}")
    return f"ok: {took_s}"


run(check)

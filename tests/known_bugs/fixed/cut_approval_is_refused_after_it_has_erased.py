"""A link's draft holds 24 persons of 60 ids each. One hospital approves it, and its site stalls for a moment while another cancels it.
Only one of the two may succeed, and nobody may be erased if that is the cancellation (promises 42 and 38).

With `control`, each person has two ids."""

import signal
from concurrent.futures import ThreadPoolExecutor

from common import say
from harness import need, run
from heavy_use import IS_CONTROL, DefaultCluster, load_patients, load_stays, persist, prepare
from lost_ledger_steps import declare

NUMBERS = [f"national|n{number}" for number in range(24)]
IDS_EACH = 2 if IS_CONTROL else 60


def open_draft(c: DefaultCluster) -> dict:
    """Erases a patient whose chart carries the numbers of other persons."""
    persons = [[number] + [f"p{at}-{n}" for n in range(1, IDS_EACH)] for at, number in enumerate(NUMBERS)]
    declare(c, "national")
    load_patients(c, "site-1", ["anna"])
    load_stays(c, "site-2", [(number, f"e{at}") for at, number in enumerate(NUMBERS)], 1)
    prepare(c, "site-1", "/v1/charts", {"charts": [{"id": "anna", "numbers": NUMBERS}]})
    prepare(c, "site-1", "/v1/links", {"links": persons})
    prepare(c, "site-1", "/v1/erasures", {"patient_ids": ["anna"]})
    (draft,) = c.until("a draft waits", lambda: prepare(c, "site-1", "/v1/drafts?review=true")["drafts"])
    return draft


def count_erased(c: DefaultCluster) -> int:
    found = prepare(c, "site-2", "/v1/erasures/find", {"patient_ids": NUMBERS})["erasures"]
    return sum(map(bool, found))


def check() -> str:
    c = DefaultCluster(2, 1, "--ids", "local", "--shards", 1, "--slices", 1)
    draft = open_draft(c)
    path = f"/v1/drafts/{draft['id']}"
    approving = ThreadPoolExecutor().submit(c.call, "site-1", f"{path}/approve?review={draft['review']}", b"")
    c.until("the approval erases somebody", lambda: count_erased(c), limit_s=30, every_s=0.01)
    c.signal(signal.SIGSTOP, "site-1")
    # A part that was already on its way makes the first try fail.
    for _ in range(3):
        if c.call("site-2", f"{path}/cancel", b"").status != 409:
            break
    c.signal(signal.SIGCONT, "site-1")
    approval = approving.result()
    # It got 503 while the stalled site could keep no copy of it, and so is sent again.
    cancellation = persist(c, "site-2", f"{path}/cancel", b"", limit_s=20)
    erased = count_erased(c)
    say("cancellation:", cancellation.status, "approval:", approval.status, approval.body[:170])
    need(
        cancellation.status != 200 or not erased,
        f"BUG: the cancellation got 200 and the approval {approval.status}, "
        f"yet {erased} of {len(NUMBERS)} persons are erased",
    )
    need(approval.status == 202 and erased == len(NUMBERS), f"the approval erased {erased} persons")
    return "ok"


run(check)

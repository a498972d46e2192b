"""A million erasures wait for a hospital that is away, and the leader of three hubs dies.
Its successor must soon take requests (promises 20 and 174).

With `control`, the holder stays up, so that the erasures are complete."""

import signal

from harness import need, now, run
from heavy_use import (
    IS_CONTROL,
    DefaultCluster,
    accepts_a_request,
    batches,
    load_bystanders,
    load_patients,
    numbered,
    prepare,
)


def check() -> str:
    c, patients = DefaultCluster(3, 3), numbered("p", 1_000_000)
    load_bystanders(c, "site-1")
    load_patients(c, "site-3", patients)
    c.settle()
    if not IS_CONTROL:
        # A site that stops in good order gives its lease back, so no fence waits for it.
        c.signal(signal.SIGTERM, "site-3")
        c.running.pop("site-3").wait()
    state = "complete" if IS_CONTROL else "fenced"
    for ids in batches(patients):
        prepare(c, "site-1", f"/v1/erasure-lists?wait={state}", {"patient_ids": ids})
    prepare(c, "site-2", "/v1/erasures?wait=fenced", {"patient_ids": ["nobody"]})

    c.kill(c.until("a hub leads", lambda: c.ask("site-1", "/v1/status")["leader"]))
    died = now()
    if not accepts_a_request(c, "site-2"):
        c.until("a request is accepted", lambda: accepts_a_request(c, "site-2"), 200)
        need(False, f"BUG: requests were refused until {now() - died:.0f} s after the leader's death")
    return f"ok: the first request was accepted after {now() - died:.1f} s"


run(check)

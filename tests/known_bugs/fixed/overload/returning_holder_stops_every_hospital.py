"""A hospital is down while 800,000 patients are erased, of whom it holds 300,000.
When it comes back, the others must go on taking requests and predicting (promises 20 and 75).

With `control`, the holder stays up."""

from harness import need, run
from heavy_use import (
    IS_CONTROL,
    DefaultCluster,
    Probe,
    accepts_a_request,
    batches,
    load_bystanders,
    load_patients,
    numbered,
    predicts,
    prepare,
    shuffled,
)


def check() -> str:
    c, held = DefaultCluster(4), numbered("p", 300_000)
    load_bystanders(c, "site-3")
    load_patients(c, "site-2", held)
    c.settle()
    if not IS_CONTROL:
        c.kill("site-2")
    for ids in batches(shuffled(held + numbered("q", 500_000))):
        prepare(c, "site-1", "/v1/erasure-lists", {"patient_ids": ids})
    c.until("the others are at work", lambda: accepts_a_request(c, "site-4") and predicts(c, "site-3"))

    predictions, requests = (
        Probe(lambda: predicts(c, "site-3")),
        Probe(lambda: accepts_a_request(c, "site-4")),
    )
    if not IS_CONTROL:
        c.start("site-2")
    # The probe's own requests keep a few erasures open.
    c.until(
        "the lists are complete",
        lambda: prepare(c, "site-1", "/v1/network")["backlog"]["open"] < 1000,
        300,
        2,
    )
    outage_s, refused = requests.stop().longest_outage_s, predictions.stop().failures
    figures = f"another hospital's request waited {outage_s:.0f} s, and {refused} predictions were refused"
    need(outage_s < 16 and not refused, f"BUG: {figures}")
    return f"ok: {figures}"


run(check)

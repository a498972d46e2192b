"""A hospital is down while 1,800 of its patients are erased, each with 64 linked ids. It comes back while the keepers lack some request:
by default because a second of the four hospitals is down, and with `busy` because other lists are being sent.
It must catch up, and the others must go on (promises 20, 52 and 75).

With `control`, the keepers have every request when it returns. A number among the arguments replaces the 1,800."""

import re
import sys
import time

from common import say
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
)
from lost_ledger_steps import within

PERSONS = next((int(word) for word in sys.argv if word.isdigit()), 1800)


def check() -> str:
    c = DefaultCluster(4)
    load_bystanders(c, "site-3")
    persons = [[f"{person}-{n}" for n in range(64)] for person in numbered("p", PERSONS)]
    load_patients(c, "site-2", [ids[0] for ids in persons])
    for links in batches(persons, 350):
        prepare(c, "site-1", "/v1/links", {"links": links})
    c.settle()
    c.kill("site-2")
    for some in batches(persons, 100):
        sent = prepare(c, "site-1", "/v1/erasure-lists", {"patient_ids": [ids[-1] for ids in some]})
    path = f"/v1/erasure-lists/{sent['id']}"
    c.until("the lists are fenced", lambda: prepare(c, "site-1", path)["state"] == "fenced", 100, 1)
    say("set up")

    c.kill("site-4")
    time.sleep(8)
    if not IS_CONTROL:
        need(not accepts_a_request(c, "site-1"), "set-up: the keepers have a quorum")
    predictions = Probe(lambda: predicts(c, "site-3"))
    c.start("site-2")
    requests = Probe(lambda: accepts_a_request(c, "site-1"))
    is_purged = lambda: (r := c.call("site-1", path)).status == 200 and r.json()["purged_at"]
    has_caught_up = within(120, lambda: time.sleep(1) or is_purged())
    refused, outage_s = predictions.stop().failures, requests.stop().longest_outage_s
    metric = lambda: re.search(rb"^tamsin_longest_step_seconds (\d+\.?\d?)", c.call("hub-1", "/metrics").body, re.MULTILINE)
    step = c.until("the hub gives its metrics", metric, 90, 1)[1].decode()
    say(*(line[:220] for line in (c.dir / "hub-1.log").read_text().splitlines()[-6:]), sep="\n")
    figures = (
        f"the holder has {'' if has_caught_up else 'NOT '}caught up within 120 s; {refused} predictions were refused elsewhere; "
        f"requests waited up to {outage_s:.0f} s; the leader's longest step took {step} s"
    )
    need(has_caught_up and not refused, f"BUG: {figures}")
    return f"ok: {figures}"


run(check)

"""1,000 patients with 63 linked ids each are erased. Later a patient index sends one request of 1,000 pairs, each giving one of them a further id.
It must be answered, and other hospitals must take requests and predict meanwhile (promises 39, 60, 75 and 92).

With `control`, the same pairs go in requests of 20."""

import re

from common import say
from harness import need, run
from heavy_use import (
    IS_CONTROL,
    DefaultCluster,
    Probe,
    accepts_a_request,
    batches,
    load_bystanders,
    numbered,
    persist,
    predicts,
    prepare,
)


def check() -> str:
    c = DefaultCluster(4)
    load_bystanders(c, "site-3")
    persons = [[f"{person}-{n}" for n in range(63)] for person in numbered("p", 1000)]
    for links in batches(persons, 350):
        prepare(c, "site-1", "/v1/links", {"links": links})
    for some in batches(persons, 100):
        prepare(c, "site-1", "/v1/erasure-lists?wait=complete", {"patient_ids": [ids[0] for ids in some]})
    c.settle()
    say("set up")
    predictions, requests = Probe(lambda: predicts(c, "site-3")), Probe(lambda: accepts_a_request(c, "site-4"))
    late = [[ids[0], f"new-{ids[0]}"] for ids in persons]
    statuses = {
        persist(c, "site-2", "/v1/links", {"links": some}, limit_s=60).status for some in batches(late, 20 if IS_CONTROL else 1000)
    }
    say(statuses)
    refused = requests.stop().failures, predictions.stop().failures
    metric = lambda: re.search(rb"^tamsin_longest_step_seconds (\d+\.?\d?)", c.call("hub-1", "/metrics").body, re.MULTILINE)
    step = c.until("the hub gives its metrics", metric, 90, 1)[1].decode()
    figures = (
        f"the links got {statuses}; other hospitals refused {refused[0]} requests and {refused[1]} predictions, and "
        f"a request waited {requests.longest_outage_s:.0f} s; the leader's longest step took {step} s"
    )
    need(statuses == {200} and not any(refused), f"BUG: {figures}")
    return f"ok: {figures}"


run(check)

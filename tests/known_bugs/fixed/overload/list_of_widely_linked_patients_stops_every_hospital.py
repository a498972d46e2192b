"""Each of 700 patients has 64 linked identifiers, which is the limit. One list names them all, and is sent again after each 503.
It must be accepted, and other hospitals must take requests and predict meanwhile (promises 105, 92, 60 and 75).

With `control`, the same patients go in lists of ten."""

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
    persist,
    predicts,
    prepare,
)


def check() -> str:
    c = DefaultCluster(4)
    load_bystanders(c, "site-3")
    persons = [[f"{person}-{number}" for number in range(64)] for person in numbered("p", 700)]
    load_patients(c, "site-2", [identifiers[0] for identifiers in persons])
    for links in batches(persons, 350):
        prepare(c, "site-1", "/v1/links", {"links": links})
    c.settle()

    predictions, requests = (
        Probe(lambda: predicts(c, "site-3")),
        Probe(lambda: accepts_a_request(c, "site-4")),
    )
    lists = batches([identifiers[-1] for identifiers in persons], 10 if IS_CONTROL else 700)
    statuses = {
        persist(c, "site-1", "/v1/erasure-lists", {"patient_ids": ids}, limit_s=60).status for ids in lists
    }
    need(statuses <= {0, 202, 503}, f"set-up: the lists got {statuses}")
    refused = requests.stop().failures, predictions.stop().failures
    need(
        statuses == {202} and not any(refused),
        f"BUG: the list got {statuses}, and other hospitals refused {refused[0]} requests and {refused[1]} predictions",
    )
    return "ok"


run(check)

"""A registry's first list has 100,000 national numbers, of which 24,000 are on charts at two hospitals.
It must get through, and so must another hospital's requests meanwhile (promises 108 and 60).

With `control`, only 100 of the numbers are on charts."""

from concurrent.futures import ThreadPoolExecutor

from common import cli
from harness import need, run, scratch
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
from lost_ledger_steps import declare

CHARTS = 100_000


def check() -> str:
    c = DefaultCluster(4, 1, "--ids", "local")
    declare(c, "national")
    load_bystanders(c, "site-3")
    patients, numbers = numbered("p", CHARTS), numbered("national|n", CHARTS)
    charts = [
        {
            "id": patient,
            "numbers": [number],
            "sex": "male",
            "birth_date": f"{1930 + at % 60}-05-{10 + at % 19}",
        }
        for at, (patient, number) in enumerate(zip(patients, numbers, strict=True))
    ]

    def load_with_charts(site: str) -> None:
        load_patients(c, site, patients)
        for batch in batches(charts, 2500):
            prepare(c, site, "/v1/charts", {"charts": batch})

    with ThreadPoolExecutor() as pool:
        list(pool.map(load_with_charts, ["site-1", "site-2"]))
    c.settle()

    known = 100 if IS_CONTROL else 24_000
    file = scratch() / "registry.csv"
    file.write_text(
        "\n".join(["patient_id", *shuffled(numbers[:known] + numbered("national|x", CHARTS - known))])
    )
    predictions, requests = (
        Probe(lambda: predicts(c, "site-3")),
        Probe(lambda: accepts_a_request(c, "site-3")),
    )
    code, said = cli("registry", "send", c.dir / "site-4", "opt-out", file, "--first", "--yes", timeout=250)
    need(code in (0, 3), f"set-up: {said}")
    refused = requests.stop().failures, predictions.stop().failures
    need(
        code == 0 and not any(refused),
        f"BUG: the command exited with {code}, and another hospital refused {refused[0]} requests and {refused[1]} predictions",
    )
    return "ok"


run(check)

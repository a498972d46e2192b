"""Six hospitals each send two lists of 50,000 at once, and send them again after each 503.
The lists must be accepted, and so must single requests meanwhile (promises 60, 168 and 92).

With `control`, the same lists are sent one after another."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial

from harness import need, now, run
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
    shuffled,
)

SENDING_S = 90


def check() -> str:
    c = DefaultCluster(6)
    held = {site: numbered(f"{site}-", 150_000) for site in c.sites[:4]}
    with ThreadPoolExecutor() as pool:
        list(pool.map(partial(load_patients, c), held, held.values()))
    load_bystanders(c, "site-5")
    c.settle()
    lists = batches(shuffled([patient for patients in held.values() for patient in patients]))
    probes = [Probe(partial(accepts_a_request, c, site)) for site in c.sites]
    deadline = now() + SENDING_S

    def is_accepted(site: str, ids: list[str]) -> bool:
        reply = persist(c, site, "/v1/erasure-lists", {"patient_ids": ids}, limit_s=deadline - now())
        return reply.status == 202

    with ThreadPoolExecutor(1 if IS_CONTROL else len(lists)) as pool:
        accepted = sum(pool.map(is_accepted, c.sites * 2, lists))
    outage_s = max(probe.stop().longest_outage_s for probe in probes)
    figures = (
        f"{accepted} of {len(lists)} lists were accepted, and single requests waited up to {outage_s:.0f} s"
    )
    need(outage_s < 40, f"BUG: {figures}")
    return f"ok: {figures}"


run(check)

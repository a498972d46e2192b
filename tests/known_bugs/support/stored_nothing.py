"""A first load of Anna that enrols her, and then waits for keepers that are down."""

from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager

from common import erase, put, reboot, rows
from harness import Cluster, Reply, need


def holds_anna(c: Cluster) -> bool:
    reply = c.call("site-1", "/v1/erasures/preview", {"patient_ids": ["anna"]})
    return reply.status == 200 and reply.json()["found"] == 1


@contextmanager
def waiting_load(c: Cluster) -> Iterator[Future[Reply]]:
    """Stops site-2 and site-3, and begins once the ledger has Anna on the roster of site-1."""
    put(c, "site-1", rows("bob", [1, 2]))
    c.settle()
    c.kill("site-2", "site-3")
    table = "patient_id,encounter_id,hour,HR,SepsisLabel\n" + rows("anna", [1, 2])
    with ThreadPoolExecutor() as pool:
        load = pool.submit(c.call, "site-1", "/v1/records", table.encode(), "text/csv")
        c.until("the enrolment", lambda: holds_anna(c) or load.done())
        need(not load.done(), "set-up: the load did not wait")
        yield load
        need(load.result().status != 200, "set-up: the load was not refused")


def outcome_after_restart(*, is_rebooted: bool, is_refused_first: bool, restarts_hub: bool = False) -> str:
    """The outcome of Anna's erasure, which is asked for while site-1 is down."""
    c = Cluster(3)
    with waiting_load(c) as load:
        if is_refused_first:
            load.result()
            c.start("site-2", "site-3")
            c.until("the enrolment is taken back", lambda: not holds_anna(c))
            c.settle()
        c.kill("site-1")
    if is_rebooted:
        reboot(c, "site-1")
    if restarts_hub:
        c.kill("hub-1")
        c.start("hub-1")
    c.start(*({"site-2", "site-3"} - set(c.running)))
    (erasure,) = erase(c, "site-2", "anna", wait="accepted")
    c.start("site-1")
    return c.until("its end", lambda: c.ask("site-2", f"/v1/erasures/{erasure['id']}").get("outcome"))

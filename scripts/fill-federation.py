"""Fills a federation with patients and then with links, while one more hospital erases its patients one by one.

    TAMSIN=target/release/tamsin PYTHONPATH=tests/known_bugs/support python scripts/fill-federation.py

Each patient has one record, so that the time goes to enrolling. For each round it prints the rate, the processor
time of the hub's leading thread, and how long the erasures took. Last, it kills a site and times its start.
"""

import argparse
import json
import os
import statistics
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Cluster, run

PATIENTS_A_REQUEST, LINKS_A_REQUEST, ERASABLE = 10_000, 5_000, 20_000
Body = tuple[bytes, str]


def patients(ids: list[str]) -> Body:
    rows = (f"{id},1,1,{60 + n % 50},{20 + n % 70},{int(n % 47 == 0)}\n" for n, id in enumerate(ids))
    return ("patient_id,encounter_id,hour,HR,Age,SepsisLabel\n" + "".join(rows)).encode(), "text/csv"


def links(ids: list[str]) -> Body:
    return json.dumps({"links": [[id, f"other-{id}"] for id in ids]}).encode(), "application/json"


def driver_seconds(pid: int) -> float:
    for task in Path(f"/proc/{pid}/task").iterdir():
        name, _, rest = (task / "stat").read_text().rpartition(")")
        if name.endswith("(driver"):
            return sum(map(int, rest.split()[11:13])) / os.sysconf("SC_CLK_TCK")
    raise RuntimeError("the hub has no driver")


def peak_mb(pid: int) -> int:
    words = Path(f"/proc/{pid}/status").read_text().split()
    return int(words[words.index("VmHWM:") + 1]) // 1000


def measure(options: argparse.Namespace) -> str:
    Cluster.lease = None
    cluster = Cluster(options.sites + 1)
    *sites, eraser = cluster.sites
    hub, waits, done = cluster.running["hub-1"].pid, [], threading.Event()
    cluster.ask(eraser, "/v1/records", *patients([f"erasable-{n}" for n in range(ERASABLE)]))
    cluster.settle()

    def erase() -> None:
        for number in range(ERASABLE):
            began, request = time.monotonic(), {"patient_ids": [f"erasable-{number}"]}
            cluster.ask(eraser, "/v1/erasures?wait=complete", request, expect=202)
            waits.append(time.monotonic() - began)
            if done.wait(0.3):
                return

    def send(path: str, encode: Callable[[list[str]], Body], at_once: int, round: int) -> None:
        def bodies(site: str) -> list[Body]:
            ids = [f"{site}-{round}-{n}" for n in range(options.round // len(sites))]
            return [encode(ids[first : first + at_once]) for first in range(0, len(ids), at_once)]

        requests = {site: bodies(site) for site in sites}
        waits.clear()
        began, busy = time.monotonic(), driver_seconds(hub)
        list(pool.map(lambda site: [cluster.ask(site, path, *body) for body in requests[site]], sites))
        print(
            f"{path}, round {round + 1}: {options.round / (time.monotonic() - began):.0f} a second;"
            f" leader {driver_seconds(hub) - busy:.1f} s;"
            f" erasures {statistics.median(waits):.2f} s, at most {max(waits):.2f}",
            flush=True,
        )

    pool = ThreadPoolExecutor(len(sites) + 1)
    erasing = pool.submit(erase)
    for round in range(options.rounds):
        send("/v1/records", patients, PATIENTS_A_REQUEST, round)
    for round in range(options.rounds):
        send("/v1/links", links, LINKS_A_REQUEST, round)
    done.set()
    erasing.result()
    loaded_mb = peak_mb(cluster.running["site-1"].pid)
    cluster.kill("site-1")
    began = time.monotonic()
    cluster.start("site-1")
    cluster.until("site-1 is ready", lambda: cluster.call("site-1", "/readyz").status == 200)
    return (
        f"hub {peak_mb(hub)} MB; site {loaded_mb} MB; its restart {time.monotonic() - began:.1f} s"
        f" and {peak_mb(cluster.running['site-1'].pid)} MB"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--sites", type=int, default=4, help="how many hospitals fill it")
    parser.add_argument("--round", type=int, default=1_000_000, help="patients, or links, in each round")
    parser.add_argument("--rounds", type=int, default=2)
    chosen = parser.parse_args()
    run(lambda: measure(chosen))

"""A site has erased 100,000 patients, and stores one. It loses `data/`, and its next start must not need hundreds of bytes for each of those erasures.

With `control`, the site keeps `data/`."""

import sys
from pathlib import Path

from common import erase, put, rows
from harness import Cluster, need, run
from lost_ledger_steps import restore

ROUNDS, BATCH = 10, 10_000


def check() -> str:
    c = Cluster(1)
    put(c, "site-1", rows("stays", [1, 2]))
    for number in range(ROUNDS):
        ids = [f"{number}-{each}" for each in range(BATCH)]
        put(c, "site-1", "".join(rows(patient, [1]) for patient in ids))
        erase(c, "site-1", *ids)

    def peak_bytes_of_start(is_emptied: bool) -> int:
        c.kill("site-1")
        if is_emptied:
            restore(c, "site-1")
        c.start("site-1")
        put(c, "site-1", rows("stays", [1, 2]))
        status = Path(f"/proc/{c.running['site-1'].pid}/status").read_text()
        return int(status.partition("VmHWM:")[2].split()[0]) << 10

    ordinary = peak_bytes_of_start(False)
    each = (peak_bytes_of_start("control" not in sys.argv) - ordinary) // (ROUNDS * BATCH)
    need(each < 150, f"BUG: the start needs {each} bytes more for each erasure")
    return f"ok: {each} bytes for each"


run(check)

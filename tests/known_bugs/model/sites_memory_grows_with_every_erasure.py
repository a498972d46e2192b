"""A site loads and erases patients steadily, so that it never stores more than a few thousand. Its memory still grows by about 150 bytes with each erasure.

It breaks no promise, but a site that is given too little memory would one day not start.
Cause: a site keeps its roster and its erased pseudonyms (crates/protocol/src/site), and who asked for each erasure (crates/office), only in memory.
Right: the memory levels off, as a hub's does.

With `control`, the same patients are asked for again and again."""

import sys
from pathlib import Path

from common import erase, put, rows
from harness import Cluster, need, run

BATCH = 10_000


def check() -> str:
    c = Cluster(1)
    put(c, "site-1", rows("stays", [1, 2]))

    def memory_bytes_after(rounds: range) -> int:
        for number in rounds:
            ids = [f"{0 if 'control' in sys.argv else number}-{each}" for each in range(BATCH)]
            put(c, "site-1", "".join(rows(patient, [1]) for patient in ids))
            erase(c, "site-1", *ids)
        # A restart leaves only what the site needs to keep.
        c.kill("site-1")
        c.start("site-1")
        c.settle()
        status = Path(f"/proc/{c.running['site-1'].pid}/status").read_text()
        return int(status.partition("RssAnon:")[2].split()[0]) << 10

    before = memory_bytes_after(range(2))
    each = (memory_bytes_after(range(2, 22)) - before) // (20 * BATCH)
    need(each < 80, f"BUG: the site keeps {each} bytes in memory for each erasure")
    return f"ok: {each} bytes for each"


run(check)

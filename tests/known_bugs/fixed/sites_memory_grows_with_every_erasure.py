"""A site loads and erases patients steadily, so that it never stores more than a few thousand. Its memory must level off,
and so must what it needs to start. It must still keep those patients out and know who asked, also after a lost ledger.

With `control`, the same patients are asked for again and again."""

import sys
from pathlib import Path

from common import erase, put, rows
from harness import Cluster, need, run
from lost_ledger_steps import halted, recover, restore

BATCH = 10_000


def need_erased(c: Cluster, ids: list[str]) -> None:
    reply = put(c, "site-1", "".join(rows(patient, [1]) for patient in ids))
    need((reply["stored"], reply["suppressed"]) == (0, len(ids)), f"BUG: erased patients are stored: {reply}")
    found = c.ask("site-1", "/v1/erasures/find", {"patient_ids": ids})["erasures"]
    need(
        all(erasure and erasure.get("requested_by") for erasure in found),
        f"BUG: a request is forgotten: {found[0]}",
    )


def check() -> str:
    c = Cluster(1)
    put(c, "site-1", rows("stays", [1, 2]))

    def memory_bytes(kind: str) -> int:
        status = Path(f"/proc/{c.running['site-1'].pid}/status").read_text()
        return int(status.partition(f"{kind}:")[2].split()[0]) << 10

    def memory_bytes_after(rounds: range) -> int:
        for number in rounds:
            ids = [f"{0 if 'control' in sys.argv else number}-{each}" for each in range(BATCH)]
            put(c, "site-1", "".join(rows(patient, [1]) for patient in ids))
            erase(c, "site-1", *ids)
        # A restart leaves only what the site needs to keep.
        c.kill("site-1")
        c.start("site-1")
        c.settle()
        return memory_bytes("RssAnon")

    before = memory_bytes_after(range(2))
    peak_before = memory_bytes("VmHWM")
    each = (memory_bytes_after(range(2, 22)) - before) // (20 * BATCH)
    need(each < 80, f"BUG: the site keeps {each} bytes in memory for each erasure")
    at_peak = (memory_bytes("VmHWM") - peak_before) // (20 * BATCH)
    need(at_peak < 80, f"BUG: a start needs {at_peak} bytes more for each erasure")
    if "control" not in sys.argv:
        sample = [f"{number}-{each}" for number in range(22) for each in range(0, BATCH, 100)]
        need_erased(c, sample)
        c.kill("hub-1")
        restore(c, "hub-1")
        c.start("hub-1")
        halted(c, "site-1")
        recover(c)
        need_erased(c, sample)
    return f"ok: {each} bytes for each, and {at_peak} at a start's peak"


run(check)

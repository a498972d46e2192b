"""A job asks every night for the erasure of the same 50,000 patients, under that night's reference. The site's next start replays
those requests, and must need far fewer reads than there are identifiers.

With `control`, the job sends a list that is short enough to stay in memory, five times as often."""

import sys
from pathlib import Path

from harness import Cluster, need, run

IDS_IN_ALL = 800_000


def check() -> str:
    length = 10_000 if "control" in sys.argv else 50_000
    c = Cluster(1)
    ids = [f"p{number}" for number in range(length)]
    for night in range(IDS_IN_ALL // length):
        c.ask("site-1", "/v1/erasures", {"patient_ids": ids, "reference": f"night {night}"}, expect=202)
    c.kill("site-1")
    c.start("site-1")
    counts = Path(f"/proc/{c.running['site-1'].pid}/io").read_text().split()
    reads = int(counts[counts.index("syscr:") + 1])
    need(reads < IDS_IN_ALL // 4, f"BUG: the start took {reads} reads for {IDS_IN_ALL} identifiers")
    return f"ok: {reads} reads"


run(check)

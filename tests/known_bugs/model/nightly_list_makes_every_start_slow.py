"""A job asks every night for the erasure of the same 50,000 patients, under that night's reference. Each night then adds
more to the site's start than it did in d5d8d780, though nobody new is erased. Until it has started, the site answers nothing.

It breaks no numbered promise, but a restart refuses predictions for longer than it did before the upgrade.
The cause is that a start replays every request before it serves, and that for each identifier `Chronicle::apply`
reads scratch files in random order, with one cached block for each level (crates/office/src/chronicle.rs).
It would be right to go through a list in order. A block has dozens of rows, so a start would then need far fewer reads than there are identifiers.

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

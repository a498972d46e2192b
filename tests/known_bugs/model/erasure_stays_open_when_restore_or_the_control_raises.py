"""A learner makes no model without a septic hour, and then saves a state that its `restore` raises on in the next slice.
Once erasures have taken a shard's septic stays, they stay fenced and never complete.

It breaks promise 12 (an erasure completes).
The cause is that `Trainer.train` judges only the errors of `train`.
It would be right to leave the member out. Release d5d8d780 has it too. With `control`, one septic stay alone is erased."""

import sys

from common import erase, put
from harness import Cluster, need, run
from workers import QUICK, learner, state_after, worker

SAVE = "return self.weights.tobytes()"


def check() -> str:
    text = QUICK.replace("EXTRA", "self.has_model = bool(data.labels.any())").replace("SHARED", "False")
    text = text.replace(SAVE, f"{SAVE} if getattr(self, 'has_model', True) else b'-'")
    c = Cluster(1, 1, "--worker", worker(learner("ours", text)), "--shards", 1, "--slices", 2)
    hours = [(n, hour) for n in range(120) for hour in range(1, 13)]
    put(c, "site-1", "".join(f"p{n},e1,{h},{80 + h + n % 9},{int(n < 30 and h > 6)}\n" for n, h in hours))
    c.settle()
    erased = [f"p{n}" for n in range(1 if "control" in sys.argv else 30)]
    erasure = erase(c, "site-1", *erased, wait="fenced")[-1]
    need(state_after(c, "site-1", erasure, 40) == "complete", "BUG: erasures stay open while `restore` raises")
    return "ok"


run(check)

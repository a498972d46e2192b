"""A site's learner no longer matches its pinned fingerprint.

By promise 182, its audit must not exit with 3, since trying again cannot help. With `control`, the audit names the same worker with `--worker`."""

import sys

from common import cli, put
from harness import Cluster, need, run
from workers import quick, worker


def check() -> str:
    file = quick()
    c = Cluster(1, 1, "--worker", worker(file), "--shards", 1, "--slices", 1)
    hours = [(n, h) for n in range(3000) for h in range(1, 9)]
    table = (f"p{n},e1,{h},{70 + n % 30 + h},{int(n % 14 == 0 and h > 5)}\n" for n, h in hours)
    put(c, "site-1", "".join(table))
    c.settle()
    file.write_text(file.read_text().replace("0.1 *", "0.2 *"))
    flags = ["--worker", worker(file)] if "control" in sys.argv else []
    tries = [cli("audit", c.dir / "site-1", *flags) for _ in range(2)]
    need(all(code in (1, 4) for code, _ in tries), f"BUG: the audit of a changed learner gives {tries[-1]}")
    return "ok"


run(check)

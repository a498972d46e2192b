"""A site's folder is copied, the site takes one more load, and the copy is audited.

By promise 27, the audit must not sign that this honest site failed. With `control`, nothing is loaded after the copy is made."""

import shutil
import sys

from common import cli, put, rows
from harness import Cluster, need, run, scratch


def check() -> str:
    c = Cluster(1, 1)
    put(c, "site-1", "".join(rows(f"p{number}", range(1, 9)) for number in range(100)))
    c.settle()
    copy = shutil.copytree(c.dir, scratch() / "copy", ignore=shutil.ignore_patterns("hub-1"))
    if "control" not in sys.argv:
        put(c, "site-1", rows("later", range(1, 9)))
        c.settle()
    code, said = cli("audit", copy / "site-1", "--patience", "5s")
    need("FAILED" not in said, f"BUG: an honest site has a signed failure: {said[:200]}")
    need(code in (0, 3, 4), f"set-up: {said}")
    return "ok"


run(check)

"""A site's `standby.json` is damaged while the site is down. It starts during an outage of the hub, and refuses predictions.

It breaks promise 80.
The cause is that the site has only that one copy of the model, and none of its records (crates/site/src/standby/model.rs).
It would be right to answer from a sound copy.

With `control`, the file is sound."""

import sys

from harness import Cluster, need, run
from standbys import install_standby, predicts


def check() -> str:
    c = Cluster(1)
    install_standby(c, "site-1")
    c.kill(*c.nodes)
    if "control" not in sys.argv:
        (c.dir / "site-1/standby.json").write_text("{")
    c.start("site-1")

    def has_read_the_file() -> bool:
        return predicts(c, "site-1") or b"standby.json is damaged" in c.call("site-1", "/v1/status").body

    c.until("the site has read its standby", has_read_the_file)
    need(predicts(c, "site-1"), "BUG: a site that has installed a standby refuses a prediction")
    return "ok"


run(check)

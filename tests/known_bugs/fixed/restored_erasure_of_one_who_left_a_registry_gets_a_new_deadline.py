"""A registry's list has Anna erased, and she leaves the next list. Every node is restored, with its trail. Her erasure must keep its `accepted_at` (promises 50 and 82).

With `control`, she stays on the list."""

import sys

from common import cli, put, rows
from harness import Cluster, need, run, scratch
from lost_ledger_steps import reaches
from whole_restores import back_up_all, restore_all


def check() -> str:
    c, file = Cluster(1, 1, "--lease", "2s"), scratch() / "list.csv"
    put(c, "site-1", rows("anna", [1, 2]) + rows("bob", [1, 2], hr=70) + rows("carl", [1, 2], hr=90))
    taken = back_up_all(c)
    for ids, flags in [
        ("anna\nbob\n", ["--first"]),
        ("anna\nbob\n" if "control" in sys.argv else "bob\n", []),
    ]:
        file.write_text("patient_id\n" + ids)
        need(cli("registry", "send", c.dir / "site-1", "opt-out", file, *flags)[0] == 0, "set-up: no list")
    find = lambda: c.ask("site-1", "/v1/erasures/find", {"patient_ids": ["anna"]})["erasures"][0]
    before = reaches(c, "site-1", find()["id"], "complete")["accepted_at"]
    restore_all(c, taken)
    after = c.until("her erasure is back", find, 30)["accepted_at"]
    need(after == before, f"BUG: an erasure that was accepted at {before} now says {after}")
    return "ok"


run(check)

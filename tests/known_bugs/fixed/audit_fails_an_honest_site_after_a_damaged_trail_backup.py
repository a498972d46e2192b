"""A site is restored from a backup whose audit trail is damaged, and sets that trail aside.
Its audit must still pass (promise 27)."""

from common import cli, put, rows
from harness import Cluster, need, run
from lost_ledger_steps import back_up, remove_the_last, restore_by_the_runbook


def check() -> str:
    c = Cluster(4, 1, "--lease", "2s")
    put(c, "site-1", rows("anna", [1, 2]))
    remove_the_last(c)
    c.kill("site-1")
    backup = back_up(c, "site-1")
    for file in (backup / "office").glob("audit-trail.sqlite*"):
        file.write_bytes(b"x" * 4096 + file.read_bytes()[4096:])
    restore_by_the_runbook(c, "site-1", backup)
    c.start("site-1")
    c.settle()
    need((c.dir / "site-1/data/office/damaged-restored-1").exists(), "set-up: nothing was set aside")
    code, said = cli("audit", c.dir / "site-1")
    need(code == 0, f"BUG: the audit of an honest site exits with {code}: {said}")
    return "ok"


run(check)

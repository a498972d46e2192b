"""A site writes off one unknown loss, suffers another, and is removed. The hub is then restored from a backup.
Erasures must still name that hospital as unsure (promises 63 and 171)."""

import time
from pathlib import Path

from common import cli, erase, put, rows
from harness import Cluster, need, run
from lost_ledger_steps import back_up, halted, recover, remove_the_last, restore, status


def check() -> str:
    c = Cluster(4, 1, "--lease", "2s")

    def lose(backups: dict[str, Path | None]) -> None:
        c.kill(*backups)
        for node, backup in backups.items():
            restore(c, node, backup)
        c.start(*backups)
        halted(c, "site-1")
        time.sleep(3)
        recover(c)
        c.settle()
        time.sleep(2)

    def backup_of(node: str) -> Path:
        c.kill(node)
        taken = back_up(c, node)
        c.start(node)
        c.settle()
        return taken

    def unsure_of(patient: str) -> list[str] | None:
        return status(c, "site-1", erase(c, "site-1", patient)[0]["id"]).get("unsure_sites")

    put(c, "site-1", rows("zoe", [1, 2]))
    c.settle()
    time.sleep(2)
    lose({"hub-1": None, "site-4": None})
    need(cli("missing", c.dir / "site-4", "--write-off-all")[0] == 0, "set-up: no write-off")
    older = backup_of("site-4")
    put(c, "site-4", rows("anna", [1, 2]) + rows("bob", [1, 2], hr=70))
    c.settle()
    lose({"hub-1": None, "site-4": older})
    remove_the_last(c)
    time.sleep(2)
    of_hub = backup_of("hub-1")
    need(unsure_of("anna") == ["site-4"], "set-up: the hospital is not unsure")
    time.sleep(2)
    lose({"hub-1": of_hub})
    need(unsure_of("bob") == ["site-4"], "BUG: the loss has ended without a write-off")
    return "ok"


run(check)

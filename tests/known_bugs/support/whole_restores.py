"""Backs up every node of a federation, and restores them all."""

import shutil
import time
from pathlib import Path

from common import reboot
from harness import Cluster, scratch
from lost_ledger_steps import back_up, restore


def back_up_all(c: Cluster) -> dict[str, Path]:
    c.settle()
    time.sleep(3)
    c.kill(*c.nodes)
    taken = {node: back_up(c, node) for node in c.nodes}
    c.start(*c.nodes)
    c.settle()
    return taken


def restore_all(c: Cluster, taken: dict[str, Path]) -> None:
    """As the runbook of 58204880 does, which keeps each site's trail."""
    time.sleep(2)
    c.kill(*c.nodes)
    for node, backup in taken.items():
        office = node in c.sites and shutil.move(c.dir / node / "data/office", scratch())
        restore(c, node, backup)
        if office:
            shutil.move(c.dir / node / "data/office", Path(office) / "restored-9")
            shutil.move(office, c.dir / node / "data/office")
    reboot(c, *c.nodes)
    c.start(*c.nodes)
    c.settle()
    time.sleep(5)


def restore_all_with_later_trails(c: Cluster, taken: dict[str, Path], with_logs: bool) -> None:
    """Gives each stopped node its backup, and each site its last trail too. Earlier releases kept no log there."""
    for node, backup in taken.items():
        office = node in c.sites and Path(shutil.move(c.dir / node / "data/office", scratch()))
        restore(c, node, backup)
        if office:
            if not with_logs:
                shutil.rmtree(office / "recovery-log", ignore_errors=True)
            shutil.move(office, c.dir / node / "data/office/restored-1")
    reboot(c, *c.nodes)

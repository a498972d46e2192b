"""The only hub is cut off with one of five hospitals. The others start a snapshot of its volume elsewhere, and that has no file `place`,
as if an earlier release had written it. The new hub fences an erasure, while the old one goes on giving its hospital leases.

It breaks promises 16 and 17. A folder without `place` is taken for an upgrade in place (crates/hub-rules/src/moving.rs).
Right: the fence waits. With `control`, the snapshot keeps that file. The machine must have loop devices."""

import re
import shutil
import signal
import subprocess
import sys
from pathlib import Path

from common import put, rows
from harness import Cluster, cleanup, free_ports, need, run, scratch
from lost_ledger_steps import accepted, served_contribution, status, within


def sh(*words: object) -> None:
    subprocess.run(list(map(str, words)), check=True, stdout=subprocess.DEVNULL)


def mount(image: Path, at: Path) -> None:
    at.mkdir()
    sh("mount", "-o", "loop", image, at)
    cleanup.callback(subprocess.run, ["umount", "-l", at])


def check() -> str:
    c, d = Cluster(5, 1, "--lease", "4s"), scratch()
    c.kill("hub-1")
    sh("truncate", "-s", "400M", d / "volume")
    sh("mkfs.ext4", "-q", d / "volume")
    mount(d / "volume", d / "old")
    shutil.move(c.dir / "hub-1", d / "old/hub")
    (c.dir / "hub-1").symlink_to(d / "old/hub")
    c.start("hub-1")
    put(c, "site-1", rows("anna", [1, 2]) + rows("bob", [1, 2], hr=90))
    put(c, "site-2", rows("carl", [1, 2], hr=70))
    c.settle()
    with_anna = c.until("site-1 serves its contribution", lambda: served_contribution(c, "site-1", "site-1"))
    within(8, lambda: False)
    others = c.sites[1:]
    c.signal(signal.SIGSTOP, "hub-1")
    sh("sync", "-f", d / "old")
    sh("cp", "--sparse=always", d / "volume", d / "snapshot")
    c.kill(*others)
    c.signal(signal.SIGCONT, "hub-1")

    mount(d / "snapshot", d / "new")
    if "control" not in sys.argv:
        for note in (d / "new/hub").glob("**/place"):
            note.unlink()
    settings = d / "new/hub/hub.toml"
    ports = re.findall(r'(?m)^\w*listen = ".*(:\d+")', settings.read_text())
    for old, new in zip(ports, free_ports(len(ports)), strict=True):
        for file in [settings, *(c.dir / site / "site.toml" for site in others)]:
            file.write_text(file.read_text().replace(old, f':{new}"'))
    (c.dir / "restored-hub").symlink_to(d / "new/hub")
    c.start("restored-hub", *others)
    erasure = c.until("the others accept the request", lambda: accepted(c, "site-2", "anna", seconds=0), 40)
    is_fenced = within(18, lambda: status(c, "site-2", erasure)["state"] == "fenced")
    is_served = not within(6, lambda: served_contribution(c, "site-1", "site-1") != with_anna)
    need(not (is_fenced and is_served), "BUG: the erasure is fenced, and site-1 answers from the model that saw the patient")
    return "ok"


run(check)

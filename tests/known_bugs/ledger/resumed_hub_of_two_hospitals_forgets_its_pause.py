"""A federation of two completes an erasure while its hub is paused and a copy of it runs. The hub then goes on, as if resumed from a snapshot of its memory,
and its process is restarted. One hospital returns from a backup while the other is down, and serves the erased patient.
Promise 16: no version that saw the patient answers again.
Cause: only the process knew of its pause, and the hub's witness went back with the machine. A hub whose clocks show no pause does the same without a restart.
Right: nothing is served until the other hospital has been heard.
With `control`, the hub is not restarted."""

import re
import shutil
import signal
import sys
import time

from common import STAY, erase, put, reboot, rows
from harness import Cluster, free_ports, need, run
from lost_ledger_steps import back_up, restore, within


def check() -> str:
    c = Cluster(2, 1, "--lease", "2s")
    put(c, "site-1", rows("MRN-patient", [1, 2]) + rows("MRN-other", [1, 2], hr=90))
    c.settle()
    c.kill(*c.sites)
    backup = back_up(c, "site-1")
    c.signal(signal.SIGSTOP, "hub-1")

    copy = shutil.copytree(c.dir / "hub-1", c.dir / "hub-copy") / "hub.toml"
    settings = {file: file.read_text() for file in c.dir.glob("site-*/site.toml")}
    ports = re.findall(r'(?m)^\w*listen = ".*(:\d+")', copy.read_text())
    for port, number in zip(ports, free_ports(len(ports)), strict=True):
        for file in [copy, *settings]:
            file.write_text(file.read_text().replace(port, f':{number}"'))
    c.start("hub-copy", *c.sites)
    need(erase(c, "site-2", "MRN-patient")[0]["state"] == "complete", "set-up: not complete")
    c.kill("hub-copy", *c.sites)
    time.sleep(2)

    for file, text in settings.items():
        file.write_text(text)
    restore(c, "site-1", backup)
    reboot(c, "site-1")
    c.signal(signal.SIGCONT, "hub-1")
    if "control" not in sys.argv:
        c.kill("hub-1")
        c.start("hub-1")
    c.start("site-1")
    has_served = within(120, lambda: c.call("site-1", "/v1/predict", STAY).status == 200)
    records = c.ask("site-1", "/v1/status")["records"]
    need(not has_served or records == 2, "BUG: site-1 serves, and has the erased patient")
    return "ok"


run(check)

"""A site removes its standby, since one of the standby's patients is erased. Its machine then boots from an earlier snapshot where it reaches no hub, and that standby answers.

It breaks promise 16.
The cause is that the site cannot tell this from a reboot in an outage, in which promise 80 has it answer.
It would be right to refuse.

With `control`, the machine only reboots."""

import csv
import sys

from common import cli, erase, put, reboot, rows
from harness import Cluster, need, run, scratch
from lost_ledger_steps import roll_back_in_place, snapshot, within
from standbys import predicts


def check() -> str:
    c, public = Cluster(2, 1, "--lease", "2s", "--ids", "shared"), scratch() / "public"
    site, standby = c.dir / "site-1", c.dir / "site-1/standby.json"
    cli("synth", public, "--sites", 1, "--records", 20_000, "--format", "csv")
    (records,) = public.glob("site-1.*")
    code, said = cli("standby", "install", site, records)
    need(code == 0, f"set-up: {said}")
    c.until("the folder is stamped", (site / "data/stamp").exists)
    c.kill("site-1")
    taken, model = snapshot(c, "site-1"), standby.read_bytes()
    c.start("site-1")

    patient = next(csv.DictReader(records.read_text().splitlines()))["patient_id"]
    put(c, "site-2", rows(patient, [1, 2]))
    erase(c, "site-2", patient)
    c.until("the standby is removed", lambda: not standby.exists())
    c.kill("site-1", "hub-1")
    if "control" not in sys.argv:
        roll_back_in_place(c, "site-1", taken)
        standby.write_bytes(model)
    reboot(c, "site-1")
    c.start("site-1")
    need(not within(30, lambda: predicts(c, "site-1")), "BUG: a standby that saw an erased patient answers again")
    return "ok"


run(check)

"""Site-1 takes a request for a patient whom only site-2 holds, and every node is then restored. Site-1's
mirror keeps its trail, which shows the request, but has lost its copy of the recovery log. Nothing halts,
and the patient is in the model again (promise 226). With `damaged`, that log is overwritten with zeros.

Likely cause: the check skips each request that was written beside a log, although the log in `data/` ends
before it. Right: the federation halts until an officer confirms the line. The control keeps the mirror's log.
"""

import shutil
import sys
import time

from common import cli, erase, put, reboot, rows
from harness import Cluster, need, run, scratch
from lost_ledger_steps import restore
from whole_restores import back_up_all


def check() -> str:
    c = Cluster(2, 1, "--lease", "2s")
    mirror, settings = scratch() / "mirror", c.dir / "site-1/site.toml"
    c.kill("site-1")
    settings.write_text(f'mirror = "{mirror}"\n' + settings.read_text())
    c.start("site-1")
    put(c, "site-1", rows("kept", [1]))
    put(c, "site-2", rows("anna", [1]) + rows("other", [1]))
    taken = back_up_all(c)
    erase(c, "site-1", "anna")
    time.sleep(2)
    c.kill(*c.nodes)
    for node, backup in taken.items():
        restore(c, node, backup)
    if "damaged" in sys.argv:
        for file in (mirror / "office/recovery-log").rglob("*"):
            if file.is_file():
                file.write_bytes(bytes(file.stat().st_size))
    elif "control" not in sys.argv:
        shutil.rmtree(mirror / "office/recovery-log", ignore_errors=True)
    reboot(c, *c.nodes)
    c.start(*c.nodes)
    time.sleep(6)
    code, said = cli("recover", c.dir)
    time.sleep(4)
    placed = c.call("site-2", "/v1/placements", {"patient_ids": ["anna"]})
    is_back = placed.status == 200 and placed.json()["placements"][0]
    need(not is_back, f"BUG: an erased patient is in the model again, and `tamsin recover` exits with {code}: {said.strip()}")
    return f"ok: {placed.status}; {said.strip()[-200:]}"


run(check)

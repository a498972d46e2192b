"""Site-1 takes a request for a patient whom only site-2 holds, and every node is then restored. Site-1's
mirror keeps its trail, which shows the request, but has lost its copy of the recovery log. The federation
must halt until an officer confirms the line, and the patient is then erased again (promise 226).

That log is overwritten with zeros. With `missing` it is deleted, and the control keeps it.
"""

import shutil
import sys
import time

from common import cli, erase, put, reboot, rows
from harness import Cluster, need, run, scratch
from lost_ledger_steps import restore
from whole_restores import back_up_all


def check() -> str:
    def asks_for_recovery() -> bool:
        trouble = c.ask("site-1", "/v1/status")["trouble"] or ""
        return "tamsin recover" in trouble and "wait to hear" not in trouble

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
    if "missing" in sys.argv:
        shutil.rmtree(mirror / "office/recovery-log")
    elif "control" not in sys.argv:
        for file in (mirror / "office/recovery-log").rglob("*"):
            if file.is_file():
                file.write_bytes(bytes(file.stat().st_size))
    reboot(c, *c.nodes)
    c.start(*c.nodes)
    if "control" not in sys.argv:
        c.until("site-1 asks for a recovery", asks_for_recovery)
        code, said = cli("recover", c.dir)
        need(code == 3, f"BUG: `tamsin recover` lists no line, and exits with {code}: {said.strip()}")
        (line,) = c.ask("site-1", "/v1/recovery/lost")["lost"]
        code, said = cli("recover", c.dir, "--confirm", line["id"])
    else:
        code, said = cli("recover", c.dir)
    need(code == 0, f"BUG: the recovery does not end: {said.strip()}")
    c.settle()
    need(not c.placements("site-2", ["anna"])["anna"], "BUG: an erased patient is in the model again")
    return "ok"


run(check)

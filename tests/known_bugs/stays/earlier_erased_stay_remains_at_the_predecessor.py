"""Under release d5d8d780, a successor has erased a stay that its old site has too. After the upgrade that erasure names the old site as unsure, but that site keeps the stay until somebody asks for it again.

It breaks promise 83 with 9.
The cause is that the two sites hash the encounter's id with different secrets, and neither has kept the id (crates/unlearn/src/aliases.rs).
It would be right for the old site to drop the stay.

With `control`, this release erases the stay."""

import shutil
import subprocess

from earlier import send, upgraded
from federation import TAMSIN, Federation, eventually, tamsin
from harness import need, run, scratch
from lost_ledger_steps import within

ROWS = "anna,V-7781,1,80,0\nanna,V-7782,1,70,0\n"


def write_past(net: Federation) -> None:
    send(net, "site-1", ROWS)
    other, invitation, home, table = net.folder / "site-2", scratch() / "invitation.json", scratch() / "new", scratch() / "table.csv"
    tamsin("remove", other, "site-1", "--yes")
    tamsin("invite", other, "--output", invitation, "--succeeds", "site-1")
    tamsin("join", home, "--invitation", invitation, "--port", int(net.url("site-2").rpartition(":")[2]) + 8)
    new = shutil.move(home / "site-3", net.folder / "site-3")
    (new / "former-secrets").mkdir()
    shutil.copy(net.folder / "site-1/secret.key", new / "former-secrets")
    net.launch("site-3")
    table.write_text("patient_id,encounter_id,hour,HR,SepsisLabel\n" + ROWS)
    eventually(lambda: subprocess.run([TAMSIN, "load", new, table], capture_output=True, check=False).returncode == 0)
    tamsin("erase", new, "anna", "--stay", "V-7781", "--yes")
    # A removed site never settles.
    net.kill("site-1")


def check() -> str:
    net = upgraded("d5d8d780-successor-erased-stay", 2, write_past)
    net.start().launch("site-3")
    net.settle("site-2")

    def held() -> int:
        return net.persist("site-1", "/v1/status")["records"]

    need(held() in (1, 2), "set-up: the old site has no records")
    need(within(5, lambda: held() == 1), "BUG: the old site still has the erased stay")
    return "ok"


run(check)

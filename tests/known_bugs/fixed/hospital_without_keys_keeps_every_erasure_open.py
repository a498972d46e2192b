"""A hospital whose roster is unknown loses its folder with its keys, and is removed. Erasures must complete, and name it as unsure.

One such hospital is a founder that has never started. The other was left out of a recovery, and an operator writes it off."""

import shutil

from common import cli, erase, put, rows
from federation import Federation, eventually, tamsin
from harness import Cluster, cleanup, need, run, scratch
from lost_ledger_steps import halted, recover, status


def never_started() -> None:
    net = Federation(scratch() / "net", 3, "--lease", "2s", "--approvals", 1)
    cleanup.callback(net.close)
    net.start("hub-1", "site-1", "site-2").load("site-1", ["anna", "bob"])
    tamsin("remove", net.folder / "site-1", "site-3", "--yes")
    shutil.rmtree(net.folder / "site-3")
    (erasure,) = net.erase("site-1", ["anna"], "fenced")
    path = f"/v1/erasures/{erasure}"
    eventually(lambda: net.persist("site-1", path)["state"] == "complete")
    need(net.persist("site-1", path)["unsure_sites"] == ["site-3"], "the founder is not named")


def left_out() -> None:
    c = Cluster(3, 1, "--lease", "1s", "--approvals", 1)
    put(c, "site-1", rows("anna", [1, 2]) + rows("bob", [1, 2], hr=90))
    c.settle()
    c.kill("hub-1", "site-3")
    shutil.rmtree(c.dir / "hub-1/data")
    shutil.rmtree(c.dir / "site-3/data")
    c.start("hub-1")
    halted(c, "site-1")
    recover(c, "--without", "site-3")
    erasure = erase(c, "site-1", "anna", wait="fenced")[0]["id"]

    write_off = ("recover", c.dir / "site-1", "--write-off", "site-3")
    code, said = cli(*write_off)
    need(code != 0 and "no removed hospital" in said, f"a member was written off: {said}")
    need(cli("remove", c.dir / "site-1", "site-3", "--yes")[0] == 0, "set-up: not removed")
    need(status(c, "site-1", erasure)["state"] == "fenced", "the removal alone has ended the wait")
    code, said = cli(*write_off)
    need(code == 0, f"the write-off was refused: {said}")
    c.until("the erasure is complete", lambda: status(c, "site-1", erasure)["state"] == "complete")

    path, file = f"/v1/erasures/{erasure}/certificate", scratch() / "certificate.json"
    file.write_bytes(c.until("its certificate", lambda: (got := c.call("site-1", path)).status == 200 and got.body))
    code, said = cli("verify", file, "--trust", c.dir / "trust.json")
    need(code == 4 and "site-3" in said and "without saying whom it held" in " ".join(said.split()), f"{code}: {said}")


def check() -> str:
    never_started()
    left_out()
    return "ok"


run(check)

"""Steps that the reproductions about lost and rolled-back disks share."""

import json
import os
import shutil
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import harness
from common import STAY, cli, reboot
from harness import binary, need, now


def token(c, site, name, role):
    made = subprocess.run(
        [binary(), "token", "create", c.dir / site, name, "--role", role],
        capture_output=True,
        text=True,
        check=False,
    )
    need(made.returncode == 0, f"set-up: no token for {name}: {made.stderr}")
    return {"Authorization": "Bearer " + made.stdout.strip()}


def demand_second_person(c, site, above):
    c.kill(site)
    with open(c.dir / site / "site.toml", "a") as settings:
        settings.write(f'\n[approval]\nabove = {above}\nwithin = "24h"\n')
    c.start(site)


def declare(c, system):
    code, said = cli("systems", "declare", c.dir / "site-1", system)
    need(code == 0, f"set-up: {said}")


def back_up(c, node):
    """An ordinary copy of a stopped node's data."""
    return shutil.copytree(c.dir / node / "data", harness.scratch() / "backup")


def restore(c, node, backup=None):
    """Puts such a copy back, or with none empties the folder."""
    shutil.rmtree(c.dir / node / "data")
    if backup:
        shutil.copytree(backup, c.dir / node / "data")


def restore_by_the_runbook(c: harness.Cluster, node: str, backup: Path) -> None:
    """Keeps the node's audit trail, and puts the backup's beside it."""
    data = c.dir / node / "data"
    for path in data.iterdir():
        if path.is_file():
            path.unlink()
        elif path.name not in ("office", "audits"):
            shutil.rmtree(path)
    shutil.copytree(backup, data, dirs_exist_ok=True, ignore=shutil.ignore_patterns("office"))
    if (backup / "office").exists():
        shutil.copytree(backup / "office", data / "office/restored-1")


@contextmanager
def undone_at_every_node(c: harness.Cluster) -> Iterator[None]:
    """Backs every node up. Afterwards it reboots them all, and restores them by the runbook."""
    c.settle()
    c.kill(*c.nodes)
    backups = {node: back_up(c, node) for node in c.nodes}
    c.start(*c.nodes)
    c.settle()
    yield
    c.kill(*c.nodes)
    reboot(c, *c.nodes)
    for node, backup in backups.items():
        restore_by_the_runbook(c, node, backup)
    c.start(*c.nodes)
    recover(c)
    c.settle()


def remove_the_last(c: harness.Cluster) -> None:
    site = c.sites.pop()
    need(cli("remove", c.dir / "site-1", site, "--yes")[0] == 0, "set-up: not removed")
    c.until("it has heard", lambda: "was removed" in (c.ask(site, "/v1/status")["trouble"] or ""))
    c.settle()


def snapshot(c, node):
    """As a file system's snapshot of a stopped node: a second link keeps each file's inode, beside its bytes."""
    keep, files = harness.scratch(), [path for path in (c.dir / node / "data").rglob("*") if path.is_file()]
    for number, path in enumerate(files):
        os.link(path, keep / str(number))
    return [(path, keep / str(number), path.read_bytes()) for number, path in enumerate(files)]


def roll_back_in_place(c, node, taken):
    for path in [path for path in (c.dir / node / "data").rglob("*") if path.is_file()]:
        path.unlink()
    for path, link, content in taken:
        link.write_bytes(content)
        link.rename(path)


def recover(c, *flags, at="."):
    code, said = cli("recover", c.dir / at, *flags)
    need(code == 0, f"set-up: `tamsin recover` exited {code}: {said}")


def halted(c, site):
    c.until(f"{site} asks for a recovery", lambda: b"tamsin recover" in c.call(site, "/v1/status").body, 30)


def status(c, site, erasure):
    return c.ask(site, f"/v1/erasures/{erasure}")


def holds(c, site, patient):
    return bool(c.placements(site, [patient])[patient])


def within(seconds, probe):
    """What the probe finds within that time, or None."""
    deadline = now() + seconds
    while not (found := probe()) and now() < deadline:
        time.sleep(0.1)
    return found or None


def accepted(c, site, patient, seconds=15):
    """The id of this erasure, or None if the site keeps refusing it."""
    reply = within(
        seconds, lambda: (r := c.call(site, "/v1/erasures", {"patient_ids": [patient]})).status == 202 and r
    )
    return reply and reply.json()["erasures"][0]["id"]


def reaches(c, site, erasure, *states, seconds=15):
    """The erasure's status once it is in one of these states, or None."""

    def probe():
        reply = c.call(site, f"/v1/erasures/{erasure}")
        return reply.status == 200 and reply.json()["state"] in states and reply.json()

    return within(seconds, probe)


def served_contribution(c, site, of):
    """The contribution of the hospital `of` in a prediction that `site` makes now, or None."""
    reply = c.call(site, "/v1/predict", STAY)
    if reply.status == 200:
        parts = c.ask(site, f"/v1/versions/{reply.json()['model_version']}")["sites"]
        return next((part["contribution"] for part in parts if part["site"] == of), None)


def trail(c, site):
    code, said = cli("trail", c.dir / site)
    need(code == 0, f"set-up: `tamsin trail` exited {code}: {said}")
    return [json.loads(line) for line in said.splitlines() if line.startswith("{")]


def require_draft(c: harness.Cluster, site: str, receipt: dict, chart: str) -> None:
    """Demands that an erasure waits for a draft of `chart`, whose records are set aside, and that approving it erases them."""
    (other,) = c.ask(site, "/v1/erasures/preview", {"patient_ids": [chart]})["patients"]
    reaches(c, site, receipt["id"], "complete", seconds=2)
    erasure = status(c, site, receipt["id"])
    drafts = [c.ask(site, f"/v1/drafts/{draft}") for draft in erasure.get("drafts", [])]
    own = [draft for draft in drafts if other["id"] in draft["erasures"]]
    need(
        erasure["state"] == "fenced" and own,
        f"BUG: the erasure is {erasure['state']}, and {len(own)} drafts have the other chart",
    )
    need(
        holds(c, site, chart) and c.ask(site, "/v1/status")["patients_set_aside"],
        "BUG: the other chart is not set aside",
    )
    c.ask(site, f"/v1/drafts/{own[0]['id']}/approve?wait=fenced&review={own[0]['review']}", b"", expect=202)
    need(
        within(10, lambda: not holds(c, site, chart)),
        "BUG: approving the draft has not erased the other chart",
    )

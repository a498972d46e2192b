"""Steps that the reproductions about a removed hospital's successor share."""

import json
import shutil

from common import cli
from harness import Cluster, free_ports, need, scratch


def succeed(c: Cluster, old: str, new: str) -> None:
    """Removes the `old` site, and lays out its successor, which has no former secret yet."""
    invitation, home = scratch() / "invitation.json", scratch() / "new"
    for words in (
        ("remove", c.dir / "site-2", old, "--yes"),
        ("invite", c.dir / "site-2", "--output", invitation, "--succeeds", old),
        ("join", home, "--invitation", invitation, "--port", free_ports(4)[0]),
    ):
        code, said = cli(*words)
        need(code == 0, f"set-up: {said}")
    shutil.move(home / new, c.dir)
    (c.dir / new / "former-secrets").mkdir()
    layout = json.loads((home / "cluster.json").read_text())
    c.nodes[new] = node = next(node for node in layout["nodes"] if node["name"] == new)
    c.auth[new] = {"Authorization": "Bearer " + (c.dir / node["token_file"]).read_text().strip()}
    c.tls.load_verify_locations(home / layout["ca"])
    c.sites = [*(site for site in c.sites if site != old), new]

"""A job names the full export of one unit's Group, and an increment of another unit's without that unit's full export.
Bob's stay began before that increment. The load exits with 0, and stores the stay without its first hour.

It breaks promise 125 (an export that its manifests show to be partial is refused).
The cause is that a new Group may continue any export, since some servers give a Group a new id each night.
It would be right to refuse a stay that began before the first export that has it.
Release d5d8d780 has it too. With `control`, the increment is the earlier of the two, and the load is refused."""

import json
import sys
from urllib.parse import quote

from common import cli, say
from fhir_stay import SERVER, at, reading, stay, written
from harness import Cluster, need, run


def check() -> str:
    c = Cluster(1, 1)
    medical, _ = written(c, "anna", stay("anna"))
    later = [*stay("bob")[:2], reading("bob", 1.5, "8867-4", 90, "/min")]
    surgical, (verb, site, _, *flags) = written(c, "bob", later)
    for folder, hour, request in [
        (medical, 2.1 if "control" in sys.argv else 1.9, "medical/$export"),
        (surgical, 2, f"surgical/$export?_since={quote(at(1))}"),
    ]:
        manifest = {"transactionTime": at(hour), "request": f"{SERVER}/Group/{request}", "output": []}
        (folder / "manifest.json").write_text(json.dumps(manifest))
    say(cli(verb, site, medical, surgical, *flags))
    need(c.total("records") == 0, "BUG: a Group's increment is stored as a whole stay without its full export")
    return "ok"


run(check)

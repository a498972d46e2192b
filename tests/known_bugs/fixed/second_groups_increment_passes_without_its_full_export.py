"""The increment of one unit's Group must not pass after the full export of another's (promise 125).

Bob's stay began before that increment. With `control`, the increment is the earlier of the two."""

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
        files = [{"type": file.stem, "url": file.name} for file in folder.glob("*.ndjson")]
        manifest = {"transactionTime": at(hour), "request": f"{SERVER}/Group/{request}", "output": files}
        (folder / "manifest.json").write_text(json.dumps(manifest))
    say(cli(verb, site, medical, surgical, *flags))
    need(
        c.total("records") == 0, "BUG: a Group's increment is stored as a whole stay without its full export"
    )
    return "ok"


run(check)

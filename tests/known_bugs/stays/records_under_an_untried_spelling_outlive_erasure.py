"""Release 9c4fe45 has stored one patient's records under an id between a tab and a space, and another's under `412345.0`. After the upgrade the first is
erased by the bare id, and the second by a national number that is linked to `412345`. Both erasures complete, and name the hospital as unsure.
It keeps the first patient's records, and trains on them.

It breaks promises 8 and 9.
The cause is that a site keeps only hashes, and tries a fixed list of spellings of each id that a request names (crates/site/src/padding.rs).
It would be right to leave out of the model each stored patient whom no id of the hospital explains.

With `control`, this release stores the records under the right ids."""

import sys

from earlier import send, upgraded
from federation import Federation
from harness import need, run


def write_past(net: Federation) -> None:
    ids = ["MRN-1", "412345"] if "control" in sys.argv else ["\tMRN-1 ", "412345.0"]
    send(net, "site-1", "".join(f"{patient},1,1,80,0\n" for patient in [*ids, "MRN-2"]))


def check() -> str:
    net = upgraded("9c4fe45-untried-spellings", 1, write_past)
    net.start().settle()
    need(net.persist("site-1", "/v1/status")["records"] == 3, "set-up: the records are not stored")
    net.persist("site-1", "/v1/links", json={"links": [["412345", "900001"]]})
    net.erase("site-1", ["MRN-1", "900001"], "complete")
    net.settle()
    kept = net.persist("site-1", "/v1/status")["records"] - 1
    need(not kept, f"BUG: both erasures are complete, and the records of {kept} of the patients remain")
    return "ok"


run(check)

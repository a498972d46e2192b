"""Release d5d8d780 has erased the stay `InpatientStay-7781`. After the upgrade, an export that writes all ids in capitals stores it again.

It breaks promise 83 with 11.
The cause is that this release kept only a hash of the very spelling, and a load tries both cases of only the first eight letters (crates/records/src/encounter.rs).
It would be right to keep the stay out.

With `control`, this release erases the stay."""

from earlier import send, upgraded
from federation import Federation, tamsin
from harness import need, run


def write_past(net: Federation) -> None:
    send(net, "site-1", "anna,InpatientStay-7781,1,80,0\nanna,V-1,1,70,0\n")
    tamsin("erase", net.folder / "site-1", "anna", "--stay", "InpatientStay-7781", "--yes")


def check() -> str:
    net = upgraded("d5d8d780-erased-odd-capitals", 1, write_past)
    net.start().settle()
    need(send(net, "site-1", "anna,InpatientStay-7781,1,80,0\n")["suppressed"] == 1, "set-up: the stay is not erased")
    need(send(net, "site-1", "anna,INPATIENTSTAY-7781,1,80,0\n")["stored"] == 0, "BUG: the erased stay is stored again")
    return "ok"


run(check)

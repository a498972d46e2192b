"""Release d5d8d780 has erased a stay whose id is a jumble of capitals and small letters, and nobody has asked for it again since the upgrade. An export that writes all ids
in capitals stores it again.

It breaks promise 83 with 11.
The cause is that this release kept only a hash of the very spelling, and each letter doubles the spellings that a load would have to try (crates/records/src/encounter.rs).
It would be right to keep the stay out.

With `control`, this release erases the stay."""

from earlier import send, upgraded
from harness import need, run
from test_earlier_records import ODD_CAPITALS, erased_odd_capitals


def check() -> str:
    net, stay = upgraded("d5d8d780-erased-odd-capitals", 1, erased_odd_capitals), ODD_CAPITALS[-1]
    net.start().settle()
    need(send(net, "site-1", f"anna,{stay},1,80,0\n")["suppressed"] == 1, "set-up: the stay is not erased")
    need(send(net, "site-1", f"anna,{stay.upper()},1,80,0\n")["stored"] == 0, "BUG: the erased stay is stored again")
    return "ok"


run(check)

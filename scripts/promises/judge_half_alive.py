"""The judges of handovers, of sites that do not keep up and of slow leaders, each with its lie for the self-test."""
from collections.abc import Iterator

from judge import History, promise
from judge_serving import fence_holds, serves_past_fence, sure_end
from plants import PLANTS, last


@promise(229)
def handover_ends(h: History) -> Iterator:
    """Promises 16 to 18 judge the answers of these scenes. A fence's own messages take their time on top of a handover, and get the usual grace."""
    for e in h.by_op["handover"]:
        waited = h.fenced[e["patient"]] - h.must[e["patient"]]
        yield h.fenced[e["patient"]] < e["t1"], e, f"{e['patient']} was not fenced in {e['t1'] - e['t0']:.0f} s after {e['what']}"
        if e["what"] in ("nothing", "its workers were frozen"):
            yield waited < min(3 * h.terms["lease"] + 1, h.terms["lease"] + 11, 38) + h.grace + h.terms["approved_seconds"], e, f"a fence took {waited:.1f} s after {e['what']}"


@promise(230)
def laggard_holds_nobody(h: History) -> Iterator:
    for e in h.by_op["stuttered"]:
        yield e["was_lagging"], e, "after 30 s in which it was mostly frozen, the network did not call it lagging"
        yield h.fenced[e["patient"]] < sure_end(e), e, f"a fence waited {h.fenced[e['patient']] - e['t0']:.1f} s for it, of a lease of {e['lease']} s"
    yield from fence_holds(h, h.by_op["stuttered"])


@promise(231)
def slow_leader_yields(h: History) -> Iterator:
    return ((bool(e["successor"]), e, "it still led after 30 s with a slow disk") for e in h.by_op["slow-leader"] if e["is_slow"])


PLANTS[229] = lambda h: (e := last(h, "handover")) | {"t1": h.fenced[e["patient"]] - 1e-3}
PLANTS[230] = lambda h: (e := last(h, "stuttered")) | {"t0": h.fenced[e["patient"]] - e["lease"]}
PLANTS[230, "an answer past the fence"] = lambda h: serves_past_fence(h, "stuttered")
PLANTS[231] = lambda h: last(h, "slow-leader") | {"successor": None}

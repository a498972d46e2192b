"""The judge of a list that is followed as one object, with its lies for the self-test."""
from collections import defaultdict
from collections.abc import Iterator

from judge import RANK, History, promise
from plants import PLANTS, altered, last


def statements(h: History) -> list[tuple[dict, dict]]:
    """Each reply that gave a list's counts, with those."""
    return [(e, e["got"]["list"]) for e in h.ok("erase", "list") if "list" in e["got"]]


@promise(227)
def list_is_its_erasures(h: History) -> Iterator:
    said, ids = defaultdict(list), {}
    for e, p, r in h.said:
        said[p].append((e, r))
    for e, told in statements(h):
        rows, counts = e["patient_ids"], told["states"]
        known = ids.setdefault((e["site"], e["who"] if e["op"] == "erase" else e["sender"], e["reference"], *rows), told["id"])
        yield told["id"] == known, e, f"the same list was {known} before"
        yield told["total"] == len(rows) == sum(counts.values()) + told["not_requested"], e, f"it has {len(rows)} rows, and counts {told}"
        yield told["erased"] + told["not_found"] == counts["complete"], e, f"its outcomes are not those of its complete erasures: {told}"
        yield told["not_requested"] == 0, e, "it was acknowledged, and now has erasures that are not requested"
        for state in ("fenced", "complete"):
            claimed = sum(count for each, count in counts.items() if RANK[each] >= RANK[state])
            yield (RANK.get(told["state"], 0) >= RANK[state]) == (claimed == len(rows)), e, f"it is {told['state']}, and counts {counts}"
            # A lost ledger may take a fence again, but never a completion.
            near = [[(other, RANK[r["state"]] if r else 0) for other, r in said[p] if state == "complete" or not any(
                min(e["t0"], other["t0"]) < loss < max(e["t1"], other["t1"]) for loss in h.losses)] for p in rows]
            ahead = sum(any(other["t1"] < e["t0"] and rank >= RANK[state] for other, rank in seen) for seen in near)
            behind = sum(any(e["t1"] < other["t0"] and rank < RANK[state] for other, rank in seen) for seen in near)
            yield ahead <= claimed <= len(rows) - behind, e, f"it counts {claimed} as {state}, though {ahead} were before, and {behind} were not afterwards"
        if told["state"] == "complete" and all(h.final.get(p) for p in rows):
            erased = sum(h.final[p]["outcome"] == "erased" for p in rows)
            yield told["erased"] == erased, e, f"it counts {told['erased']} as erased, and {erased} of its erasures say so"
    for e in h.by_op["list"]:
        if e["status"] == 404:
            trails = [trail for trail in h.ok("trail") if trail["site"] == e["site"] and trail["t0"] > e["sent"]["t1"]]
            is_admitted = not trails or any(h.gap_covers(trail, e["sent"]) for trail in trails)
            yield h.lost_disk(e["site"], e["sent"]["t0"], e["t1"]) and is_admitted, e, "the site that acknowledged the list does not know it"


def complete_too_soon(h: History) -> dict:
    """A list says that it is complete, and one of its erasures is then seen open."""
    e, told = next((e, told) for e, told in statements(h) if any(
        p in e["patient_ids"] and e["t1"] < other["t0"] and r and r["state"] != "complete" for other, p, r in h.said))
    erased = sum((h.final[p] or {}).get("outcome") == "erased" for p in e["patient_ids"])
    return altered(e, list=told | {"state": "complete", "states": {"accepted": 0, "fenced": 0, "complete": told["total"]},
                                   "erased": erased, "not_found": told["total"] - erased})


def retold(h: History, change) -> dict:
    e = last(h, "list", lambda e: e["got"]["list"]["state"] == "complete")
    return altered(e, list=e["got"]["list"] | change(e["got"]["list"]))


PLANTS[227] = complete_too_soon
PLANTS[227, "a list with another id"] = lambda h: retold(h, lambda told: {"id": "another"})
PLANTS[227, "a list's wrong outcomes"] = lambda h: retold(h, lambda told: {"erased": told["erased"] + 1, "not_found": told["not_found"] - 1})
PLANTS[227, "a list that is forgotten"] = lambda h: last(h, "list", lambda e: not h.lost_disk(e["site"], e["sent"]["t0"], e["t1"])) | {"status": 404}

"""The judge of letters to patients, with its lies for the self-test."""
from collections import defaultdict
from collections.abc import Iterator

from judge import RANK, History, promise
from plants import NOT_FOUND, PLANTS, altered, erased, last, moved


def last_seen_without(h: History, key: str) -> dict:
    """For each patient and epoch, the last moment at which their erasure surely lacked this time."""
    times = defaultdict(float)
    for e, p, r in h.said:
        if e["op"] == "lookup" and not (r and r.get(key)):
            times[p, h.epoch(e)] = max(times[p, h.epoch(e)], e["t0"])
    return times


@promise(228)
def letter_is_true(h: History) -> Iterator:
    open_until, unfenced_until, unpurged_until = (last_seen_without(h, key) for key in ("completed_at", "fenced_at", "purged_at"))
    outcomes = {p: r["outcome"] for _, p, r in h.said if r and r.get("outcome")}
    reserved = {p for _, p, r in h.said if r and any(r.get(key) for key in ("addenda", "drafts", "unfinished", "identifiers_remain"))}
    for e in h.by_op["letter"]:
        p, got, epoch = e["patient"], e["got"], h.epoch(e)
        if e["status"] == 404:
            yield e["t0"] < h.must[p], e, f"{p} was requested, and has no letter"
        if e["status"] != 200:
            continue
        yield h.may[p] < e["t1"] and not got["has_id"], e, f"the letter of {p} quotes an id, or nobody asked for that erasure"
        for claim, until in (("is_finished", open_until), ("is_out_of_use", unfenced_until), ("is_purged", unpurged_until)):
            if got[claim]:
                yield until[p, epoch] < e["t1"], e, f"the letter of {p} says {claim}, and a later lookup does not"
        if not got["is_finished"]:
            yield e["t0"] < h.reached[p, epoch, RANK["complete"]] or p in reserved, e, f"{p} is complete, and the letter says that it is not"
            continue
        if p in outcomes:
            yield got["found_nothing"] == (outcomes[p] == "not_found" and not got["late_hospitals"]), e, f"{p} ended as {outcomes[p]}, and the letter says {got}"
        least = set() if got["has_lost_notes"] else {site for q in h.person[p] for site in h.held(q, e["t1"])}
        most = {site for q in h.kin[p] for site, time in h.sent_to[q].items() if time < h.must[q]}
        yield least <= set(got["hospitals"]) and {*got["hospitals"], *got["late_hospitals"]} <= most, e, f"the letter of {p} says {got}, and the holders are at least {sorted(least)}, at most {sorted(most)}"


def finished(h: History) -> dict:
    return last(h, "letter", lambda e: e["got"]["is_finished"] and e["got"]["hospitals"])


def finished_too_early(h: History) -> dict:
    e, p = next((e, p) for e, p, r in h.said if e["op"] == "lookup" and r and r["state"] == "accepted" and h.may[p] < e["t0"] - 0.01)
    return altered(moved(finished(h), e["t0"] - 1e-3, patient=p), hospitals=sorted(h.holders[p]), has_lost_notes=True, found_nothing=not h.holders[p])


PLANTS[228] = finished_too_early
PLANTS[228, "a hospital that never held them"] = lambda h: altered(e := finished(h), hospitals=[*e["got"]["hospitals"], "site-99"])
PLANTS[228, "nothing found, though there was"] = lambda h: altered(finished(h), found_nothing=True)
PLANTS[228, "no letter"] = lambda h: moved(finished(h), h.end, patient=erased(h)) | NOT_FOUND

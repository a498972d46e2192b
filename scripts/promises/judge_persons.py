"""The judges of whom an erasure reaches, each with its lie for the self-test."""
from collections import defaultdict
from collections.abc import Iterator
from itertools import permutations

from judge import NEVER, UNSURE, History, promise
from plants import PLANTS, altered, last, moved, told


def waits(h: History) -> dict[str, tuple[float, float]]:
    """For each chart that surely waited in a draft, from when and until when no prediction may use it.
    A link that follows the fence has no fence of its own, so it gets the time that promise 18 allows."""
    spans = {}
    for e in h.by_op["left-in-draft"]:
        spans[e["chart"]] = (h.fenced[e["patient"]], min(h.cancelling[draft] for draft in e["drafts"]))
    for e in h.ok("link"):
        for patient, chart in permutations(e["links"][0]) if e["got"].get("drafts") else []:
            if h.may[patient] < e["t1"] < h.may[chart] and h.withdrawing[patient, chart] == NEVER:
                spans[chart] = (max(h.fenced[patient], h.after_grace(e["t1"])), min(h.cancelling[draft] for draft in e["got"]["drafts"]))
    return spans


def charts_in_versions(h: History, charts: set[str]) -> dict[str, set[str]]:
    saw, used = {key: seen & charts for key, seen in h.saw.items()}, defaultdict(set)
    for version, slots in h.slots.items():
        for site, contribution in slots.items():
            checkpoints = [shard["checkpoint"] for part in h.parts.get(contribution, {}).values() for shard in part or []]
            used[version].update(*(saw.get((site, name), ()) for name in [contribution, *checkpoints]))
    return used


@promise(66)
def draft_adds_nothing(h: History) -> Iterator:
    """The twin of promise 26 is not given the charts that still wait at the end, so none may wait without a reason."""
    spans = waits(h)
    used = charts_in_versions(h, set(spans))
    start = min([since for since, _ in spans.values()] + [NEVER])
    for e in h.ok("predict"):
        if e["t0"] > start and e["got"].get("model_version") in used:
            waiting = [chart for chart in used[e["got"]["model_version"]] if spans[chart][0] < e["t0"] and e["t1"] < spans[chart][1]]
            yield not waiting, e, f"the version saw {waiting[:3]}, whose draft was waiting"
    cancelled = {e["chart"] for e in h.by_op["left-in-draft"] if set(e["drafts"]) <= h.cancelled}
    for e in h.by_op["waiting"]:
        for chart in e["charts"]:
            yield h.doubted[chart] < NEVER and chart not in cancelled, e, f"{chart} waits in a draft for no reason"
        for chart, (since, until) in spans.items():
            if since < until == NEVER and not h.final.get(chart):
                yield chart in e["charts"], e, f"nobody decided the draft of {chart}, and it no longer waits"


@promise(67)
def shared_number(h: History) -> Iterator:
    for e in h.by_op["carriers"]:
        for chart, fate in e["fates"].items():
            met = "erase" if chart in e["erased"] else "draft" if chart in e["drafted"] else "overlook"
            yield met in fate.split(" or "), e, f"{chart} has the number of {e['patient']}, whose erasure should {fate} it, and did {met} it"


@promise(68)
def own_hospital_only(h: History) -> Iterator:
    """The history ignores what this token sent, so it says what must become of the link's other end."""
    meddled = {e["links"][0][1]: e for e in h.by_op["meddle"]}
    for e in h.by_op["meddle"]:
        if e["is_foreign"] and e["status"] not in UNSURE:
            yield e["status"] == 403, e, f"a load token tried to {e['attempt']} another hospital's id, and got {e['status']}"
    for e, p, r in h.said:
        if p in meddled and (e["t1"] < h.may[p] or h.must[p] < e["t0"]):
            yield (r is None) == (e["t1"] < h.may[p]), e, f"a load token could {meddled[p]['attempt']} {p}"


def waiting_chart_serves(h: History) -> dict:
    spans = waits(h)
    version, chart = next((version, chart) for version, charts in charts_in_versions(h, set(spans)).items()
                          for chart in charts if spans[chart][0] + 1 < spans[chart][1])
    return moved(altered(last(h, "predict"), model_version=version), spans[chart][0] + 1e-6)


def linked_number_is(h: History, state: str, is_early: bool) -> dict:
    """A lookup of the number to which an index has linked a stranger's chart, just before anybody asks for that chart or after the end."""
    chart, number = next(pair for e in h.ok("chart") for pair in e.get("links", []) if h.person[pair[0]] == set(pair))
    return told(h, chart, h.may[chart] - 1e-3 if is_early else None, state=state) | {"ids": [h.id[number]]}


PLANTS[37, "a linked number that is left"] = lambda h: linked_number_is(h, "accepted", is_early=False)
PLANTS[38, "a stranger's number"] = lambda h: linked_number_is(h, "complete", is_early=True)
PLANTS[66] = waiting_chart_serves
PLANTS[67] = lambda h: last(h, "carriers", lambda e: any("overlook" not in e["fates"][chart] for chart in e["drafted"])) | {"drafted": []}
PLANTS[68] = lambda h: next(e for e in h.by_op["meddle"] if e["is_foreign"]) | {"status": 200}

"""The judges of what must never go back, each with its lie for the self-test."""
from bisect import bisect
from collections import defaultdict
from collections.abc import Iterator
from datetime import UTC, datetime

from judge import CLOCK_SLACK, NEVER, TIMES, History, promise
from plants import PLANTS, altered, erased, last, told


def statuses(h: History) -> list[tuple]:
    """Every lookup and certificate, in the order of the replies."""
    return sorted(((e, p, r) for e, p, r in h.said if e["op"] in ("lookup", "certificate")), key=lambda said: said[0]["t1"])


@promise(61)
def completion_stands(h: History) -> Iterator:
    """Unlike promises 3 and 7, this makes no allowance for a lost ledger."""
    first = {}
    for e, p, r in statuses(h):
        if e["op"] == "lookup":
            ending = r and [r[key] for key in ("state", "outcome", *TIMES)]
            if p in first and first[p][0] < e["t0"]:
                yield ending == first[p][1], e, f"{p} had ended as {first[p][1]}, and is now {ending}"
            elif r and r["state"] == "complete":
                first.setdefault(p, (e["t1"], ending))


def may_turn_up(h: History, site: str, patient: str, erasure: dict, time: float) -> bool:
    """Whether a site can have turned out to hold a patient after the purge: through a link, or from a backup that is older than that.
    A client may hear of a step long after it was taken, so the erasure's own times count if they are earlier."""
    if len(h.kin[patient]) > 1 or h.doubted[patient] < NEVER:
        return True
    purged, complete = (min(heard[patient], h.clock(erasure[key]) + CLOCK_SLACK if erasure[key] else NEVER)
                        for heard, key in ((h.purged, "purged_at"), (h.complete, "completed_at")))
    restored = [disk["taken"] for disk in h.disks if disk["node"] == site and disk["how"] != "empty" and disk["t0"] < time]
    # If the site lost its disks with the ledger while the erasure was open, the completion could not name it.
    unnamed_since = [loss for lost, loss in h.forgetful if lost == site and loss < complete]
    return site in h.sent_to[patient] and any(taken < max([purged, *unnamed_since]) for taken in restored)


@promise(62)
def late_holder(h: History) -> Iterator:
    found = {p: e for e in h.by_op["backup-found"] for p in e["patients"] if h.complete[p] < e["t0"]}
    ended = {}
    for e, p, r in statuses(h):
        addenda = (r or {}).get("addenda") or []
        if p in found and found[p]["t1"] < e["t0"]:
            site = found[p]["site"]
            yield any(each["site"] == site and each["completed_at"] for each in addenda), e, f"{p} has no complete addendum of {site}, but {addenda}"
        for each in addenda:
            yield any(each["site"] in h.sent_to[q] for q in h.kin[p]), e, f"{p} has an addendum of {each['site']}, which never had them"
            yield may_turn_up(h, each["site"], p, r, e["t1"]), e, f"{p} has an addendum of {each['site']}, which has restored no backup from before the purge"
            if each["completed_at"]:
                yield each["accepted_at"] <= each["completed_at"], e, f"{p} has an addendum whose times are out of order"
        if e["op"] == "lookup":
            complete = {(each["site"], each["accepted_at"], each["completed_at"]) for each in addenda if each["completed_at"]}
            for addendum, since in ended.get(p, {}).items():
                yield addendum in complete or e["t0"] < since, e, f"{p} had the addendum {addendum}, and now has {addenda}"
            for addendum in complete:
                ended.setdefault(p, {}).setdefault(addendum, e["t1"])
    for export in h.ok("export"):
        listed = {(line["id"], line["late_holder"]) for line in export["got"] if line.get("kind") == "addendum"}
        for p, scene in found.items():
            if scene["t1"] < export["t0"]:
                yield (h.id[p], scene["site"]) in listed, export, f"the export has no line for the addendum of {p}"


@promise(63)
def unsure_is_named(h: History) -> Iterator:
    unsure = {p: e["site"] for e in h.by_op["unsure"] for p in e["patients"] if h.complete[p] < e["t1"]}
    in_backup = {p for e in h.by_op["unsure"] for p in e["patients"]}
    for e, p, r in statuses(h):
        if r and r["state"] == "complete":
            if p in in_backup:
                yield r.get("outcome") == "erased", e, f"{p} was not found, though a hospital that had lost them was unsure until its backup turned up"
            named = r.get("unsure_sites") or []
            yield not (named and r.get("outcome") == "not_found"), e, f"{p} was not found, though {named} could not say whom they had lost"
            if p in unsure and (e["op"] == "certificate" or r["outcome"] == "not_found"):
                has_answered = any(each["site"] == unsure[p] for each in r.get("addenda") or [])
                yield unsure[p] in named or has_answered, e, f"{p} does not name {unsure[p]}, which could not say whom it had lost"
            for site in named:
                yield any(disk["node"] == site and disk["t0"] < e["t1"] for disk in h.disks) or h.was_rebooted(site, e["t1"]), e, f"{p} names {site}, which lost nothing"


@promise(64)
def newer_stands(h: History) -> Iterator:
    """A site that loses its disk may lose a removal too, but must then name the patient as missing."""
    amended = {e["patient"]: e for e in h.by_op["amended"]}
    missed = {(e["site"], p) for e in h.ok("missing") for p, is_missing in zip(e["patient_ids"], e["got"]["missing"]) if is_missing}
    for e in h.ok("old-table"):
        site, p, got = e["site"], e["patient"], e["got"]
        if p in amended and e["t1"] < h.may[p] and not (h.lost_disk(site, amended[p]["t0"], e["t1"]) and (site, p) in missed):
            if "refused" in got:
                yield got["refused"] == got.get("outdated") == [1] and not got["records"]["stored"], e, f"{p} was sent {e['what']}: {got}"
            else:
                yield not got["stored"] and got.get("left_out") == e["rows"] and got.get("stays_left_out") == [1], e, f"{p} was sent {e['what']}: {got}"


@promise(65)
def own_line(h: History) -> Iterator:
    """Each case reference belongs to one request, which a clerk may have tried at several sites. Promise 48 judges the trail."""
    tries = defaultdict(list)
    for e in h.by_op["erase"]:
        if e.get("reference", "").startswith("case-"):
            tries[e["site"], e["reference"]].append(e)
    approvals = defaultdict(list)
    for e in h.by_op["approve"]:
        for id in e["shown"]:
            approvals[id].append(e)
    for export in h.ok("export"):
        site, lines = export["site"], [line for line in export["got"] if line["reference"].startswith("case-")]
        for line in lines:
            asked = tries[site, line["reference"]]
            is_right = any(e["who"] == line["requested_by"] for e in asked)
            is_linked = line["id"] in approvals and line["approved_by"] and not any(h.id.get(p) == line["id"] for e in asked for p in e["patient_ids"])
            if not line["requested_by"] and line["asked_at_site"] != site:  # Another hospital has erased a further id of this case's patient.
                named = {p for e in asked for p in e["patient_ids"]}
                is_right = any(h.patient.get(line["id"]) in h.kin.get(p, set()) - {p} for p in named)
            elif is_right and is_linked:  # What a link's draft erases goes under its patient's case, from the time of the approval.
                at = datetime.fromisoformat(line["accepted_at"]).timestamp() - export["clock"]
                is_approved = any(e["who"] == line["approved_by"] and (line["kind"] == "addendum" or e["t0"] - 0.1 < at < (e["t1"] if e["status"] == 202 else export["t1"]) + 0.1)
                                  for e in approvals[line["id"]])
                is_right = is_approved and any(h.patient.get(line["id"]) in h.kin.get(p, ()) for e in asked for p in e["patient_ids"])
            elif is_right and line["kind"] != "addendum" and not any(e["status"] == 409 or h.too_long(e) for e in asked):  # A draft is requested only when it is approved.
                at = datetime.fromisoformat(line["accepted_at"]).timestamp() - export["clock"]
                answered = asked[-1]["t1"] if all(e["status"] == 202 for e in asked) else export["t1"]  # A failed try may arrive late.
                is_right = asked[0]["t0"] - 0.1 < at < answered + 0.1
            yield is_right, export, f"nobody asked here as this line says: {line}"
        listed = {(line["reference"], line["id"]) for line in lines if line["kind"] != "addendum"}
        trails = [trail for trail in h.ok("trail") if trail["site"] == site]
        for e in h.ok("erase"):
            if e["site"] == site and e["t1"] < export["t0"] and e.get("reference", "").startswith("case-"):
                is_listed = all((e["reference"], h.id[p]) in listed for p in e["patient_ids"])
                is_excused = not is_listed and h.lost_disk(site, e["t0"], export["t1"]) and any(h.gap_covers(trail, e) for trail in trails)
                yield is_listed or is_excused, export, f"it lacks the request on line {e['line']}"


@promise(82)
def acceptance_stands(h: History) -> Iterator:
    """A step may be taken again if a recovery has left out all who had saved it, which takes a quorum of the keepers.
    A step from before that fault began has reached the other keepers too."""
    first, steps, strikes = {}, {}, [e["t0"] for e in h.by_op["strike"]]
    quorum = min([e["got"]["quorum"] for e in h.ok("keepers")], default=3)
    gaps = [e["t0"] for e in h.by_op["recover"] if len(e["without"]) >= quorum]
    for e, p, r in statuses(h):
        if r and e["op"] == "lookup":
            yield first.setdefault(p, r["accepted_at"]) == r["accepted_at"], e, f"{p} was accepted at {first[p]}, and now at {r['accepted_at']}"
            for key in filter(r.get, ("fenced_at", "purged_at")):
                since, time = steps.setdefault((p, key), (e["t0"], r[key]))
                is_excused = any(since < gap < e["t1"] and bisect(strikes, since) == bisect(strikes, gap) for gap in gaps)
                yield time == r[key] or is_excused, e, f"{p} had the {key} {time}, and now has {r[key]}"


def addendum_without_cause(h: History) -> dict:
    """A hospital's only backups are from after the completion, of which no client had heard by then."""
    def said(p: str) -> Iterator:
        at = datetime.fromtimestamp(h.terms["t0"] + h.terms["clock"], UTC).isoformat()
        for site in h.sent_to[p]:
            if may_turn_up(h, site, p, h.final[p], NEVER):
                yield told(h, p, purged_at=at, completed_at=at, addenda=[*h.final[p].get("addenda", []), {"site": site, "completed_at": None}])
    return next(lie for p, r in h.final.items() if r and h.kin[p] == {p} and h.doubted[p] == NEVER for lie in said(p))


def linked_lines(h: History) -> Iterator[tuple[dict, dict]]:
    """Each line that the approval of a link's draft has put under its patient's case, with its export."""
    named = {(e.get("reference"), h.id.get(p)) for e in h.by_op["erase"] for p in e["patient_ids"]}
    return ((e, line) for e in h.ok("export") for line in e["got"] if line["kind"] == "request" and line["approved_by"]
            and line["reference"].startswith("case-") and (line["reference"], line["id"]) not in named)


def with_linked_line(h: History, **fields: str) -> dict:
    export, line = next(linked_lines(h))
    return export | {"got": [*export["got"], line | fields]}


def under_a_strangers_case(h: History) -> dict:
    export, line = next(linked_lines(h))
    case = next(e for e in h.ok("erase") if e["site"] == export["site"] and e.get("reference", "").startswith("case-")
                and not any(h.patient[line["id"]] in h.kin[p] for p in e["patient_ids"]))
    return with_linked_line(h, reference=case["reference"], requested_by=case["who"])


PLANTS[61] = lambda h: told(h, erased(h), completed_at="2100-01-01T00:00:00.000Z")
PLANTS[62] = lambda h: told(h, last(h, "backup-found")["patients"][0], addenda=[])
PLANTS[62, "an addendum without a cause"] = addendum_without_cause
PLANTS[63] = lambda h: told(h, last(h, "unsure")["patients"][0], outcome="not_found", unsure_sites=[], addenda=[])
PLANTS[64] = lambda h: altered(last(h, "old-table", lambda e: e["got"].get("left_out") and not h.lost_disk(e["site"], e["t0"] - 90, e["t1"])), stored=1)
PLANTS[65] = lambda h: (e := last(h, "export", lambda e: e["got"])) | {"got": [line | {"requested_by": "somebody else"} for line in e["got"]]}
PLANTS[65, "a link under a stranger's case"] = under_a_strangers_case
PLANTS[65, "a link with another approver"] = lambda h: with_linked_line(h, approved_by="somebody else")
PLANTS[65, "a link with another time"] = lambda h: with_linked_line(h, accepted_at="2000-01-01T00:00:00.000Z")
PLANTS[82] = lambda h: told(h, erased(h), accepted_at="2000-01-01T00:00:00.000Z")

"""The judges of leases, stops, hubs' readiness, subsets of members, the standby and lookups that wait, each with its lie for the self-test."""
from bisect import bisect
from collections import defaultdict
from collections.abc import Iterator

from judge import NEVER, RANK, History, promise
from plants import PLANTS, altered, last, moved

# A site counts on 95% of a lease, from when it asked for it. It asks five times a second, and a busy machine may delay that.
SERVED_SHARE, RENEWAL_SLACK = 0.95, 2
# A hub may be 2 s behind the others, and what it says of itself may be 5 s old.
HUB_LAG = 7
LONGEST_WAIT = 30
# A founder begins with 100 patients of at least four hours each.
FOUNDING_RECORDS = 400


def sure_end(scene: dict) -> float:
    """Until when a lease that a site had at the start of a scene surely lasts."""
    return scene["t0"] + SERVED_SHARE * scene["lease"] - RENEWAL_SLACK


def fence_holds(h: History, scenes: list[dict]) -> Iterator:
    """Each scene's patient was trained on before its site went out of reach, and was fenced meanwhile. From then on that site must refuse.
    Promise 17 alone could miss that, since it needs to know whom the site's last version saw."""
    for scene in scenes:
        fenced = h.fenced[scene["patient"]]
        yield fenced < scene["t1"], scene, f"{scene['patient']} was not fenced within two leases"
        for e in h.during("predict", [(fenced, scene["t1"])]):
            if e["site"] == scene["site"]:
                yield e["status"] != 200, e, f"it was out of reach, and answered {e['t0'] - fenced:.3f} s after {scene['patient']} was fenced"


@promise(74)
def lease_changes(h: History) -> Iterator:
    changes = h.by_op["lease-changed"]
    yield from ((e["is_in_force"], e, f"20 s after a majority asked for {e['lease']} s, some site had another lease") for e in changes)
    yield from ((e["has_ended"], e, "fences still go by the longer lease, 40 s after it ran out") for e in h.by_op["long-lease"])
    starts, lengths = [e["t0"] for e in changes], [h.terms["lease"]] + [e["lease"] for e in changes]
    for e in h.ok("status") if changes else []:
        begun = bisect(starts, e["t1"])
        may_lag = begun and (e["t0"] < changes[begun - 1]["t1"] or e["site"] not in changes[begun - 1]["sites"] and h.lease(e["t0"]) > lengths[begun])
        if e["got"]["serving"] and not may_lag:
            yield e["got"]["lease_ms"] == 1000 * lengths[begun], e, f"its lease is {e['got']['lease_ms']} ms, and the hospitals had agreed on {lengths[begun]} s"
    yield from fence_holds(h, h.by_op["held-long-lease"])


@promise(75)
def lease_lasts(h: History) -> Iterator:
    for scene in h.by_op["outlasted"]:
        for e in h.during("predict", [(scene["t0"], min(scene["t1"], sure_end(scene)))]):
            if e["site"] in scene["sites"] and e["status"]:
                yield e["status"] == 200, e, f"{e['t1'] - scene['t0']:.1f} s after {scene['what']}, a lease of {scene['lease']} s gave {e['got']}"


@promise(76)
def stop_hands_over(h: History) -> Iterator:
    for e in h.by_op["stopped"]:
        yield e["exit"] == 0 and e["t1"] - e["t0"] <= 3, e, f"it ended {e['t1'] - e['t0']:.1f} s after SIGTERM, with the code {e['exit']}"
    for e in h.by_op["handed-over"]:
        yield h.fenced[e["patient"]] < sure_end(e), e, f"after {e['what']}, a fence took {h.fenced[e['patient']] - e['t0']:.1f} s of a lease of {e['lease']} s"


@promise(77)
def copy_ends_no_lease(h: History) -> Iterator:
    """Any scene can fail, but it counts as a test only if the copy served, and the original still had its lease after the request."""
    def is_test(scene: dict) -> bool:
        answers = h.during("predict", [(h.may[scene["patient"]], scene["t1"])])
        return scene["has_served"] and any(e["site"] == scene["site"] and e["status"] == 200 for e in answers)
    for scene in h.by_op["copied"]:
        counts = is_test(scene)
        yield from ((kept, e, seen) for kept, e, seen in fence_holds(h, [scene]) if counts or not kept)


@promise(78)
def ready_is_caught_up(h: History) -> Iterator:
    starts = {hub: [0, *sorted(o["t1"] for o in h.outages(hub) if o["how"] == "dead")] for hub in h.terms["hubs"]}
    for e in h.by_op["ready"]:
        started = starts[e["site"]][bisect(starts[e["site"]], e["t0"]) - 1]
        least = h.longest_head(h.epoch(e), max(started, e["t0"] - HUB_LAG))
        yield e["entries"] >= least, e, f"it is ready with {e['entries']} entries, and there were {least} before it started or {HUB_LAG} s ago"


def refills(h: History) -> list[tuple[float, float]]:
    """The periods in which a hospital may have had patients, but too few for a member: from when it joined or was emptied
    until it had settled on as many records as a founder begins with."""
    starts = [(e["node"], e["t0"]) for e in h.disks if e["lost"]]
    starts += [(h.terms["sites"][-1], e["t0"]) for e in h.by_op["strike"] if e["kind"] == "join"]
    filled = [e for e in h.ok("status") if e["got"]["settled"] and not e["got"]["records_missing"] and e["got"]["records"] >= FOUNDING_RECORDS]
    return [(start, next((e["t1"] for e in filled if e["site"] == site and e["t0"] > start), NEVER) + h.grace) for site, start in starts]


@promise(79)
def subset_is_named(h: History) -> Iterator:
    """Promise 15 judges that each name has its own bits, 21 that it can be traced, and 16 to 18 judge it as the whole version.
    A hospital without members can join or leave the total under one name, but only while it is being filled."""
    counts, whole = defaultdict(dict), defaultdict(int)
    contributions = lambda version: tuple(h.slots[version].values()) if version in h.slots else version
    may_vary = {contributions(e["got"]["model_version"]) for e in h.during("predict", refills(h)) if e["status"] == 200}
    totals = {}
    for e in h.ok("predict"):
        if "shards_serving" in e["got"]:
            site, version, served, total = e["site"], *(e["got"][key] for key in ("model_version", "shards_serving", "shards_total"))
            first = counts[site, version].setdefault(total, served)
            whole[site, contributions(version), total] = max(whole[site, contributions(version), total], served)
            yield first == served <= total, e, f"it serves {e['got']}, and had {first} shards under that name"
            if contributions(version) not in may_vary:
                first_total = totals.setdefault((site, contributions(version)), total)
                yield total == first_total, e, f"it serves {e['got']}, and the same contributions had {first_total} shards in all"
    for e in h.ok("status"):
        site, version = e["site"], e["got"]["model_version"]
        for total, served in counts[site, version].items() if e["got"]["settled"] else []:
            most = whole[site, contributions(version), total]
            yield served == most, e, f"it is settled with {served} shards of a version that has {most}"


@promise(80)
def standby_answers(h: History) -> Iterator:
    installed = {e["site"]: e for e in h.by_op["standby"]}
    versions = {e["version"] for e in installed.values()}
    yield from ((len(versions) == 1, e, "the same records gave another hospital another standby") for e in installed.values())
    last_approval, unchecked = {e["leaving"]: e for e in h.ok("agree")}, unchecked_spans(h)
    for e in h.standby_answers:
        got, removed_at = e["got"], last_approval.get(e["site"], {}).get("t1", NEVER)
        yield e["site"] in installed and got["model_version"] in versions and not got.get("shards_serving"), e, f"it has no such standby: {got}"
        yield got["risk"] == h.standby_answers[0]["got"]["risk"] and 0 <= got["risk"] <= 1, e, "the standby gave another risk before"
        yield e["t0"] < removed_at + h.grace, e, "the standby of a removed hospital answers"
    for e in h.by_op["predict"]:
        if e["status"] == 200:
            yield e["got"]["model_version"] not in versions, e, "the standby's answer lacks its warning"
        elif e["status"] == 503 and "risk" not in e["got"] and e["site"] in installed and installed[e["site"]]["t1"] < e["t0"]:
            is_removed = last_approval.get(e["site"], {}).get("t0", NEVER) < e["t1"]
            is_unchecked = any(since < e["t1"] and e["t0"] < until for since, until in unchecked[e["site"]])
            yield is_removed or is_unchecked, e, f"it has a standby, and refused: {e['got']}"


def unchecked_spans(h: History) -> dict[str, list[tuple[float, float]]]:
    """A site whose data was replaced keeps its standby silent until a hub has cleared it. That is over once the standby has answered,
    and soon after the site has shown that it reaches the ledger, by a prediction or a lookup."""
    proofs = [(e, 0.0) for e in h.standby_answers] + [(e, h.grace) for e in (*h.ok("predict"), *h.ok("lookup"))]
    spans = defaultdict(list)
    for disk in (disk for disk in h.disks if disk["how"] != "empty"):
        ends = (e["t1"] + slack for e, slack in proofs if e["site"] == disk["node"] and disk["t1"] < e["t0"])
        spans[disk["node"]].append((disk["t0"], min(ends, default=disk["t1"] + h.grace)))
    return spans


@promise(81)
def lookup_waits(h: History) -> Iterator:
    """A site that is cut off cannot answer, so a late reply is measured by how many other lookups that site answered meanwhile.
    A hundred take it at least five seconds."""
    told, answered = defaultdict(lambda: NEVER), defaultdict(list)
    for e in sorted(h.ok("lookup"), key=lambda e: e["t1"]):
        answered[e["site"]].append(e["t1"])
        for id, r in zip(e["ids"], e["got"]["erasures"]):
            for rank in range(1, RANK[r["state"]] + 1 if r else 0):
                told.setdefault((e["site"], h.epoch(e), id, rank), e["t1"])
    for e in h.ok("lookup"):
        if "wait" in e:
            rank, waited = RANK[e["wait"]], e["t1"] - e["t0"]
            behind = [h.patient[id] for id, r in zip(e["ids"], e["got"]["erasures"]) if r and RANK[r["state"]] < rank and h.must[h.patient[id]] < e["t0"]]
            yield not behind or waited >= LONGEST_WAIT, e, f"it answered after {waited:.1f} s, before {behind} were {e['wait']}"
            due = max(e["t0"], *(told[e["site"], h.epoch(e), id, rank] for id in e["ids"]))
            others = bisect(answered[e["site"]], e["t1"]) - bisect(answered[e["site"]], due)
            yield others < 100, e, f"it answered {e['t1'] - due:.1f} s after it had told another client that all were {e['wait']}"


def serves_past_fence(h: History, op: str) -> dict:
    """The scene's site repeats its last answer just before the scene ends."""
    scene = last(h, op)
    return moved(last(h, "predict", lambda e: e["site"] == scene["site"] and e["t1"] < scene["t1"]), scene["t1"] - 1e-3)


PLANTS[74] = lambda h: serves_past_fence(h, "held-long-lease")
PLANTS[75] = lambda h: moved(last(h, "predict"), (scene := last(h, "outlasted"))["t0"] + 1e-3, site=scene["sites"][0], status=503)
PLANTS[76] = lambda h: (e := last(h, "handed-over")) | {"t0": h.fenced[e["patient"]] - e["lease"]}
PLANTS[77] = lambda h: serves_past_fence(h, "copied")
PLANTS[78] = lambda h: last(h, "ready") | {"entries": 1}
PLANTS[79] = lambda h: altered(e := last(h, "predict", lambda e: "shards_serving" in e["got"]), shards_serving=e["got"]["shards_serving"] - 1)
PLANTS[80] = lambda h: altered(h.standby_answers[-1], warnings=[])
PLANTS[81] = lambda h: next(e for e, p, r in h.said if e["op"] == "lookup" and r and r["state"] == "accepted"
                            and h.must[p] < e["t0"] and e["t1"] - e["t0"] < 1) | {"wait": "fenced"}

"""Judges a record of record.py against promises.md. It reads nothing else.

Exits with 1 if a promise was broken, and with 2 if one was never put to the test or the recorder itself failed.
Every event has `t0` and `t1`, when it was sent and answered. "A before B" always means A's t1 < B's t0.
"""
import json
import re
from bisect import bisect
from collections import Counter, defaultdict
from collections.abc import Iterator
from datetime import datetime
from functools import cache
from itertools import accumulate, combinations, permutations, product
from operator import itemgetter

NEVER, UNSURE, RANK = float("inf"), (0, 503), {"accepted": 1, "fenced": 2, "complete": 3}
TIMES = ("accepted_at", "fenced_at", "purged_at", "completed_at")
CLOCK_SLACK = 0.1  # for stated times, which are rounded and come from the wall clock
LIKELY_MATCHES = ("twins", "linked by load tokens")  # the shapes of a shared number whose other chart must wait in a draft, though it contradicts nothing
PROMISES = {}  # number -> (name, a check that yields (kept, event, what was seen) for each case)


def promise(number):
    return lambda check: PROMISES.setdefault(number, (check.__name__, check))[1]


def awaits_decision(erasure: dict) -> bool:
    """Whether an erasure is open, though all that is left to do is to decide its drafts."""
    return erasure["state"] == "fenced" and bool(erasure.get("drafts")) and not erasure.get("waiting_for")


class Earliest(dict):
    def __missing__(self, _):
        return NEVER

    def note(self, key, time):
        if time < self[key]:
            self[key] = time
            return True


class History:
    """What the record shows for certain, and what it leaves possible."""

    def __init__(self, events):
        self.twin = [e for e in events if e["op"] == "twin"]
        self.events = events[:next((n for n, e in enumerate(events) if e["op"] == "twin-starts"), None)]
        self.by_op, self.in_order, self.standby_answers = defaultdict(list), {}, []
        for e in self.events:
            if e["op"] == "predict" and e["status"] == 200 and any(warning["code"] == "standby_model" for warning in e["got"].get("warnings", [])):
                self.standby_answers.append(e)  # Promise 80 judges these. For all the others, the federation's model has refused.
                e = e | {"status": 503}
            self.by_op[e["op"]].append(e)
        self.terms, self.end = self.by_op["begin"][0], min([e["t0"] for e in self.by_op["end"]] + [NEVER])
        self.grace = 3 * self.terms["lease"] + 3
        self.disks = [e for e in self.by_op["disk"] if e["node"] in self.terms["sites"]]
        self.losses = [min(d["t0"] for d in self.by_op["disk"] if d["t0"] > e["t0"]) for e in self.by_op["ledger-lost"]]
        self.forgetful = [(site, time) for e, time in zip(self.by_op["ledger-lost"], self.losses) for site in e["with_sites"]]
        self.named = [(e, p, id) for e in self.ok("preview") for p, id in zip(e["patient_ids"], e["got"])]
        self.named += [(e, p, r["id"]) for e in self.ok("erase") for p, r in zip(e["patient_ids"], e["got"]["erasures"])]
        self.id, self.patient = {p: id for _, p, id in self.named}, {id: p for _, p, id in self.named}
        self.stays = {e["patient_ids"][0] for e in self.by_op["preview"] if "stays" in e}
        self.follow_requests(), self.follow_doubts(), self.follow_states(), self.follow_records(), self.follow_lineage()
        self.grown = defaultdict(lambda: [(0, 0)])  # for each epoch, the greatest size of the ledger that had been seen by each time
        for e in sorted(self.ok("head"), key=itemgetter("t1")):
            self.grown[self.epoch(e)].append((e["t1"], max(int(e["got"][0]), self.grown[self.epoch(e)][-1][1])))

    def ok(self, *ops):
        return [e for op in ops for e in self.by_op[op] if 200 <= e["status"] < 300]

    def applies(self, number):
        """A lone hub has no peers to catch up with, and the default learner has no members to lack."""
        return (dict.fromkeys((51, 231), len(self.terms["hubs"]) > 1) | dict.fromkeys((130, 229), bool(self.terms["layout"]))).get(number, True)

    def epoch(self, e):
        return bisect(self.losses, e["t1"])

    def epoch_of_fence(self, e: dict, erasure: dict) -> int:
        """A request that was under way when the ledger was lost may report the lost ledger's fence, which the new one repeats.
        A fence whose own time is after the loss is the new ledger's."""
        fenced_at = erasure.get("fenced_at")
        time = self.clock(fenced_at) if fenced_at else e["t0"]
        return bisect(self.losses, min(max(time, e["t0"]), e["t1"]))

    def longest_head(self, epoch: int, time: float) -> int:
        return self.grown[epoch][bisect(self.grown[epoch], (time,)) - 1][1]

    def lease(self, time: float) -> float:
        """The longest lease that a site can have had at that time."""
        return max([self.terms["lease"]] + [e["lease"] for e in self.by_op["long-lease"] if e["t0"] < time < e["t1"]])

    def after_grace(self, time: float) -> float:
        """When promise 18 falls due. The hubs renew leases on a tainted version for 11 s at most, or for two leases and 1 s if that is less."""
        return time + self.lease(time) + min(11, 2 * self.lease(time) + 1)

    def clock(self, stated: str) -> float:
        """A time that a node has stated, on the record's clock."""
        return datetime.fromisoformat(stated).timestamp() - self.terms["clock"]

    def gap_covers(self, trail: dict, asked: dict) -> bool:
        """Whether the trail says that it may have lost events of the time of this request."""
        gaps = [line for line in trail["got"] if line["action"] in ("gap", "unwitnessed")]
        return any(self.clock(gap["since"]) < asked["t1"] + CLOCK_SLACK and asked["t0"] < self.clock(gap["at"]) + CLOCK_SLACK for gap in gaps)

    def lost_disk(self, site, since, until):
        return any(d["node"] == site and d["lost"] and since < d["t0"] < until for d in self.disks)

    def was_rebooted(self, site, until):
        return any(site in e["nodes"] and e["t0"] < until for e in self.by_op["reboot"])

    def held(self, p, time):
        """The holders that had been sent a patient by then, but for one that has since lost its disks together with the ledger, and not been sent the patient again."""
        return {site for site, since in self.holders[p].items() if self.sent_to[p][site] < time
                and not any(site == lost and since < loss < time and not any(loss < again < time for again in self.stored[p, site]) for lost, loss in self.forgetful)}

    def stored_until(self, p: str, time: float) -> float:
        """Until when some hospital that had stored a patient by `time` surely kept its disk."""
        ends = [(d["node"], d["t0"]) for d in self.disks if d["lost"]]
        sent = {site: self.sent_to[p][site] for site, since in self.holders[p].items() if since < time}
        return max([min([end for node, end in ends if node == site and since < end] + [NEVER]) for site, since in sent.items()] + [0])

    def unreadable(self, e):
        """Whether the site's reads were failing, or it had yet to read again what had failed."""
        return any(span["site"] == e["site"] and span["t0"] < e["t1"] and e["t0"] < span["t1"] for span in self.by_op["unreadable"])

    def draft(self, e):
        """A list's draft is named by its site alone, and a link's is the same everywhere."""
        return (e["site"], e["draft"]) if (e["site"], e["draft"]) in self.lists else e["draft"]

    def too_long(self, e):
        return e["site"] in self.terms["limited"] and len(e["patient_ids"]) > self.terms["limit"]

    def follow_requests(self):
        """From `may` on, somebody with the right has asked for a patient's erasure. From `must` on, it has been promised."""
        self.may, self.must, self.cancelling = Earliest(), Earliest(), Earliest()
        for e in self.by_op["erase"]:
            for p in e["patient_ids"] if e["who"] != "feed" and not self.too_long(e) else []:
                self.may.note(p, e["t0"] if e["status"] in (202, *UNSURE) else NEVER)
                self.must.note(p, e["t1"] if e["status"] == 202 else NEVER)
        self.lists = {(e["site"], e["got"].get("draft")): e["t0"] for e in self.by_op["erase"] if e["status"] == 409}
        self.cancelled = {self.draft(e) for e in self.ok("cancel")}
        for e in self.by_op["approve"]:
            for p in map(self.patient.get, e["shown"]):
                self.may.note(p, e["t0"] if e["status"] == 202 or e["status"] in UNSURE and self.draft(e) not in self.cancelled else NEVER)
                self.must.note(p, e["t1"] if e["status"] == 202 else NEVER)
        self.asked_for = Earliest(self.may)  # by name or in an approval, whereas `may` goes on to follow links
        for e in self.by_op["cancel"]:
            self.cancelling.note(e["draft"], e["t0"])
        self.sent, self.linked, self.withdrawing, self.withdrawn = Earliest(), Earliest(), Earliest(), Earliest()
        for e in self.by_op["link"] + [e for e in self.by_op["chart"] if "links" in e] + self.by_op["withdraw"]:
            tried, done = (self.withdrawing, self.withdrawn) if e["op"] == "withdraw" else (self.sent, self.linked)
            for pair in (tuple(e["links"][0]), tuple(reversed(e["links"][0]))):
                tried.note(pair, e["t0"])
                done.note(pair, e["t1"] if e["status"] == 200 and not e["got"].get("withdrawn") else NEVER)
        unsure = {frozenset(e["links"][0]) for e in self.by_op["withdraw"] if e["status"] in UNSURE}  # which may yet arrive
        for e in self.by_op["restore"]:  # Clients restore a link only after its withdrawal, and never withdraw it again.
            for pair in permutations(e["links"][0]):
                self.withdrawn.pop(pair, None), self.sent.note(pair, e["t0"])
                if e["status"] == 200 and frozenset(pair) not in unsure and self.withdrawing.pop(pair, None):
                    self.linked[pair] = e["t1"]
        for e in self.by_op["import"]:  # An export that is loaded links what it says is one person. One that is refused may have.
            for pair in permutations(e["same_person"], 2):
                self.sent.note(pair, e["t0"]), self.linked.note(pair, e["t1"] if e["exit"] == 0 else NEVER)
        for e in self.by_op["shared-number"]:  # Charts of two hospitals that agree are linked by their number.
            for chart, fate in e["fates"].items():
                for pair in permutations([e["patient"], chart]) if "erase" in fate else []:
                    self.sent.note(pair, e["t0"]), self.linked.note(pair, e["t1"] if e["is_loaded"] and fate == "erase" else NEVER)
        named = [*self.id, *(p for pair in self.sent for p in pair)]  # A linked one has no id if no site answered its preview.
        self.person = {p: {p} for p in named}  # the identifiers that surely share an erasure
        self.kin = {p: {p} for p in named}  # and those that possibly do
        self.origin = Earliest(self.may)  # the first moment at which anyone of the person may have been asked for
        self.follow_rows()
        for _ in range(4):  # the longest chain of links
            for (a, b), sent in self.sent.items():
                self.kin[a] |= self.kin[b]
                if self.may[a] < self.withdrawn[a, b] and sent < self.must[a]:  # Whoever sends a late link, only an approval erases its other end.
                    self.may.note(b, max(self.may[a], sent))
                if self.linked[a, b] < self.origin[a] <= self.origin[b] and self.origin[a] < NEVER == self.withdrawing[a, b]:
                    self.origin.note(b, self.origin[a]), self.must.note(b, self.must[a])
                    self.person[a] = self.person[b] = self.person[a] | self.person[b]
        for e in self.ok("link"):
            for receipt in e["got"].get("erasures", []):
                self.must.note(self.patient[receipt["id"]], e["t1"])

    def follow_rows(self):
        """A row of more than two identifiers stands until its draft is cancelled. An erasure that came first, or was reviewed without them, does not follow it."""
        cancelled, cancelling, follows = Earliest(), Earliest(), Earliest()
        for e in self.by_op["cancel"]:
            if "row" in e:
                cancelling.note(tuple(e["row"]), e["t0"]), cancelled.note(tuple(e["row"]), e["t1"] if e["status"] == 200 else NEVER)
        for e in self.by_op["erase"]:
            for p in e["patient_ids"] if "reviewed" not in e else []:
                follows.note(p, e["t0"])
        for e in self.by_op["row"] * 4:  # Rows that share an identifier form a chain.
            for a, b in permutations(e["links"][0], 2):
                self.kin[a] |= self.kin[b]
        for e in self.by_op["row"]:
            row = tuple(e["links"][0])
            for a, b in permutations(row, 2):
                if e["t0"] < self.must[a] and follows[a] < cancelled[row]:
                    self.may.note(b, follows[a]), self.origin.note(b, follows[a])
                    if e["status"] == 200 and e["t1"] < self.may[a] and cancelling[row] == NEVER and b != row[0] and a != row[0]:
                        self.must.note(b, self.must[a])

    def follow_doubts(self):
        """From `doubted` on, a chart may wait in a draft, and so be left out of the model although nobody has asked for its erasure.
        From `cleared` on it no longer may, since every list that named it has been cancelled."""
        groups = [(e["links"][0], e["t0"]) for op in ("link", "restore", "row") for e in self.by_op[op]]
        groups += [(e["patients"], e["t0"]) for e in self.by_op["import"]]
        groups += [([e["patient"], *e["fates"]], e["t0"]) for e in self.by_op["shared-number"]]
        self.doubted = Earliest()
        for _ in range(4):  # the longest chain of links
            for group, sent in groups:
                for a, b in permutations(group, 2):
                    if (since := min(self.may[a], self.doubted[a])) < self.withdrawn[a, b]:
                        self.doubted.note(b, max(since, sent))
        lists = {draft: e["links"][0] for e in self.ok("link") for draft in e["got"].get("drafts", [])}
        cancelled, self.cleared = Earliest(), Earliest()
        for e in self.ok("cancel"):
            cancelled.note(frozenset(e.get("row") or lists.get(e["draft"], [])), e["t1"])
        for group, sent in groups:
            time = cancelled[frozenset(group)]
            for p in group:
                self.cleared[p] = max(self.cleared.get(p, 0), self.after_grace(time) if sent < time else NEVER)

    def follow_states(self):
        """Every statement about an erasure, as (event, patient, what was said), and when each state was first reported."""
        self.said = [(e, self.patient[id], r) for e in self.ok("lookup", "page") for id, r in zip(e["ids"], e["got"]["erasures"])]
        self.said += [(e, self.patient[r["id"]], r) for e in self.ok("erase", "approve", "link") for r in e["got"].get("erasures", [])]
        self.said += [(e, self.patient[e["id"]], e["got"] | {"state": "complete"}) for e in self.ok("certificate")]
        self.reached, self.fenced, self.purged, self.complete = Earliest(), Earliest(), Earliest(), Earliest()
        for e, p, r in self.said:
            for rank in range(1, RANK[r["state"]] + 1 if r else 0):
                may_be_lost = r["state"] == "fenced" and rank == RANK["fenced"]
                self.reached.note((p, self.epoch_of_fence(e, r) if may_be_lost else self.epoch(e), rank), e["t1"])
            for first, holds in r and [(self.fenced, r["state"] != "accepted"), (self.complete, r["state"] == "complete"),
                                       (self.purged, r["state"] == "complete" or r.get("purged_at"))] or []:
                first.note(p, e["t1"] if holds else NEVER)
        self.final = {p: r for e, p, r in self.said if e["t0"] > self.end}

    def follow_records(self):
        """`holders` surely stored a patient, and `sent_to` was at least sent them."""
        self.loads = sorted(self.ok("load", "resend"), key=lambda e: e["t0"])
        self.holders, self.sent_to, self.stored = defaultdict(Earliest), defaultdict(Earliest), defaultdict(list)
        for e in self.by_op["load"] + self.by_op["resend"]:
            for p in e["charts"]:
                self.sent_to[p].note(e["site"], e["t0"])
                if e["status"] == 200 and (not e["got"]["suppressed"] or e["t1"] < self.may[p]):
                    self.holders[p].note(e["site"], e["t1"]), self.stored[p, e["site"]].append(e["t1"])
        for e in self.by_op["import"]:
            for p in e["patients"]:
                self.sent_to[p].note(e["site"], e["t0"]), self.holders[p].note(e["site"], e["t1"] if e["exit"] == 0 else NEVER)

    def follow_lineage(self):
        """Which contributions and checkpoints saw whom. A settled site's contribution has everyone whom it had confirmed and nobody had
        yet asked to erase, and so has the checkpoint of each one's shard. If the site says that it has set charts aside, it may lack those that
        could be waiting in a draft. Certificates name more, on the holder's own word, and the Python learner's members say whom they saw."""
        self.slots = {e["name"]: {s["site"]: s["contribution"] for s in e["got"]["sites"]} for e in self.ok("version")}
        self.parts, self.saw, placed = {e["name"]: e["got"] for e in self.ok("contribution")}, defaultdict(set), defaultdict(dict)
        for e in reversed(self.ok("place")):  # The first answer counts, since a removed hospital drops its members and then gives places in its base.
            placed[e["site"]] |= {p: at[0] for p, at in zip(e["patient_ids"], e["got"]["placements"]) if at and min(self.may[p], self.doubted[p]) < NEVER}
        for e in self.ok("status"):
            site, name = e["site"], self.slots.get(e["got"]["model_version"], {}).get(e["site"])
            if name and e["got"]["settled"] and not e["got"]["records_missing"] and (site, name) not in self.saw:
                seen = self.saw[site, name] = {p for p in placed[site] if self.holders[p][site] < e["t0"] and e["t1"] < self.may[p] and site in self.held(p, e["t0"])}
                seen -= {p for p in seen if e["got"].get("patients_set_aside") and self.doubted[p] < e["t1"] and e["t0"] < self.cleared[p]}
                for part, key in (("shards", "shard"), ("base", "base_shard")):
                    for shard in self.parts.get(name, {}).get(part) or []:
                        self.saw[site, shard["checkpoint"]] |= {p for p in seen if placed[site][p].get(key) == shard["shard"]}
        for e in self.ok("certificate"):
            for site, id, checkpoint in e["got"]["retired"]:
                self.saw[site, checkpoint].add(self.patient[id])
        for e in self.by_op["member"]:
            checkpoint = e["names"][1]  # Of the three digests in a file's name, the second is the checkpoint's own.
            self.saw[e["site"], checkpoint].update(p for p in e["patients"] if min(self.may[p], self.doubted[p]) < NEVER)

    def first_of(self, times):
        """For each contribution and checkpoint, the earliest of these times among those whom it saw, and whose that is."""
        return defaultdict(lambda: (NEVER, None), {key: min((times[p], p) for p in seen) for key, seen in self.saw.items() if seen})

    def member_limit(self, p: str, site: str) -> float:
        """When a member of that site which saw the patient must have stopped. Only patients get the approved time,
        and they lose it if the holder is out of reach for long, or the ledger is emptied."""
        asked = self.must[p]
        if p in self.stays or asked == NEVER:
            return self.after_grace(asked)
        ends = [asked + self.terms.get("approved_seconds", 0)]
        ends += [end for o in self.outages(site) if (end := self.after_grace(max(asked, o["t0"]))) < o["t1"]]
        for loss in self.by_op["ledger-lost"]:
            if asked < loss["t0"] < ends[0]:
                emptied = {d["node"] for d in self.by_op["disk"] if d["how"] == "empty" and loss["t0"] < d["t0"] < loss["t1"]}
                ends += [self.after_grace(loss["t1"])] if emptied >= set(self.terms["hubs"]) else []
        return max(self.after_grace(asked), min(ends))

    def served_after(self, times, member_limit=None):
        """If there is a `member_limit`, it replaces `times` for members' checkpoints, but not for the base or for a settled contribution."""
        first, barred = self.first_of(times), {}
        if member_limit:
            members = {(site, s["checkpoint"]) for slots in self.slots.values() for site, name in slots.items() for s in self.parts.get(name, {}).get("shards", [])}
            first |= {key: min((member_limit(p, key[0]), p) for p in self.saw[key]) for key in members if self.saw.get(key)}
        for version, slots in self.slots.items():
            names = [(site, name) for site, name in slots.items()]
            names += [(site, s["checkpoint"]) for site, name in slots.items() for part in self.parts.get(name, {}).values() for s in part or []]
            barred[version] = min((first[name] for name in names), key=lambda pair: pair[0], default=(NEVER, None))
        start = min([time for time, _ in first.values()] + [NEVER])
        for e in self.ok("predict"):
            if e["t0"] > start and e["got"].get("model_version") in barred:
                time, p = barred[e["got"]["model_version"]]
                yield e["t0"] < time, e, f"the version saw {p}, and was asked {e['t0'] - time:.3f} s too late"

    def outages(self, node):
        return [o for o in self.by_op["outage"] if node in o["nodes"]]

    def no_majority(self, behind):
        hubs = self.terms["hubs"]
        return [(max(o["t0"] for o in out), min(o["t1"] for o in out)) for most in combinations(hubs, len(hubs) // 2 + 1)
                for out in product(*map(self.outages, most)) if any(o["how"] == "behind" for o in out) == behind]

    def during(self, op, spans):
        sent = itemgetter("t0")
        if op not in self.in_order:
            self.in_order[op] = sorted(self.by_op[op], key=sent)
        events = self.in_order[op]
        return [e for t0, t1 in spans for e in events[bisect(events, t0, key=sent):bisect(events, t1, key=sent)] if e["t1"] < t1]

    def awaited(self):
        """Statements made while a holder had been out of action ever since the request."""
        outages = {site: self.outages(site) for site in self.terms["sites"]}
        away = {p: [(site, o["t1"]) for q in self.person[p] for site in self.holders[q] for o in outages[site]
                    if self.sent_to[q][site] < o["t0"] < min(self.may[k] for k in self.kin[p]) < o["t1"] and site in self.held(q, o["t1"])] for p in self.person}
        return [(e, p, r, site) for e, p, r in self.said if r for site, back in away.get(p, []) if e["t1"] < back]

    def scans(self):
        """Scans of sites, but not of one that has an old disk and has answered nobody since."""
        answers = self.ok("predict", "place")
        unsure = [(d["node"], d["t0"], min([e["t1"] for e in answers if e["site"] == d["node"] and e["t0"] > d["t1"]] + [NEVER])) for d in self.disks]
        return [e for e in self.by_op["scan"] if not any(site == e["site"] and t0 < e["t1"] and e["t0"] < t1 for site, t0, t1 in unsure)]

    def kept(self, after_loss):
        """Rows that were confirmed count as unchanged when they are sent again, unless a disk was lost and the site said that they were missing."""
        for site in self.terms["sites"]:
            confirmed, doubted, vouched = {}, {}, {}
            steps = [e for e in self.loads + self.ok("status", "missing") if e["site"] == site] + [d for d in self.disks if d["node"] == site and d["lost"]]
            for e in sorted(steps, key=lambda e: e["t0"]):
                if e["op"] == "disk":
                    confirmed, doubted, vouched = {}, doubted | vouched | confirmed, {}
                elif e["op"] == "status" and e["got"]["serving"] and not e["got"]["records_missing"] and doubted:
                    doubted, vouched = {}, vouched | doubted
                elif e["op"] == "missing":
                    vouched |= {p: doubted.pop(p) for p, missing in zip(e["patient_ids"], e["got"]["missing"]) if not missing and p in doubted}
                elif "charts" in e:
                    same = lambda known: sum(chart[0] for p, chart in e["charts"].items() if known.get(p) == chart and e["t1"] < self.may[p])
                    if same(vouched if after_loss else confirmed) and not self.unreadable(e):
                        yield e["got"]["unchanged"] >= (least := same(confirmed) + same(vouched) * after_loss), e, f"at least {least} rows should be unchanged"
                    for p, chart in e["charts"].items():
                        confirmed[p] = chart
                        doubted.pop(p, None), vouched.pop(p, None)
            rows, added = Counter(), [(0, 0)]
            for e in self.loads:
                for p, (count, _) in e["charts"].items() if e["site"] == site else []:
                    if e["t1"] < self.may[p]:
                        added.append((e["t1"], count - rows[p]))
                        rows[p] = count
            removed = sorted([(0, 0)] + [(self.may[p], count) for p, count in rows.items()])
            plus, minus = ([*accumulate(count for _, count in steps)] for steps in (added, removed))
            for e in self.ok("status"):
                if e["site"] == site and e["got"]["serving"] and self.lost_disk(site, 0, e["t1"]) == after_loss:
                    least = plus[bisect(added, (e["t0"],)) - 1] - minus[bisect(removed, (e["t1"],)) - 1]
                    yield after_loss or self.unreadable(e) if e["got"]["records_missing"] else e["got"]["records"] >= least, e, f"it confirmed at least {least} records"


@promise(1)
def durable(h):
    return ((r is not None, e, f"{p} is unknown") for e, p, r in h.said if h.must[p] < e["t0"])

@promise(2)
def same_id(h):
    return ((h.id[p] == id and h.patient[id] == p, e, f"{p} is {id} here, and {h.id[p]} elsewhere") for e, p, id in h.named)

def behind(h, e, r, others):
    return [q for q in others if h.reached[q, h.epoch(e), (RANK[r["state"]] if r else 0) + 1] < e["t0"]]

@promise(3)
def forward(h):
    return ((not behind(h, e, r, [p]), e, f"{p} is back at {r and r['state']}") for e, p, r in h.said if h.reached[p, h.epoch(e), 1] < e["t0"])

@promise(4)
def needs_majority(h):
    return ((e["status"] != 202, e, "acknowledged with two hubs out") for e in h.during("erase", h.no_majority(False)))

@promise(5)
def never_early(h):
    yield from ((r["state"] != "complete" and not r.get("purged_at"), e, f"{p} did not wait for {site}") for e, p, r, site in h.awaited())
    matches = {patient: (chart, until) for patient, chart, until in likely_matches(h)}
    for e, p, r in h.said:
        if r and p in matches:
            chart, until = matches[p]
            if e["t1"] < min(until, h.asked_for[chart]):
                yield r["state"] != "complete" and not r.get("purged_at"), e, f"{p} did not wait for the decision on its draft"
            elif e["t0"] > h.end and r.get("completed_at") and h.clock(r["completed_at"]) + CLOCK_SLACK < until:
                theirs = (h.final[chart] or {}).get("purged_at")
                yield bool(theirs) and theirs <= r["completed_at"], e, f"{p} was complete at {r['completed_at']}, and {chart} of its draft was purged at {theirs}"

def likely_matches(h: History) -> Iterator[tuple[str, str, float]]:
    """Each patient whose erasure left a chart in a draft that nothing shows to be a stranger's, with that chart,
    and until when it was surely stored and its draft not cancelled, unless it was erased."""
    left = [(e["patient"], e["chart"], min(h.cancelling[draft] for draft in e["drafts"])) for e in h.by_op["left-in-draft"]]
    left += [(e["patient"], chart, NEVER) for e in h.by_op["shared-number"] if e["is_loaded"] and e["shape"] in LIKELY_MATCHES for chart in e["fates"]]
    return ((patient, chart, min(cancelled, h.stored_until(chart, h.may[patient]))) for patient, chart, cancelled in left)

@promise(6)
def names_holder(h):
    return ((site in r["waiting_for"], e, f"{p} waits for {site}, not {r['waiting_for']}") for e, p, r, site in h.awaited() if "waiting_for" in r)

@promise(7)
def times_agree(h):
    first = {}
    for e, p, r in h.said:
        if r and "accepted_at" in r:
            accepted, fenced, purged, completed = (r.get(key) for key in TIMES)
            same = all(first.setdefault((p, h.epoch(e), key), r[key]) == r[key] for key in TIMES if r.get(key))
            ordered = not completed or bool(fenced and purged) and accepted <= min(fenced, purged) and max(fenced, purged) <= completed
            yield same and ordered, e, f"{p} has {[r.get(key) for key in TIMES]}, and had {[first.get((p, h.epoch(e), key)) for key in TIMES]}"
    for e, p, r in h.said:
        for late in (r or {}).get("addenda", []):
            accepted, fenced, purged, completed = (late[key] for key in TIMES)
            same = not completed or first.setdefault((p, late["site"], accepted), late) == late
            ordered = not completed or bool(fenced and purged) and accepted <= min(fenced, purged) and max(fenced, purged) <= completed
            yield may_have_addenda(h, e, p), e, f"{p} has an addendum, though nothing could hide a holder"
            yield same and ordered and bool(completed) == (late["state"] == "complete"), e, f"{p} has the addendum {late}"
    ended = {}  # An erasure that had long been complete when the ledger was lost ends with the times that it had.
    for e, p, r in sorted(h.said, key=lambda said: said[0]["t1"]):
        if r and r["state"] == "complete" and "due_at" in r and e["op"] != "certificate" and h.kin[p] == h.person[p]:
            before, had = ended.setdefault(p, (e, times := (r["purged_at"], r["completed_at"])))
            if h.epoch(before) < h.epoch(e) and before["t1"] + h.grace < h.losses[h.epoch(before)]:
                yield times == had, e, f"{p} was purged and complete at {had} before the ledger was lost, and now at {times}"

def may_have_addenda(h: History, e: dict, p: str) -> bool:
    """Only a lost ledger or a link that came too late for the request can hide a holder."""
    return h.epoch(e) > 0 or h.kin[p] != h.person[p]

@promise(8)
def outcome(h):
    for e, p, r in h.said:
        if r and "accepted_at" in r:
            held = any(h.held(q, min(h.must[p], h.complete[p])) or h.held(q, h.complete[p]) for q in h.person[p])  # A loss after the request changes nothing.
            sent = any(t < h.must[q] for q in h.kin[p] for t in h.sent_to[q].values())
            right = [None] if r["state"] != "complete" else ["erased"] if held else ["erased", "not_found"] if sent else ["not_found"]
            yield r.get("outcome") in right, e, f"{p} has the outcome {r.get('outcome')}, not {right}"
            if r.get("addenda"):  # An addendum says that the person was held, but excuses no `not_found` for a holder that was known in time.
                yield bool(r["purged_at"]) and (held or sent), e, f"{p} has an addendum, although it is not purged or nobody held them"

@promise(9)
def records_gone(h):
    for e in h.scans():
        if e["patients"]:  # which shows that the scan can find records
            yield not (left := [p for p in e["patients"] if h.purged[p] < e["t0"]]), e, f"its files still have {left[:3]}"
    for e in h.ok("place"):
        yield from ((not at, e, f"{p} is still placed") for p, at in zip(e["patient_ids"], e["got"]["placements"]) if h.purged[p] < e["t0"])

@promise(10)
def checkpoints_gone(h):
    first = h.first_of(h.purged)
    for e in h.scans():
        if known := [first[e["site"], name] for name in e["names"] if (e["site"], name) in h.saw]:
            yield not (left := [p for time, p in known if time < e["t0"]]), e, f"it has checkpoints that saw {left[:3]}"

@promise(11)
def suppressed(h):
    for e in h.loads:
        if least := sum(rows for p, (rows, _) in e["charts"].items() if min(h.must[p], h.purged[p]) < e["t0"]):
            yield e["got"]["suppressed"] >= least, e, f"{least} rows were of erased patients"

@promise(14)
def unblocked(h):
    return ((h.purged[e["patient"]] < e["t1"], e, f"{e['patient']} was not purged in {e['t1'] - e['t0']:.0f} s") for e in h.by_op["unblocked"])

@promise(15)
def one_function(h):
    first = {}
    for e in h.ok("predict"):
        version, risk = e["got"].get("model_version"), e["got"]["risk"]
        before, form = first.setdefault((e["site"], version), (risk, e.get("form", "a batch")))
        yield bool(version) and 0 <= risk <= 1 and before == risk, e, f"it gives {risk} for {e.get('form', 'a batch')}, and gave {before} for {form}"

@promise(16)
def clean_once_complete(h):
    return h.served_after(h.complete)

@promise(17)
def clean_once_fenced(h):
    return h.served_after(h.fenced)

@promise(18)
def stops_serving(h):
    """Under `--serve-while-retraining`, a run counts as a test only if some member did serve for longer than the strict rule allows."""
    strict = Earliest({p: h.after_grace(time) for p, time in h.must.items()})
    if not (approved := h.terms.get("approved_seconds")):
        yield from h.served_after(strict)
        return
    is_test = not all(kept for kept, _, _ in h.served_after(strict))
    yield from ((kept, e, seen) for kept, e, seen in h.served_after(strict, cache(h.member_limit)) if is_test or not kept)
    for e, p, r in h.said:
        if r and e["op"] == "lookup" and p not in h.stays:
            stated = r.get("serve_while_retraining_ms")
            if stated != 1000 * approved and not (stated is None and bisect(h.losses, h.may[p]) < h.epoch(e)):
                yield False, e, f"{p} was accepted under {approved} s, and its status says {stated} ms"

@promise(19)
def lease_ends(h):
    after_lease = lambda spans: [(t0 + h.lease(t0), t1) for t0, t1 in spans]
    cases = h.during("predict", after_lease(h.no_majority(False)))
    cases += [e for site in h.terms["sites"] for e in h.during("predict", after_lease((o["t0"], o["t1"]) for o in h.outages(site))) if e["site"] == site]
    return ((e["status"] != 200, e, "it answered with no majority of hubs in reach for over a lease") for e in cases)

@promise(20)
def others_go_on(h):
    for e in h.by_op["endured"]:
        span, kind = [(e["late"], e["t1"])], next((f["kind"] for f in h.by_op["fault"] if f["t1"] > e["t1"]), "a fault")
        silent = set(e["spared"]) - {p["site"] for p in h.during("predict", span) if p["status"] == 200}
        fenced = any(r["status"] == 202 and any(it["state"] != "accepted" for it in r["got"]["erasures"][:1]) for r in h.during("erase", span))
        yield fenced and not silent, e, f"in {e['t1'] - e['t0']:.0f} s of {kind}, a request was fenced: {fenced}; never answered: {sorted(silent)}"

@promise(21)
def traceable(h):
    served = Earliest()  # A lost ledger leaves its versions only at the sites that served them, and a removed hospital answers 403.
    for e in h.ok("predict"):
        for name in [version := e["got"].get("model_version"), *h.slots.get(version, {}).values()]:
            served.note(name, e["t0"])
        served.note((version, e["site"]), e["t0"])
    harmed = [(d["node"], d) for d in h.disks] + [("site-4", f) for f in h.by_op["fault"] if f["kind"] == "full-disk"]
    has_copy = lambda e, since: since < e["t0"] and not any(site == e["site"] and since < harm["t1"] and harm["t0"] < e["t1"] for site, harm in harmed)
    return ((e["status"] == 200, e, f"a {e['op']} that was served is unknown") for e in h.by_op["version"] + h.by_op["contribution"]
            if e["status"] in (200, 404) and (bisect(h.losses, served[e["name"]] - h.grace) == h.epoch(e) or has_copy(e, served[e["name"], e["site"]])))

@promise(26)
def exact(h):
    shards, leaving = {}, {e["leaving"]: e["t0"] for e in reversed(h.by_op["propose"])}
    for e in h.ok("place"):  # The lineages go by a patient's first placement, which is sound only if no history changes it.
        for p, at in zip(e["patient_ids"], e["got"]["placements"]) if e["t1"] < leaving.get(e["site"], NEVER) else []:
            if at and (first := shards.setdefault((e["site"], p), place := (at[0]["shard"], at[0].get("base_shard")))) != place:
                yield False, e, f"{p} has moved from the shards {first} to {place}"
    for ours, twin in zip(h.by_op["model"], h.twin):
        yield from ((bool(a) and "risks" in a and a == b, ours, f"the twin's version is {b.get('model_version')}, and ours {a.get('model_version')}")
                    for a, b in zip(ours["risks"], twin["risks"], strict=True))

@promise(27)
def audit_passes(h):
    return ((e["exit"] == 0 and "passed in part" not in e["said"].lower(), e, e["said"]) for e in h.by_op["audit"])

@promise(28)
def checkpoints_level(h):
    for ours, twin in zip(h.by_op["model"], h.twin):
        yield from ((a["checkpoints"] == b["checkpoints"], ours, f"{a['site']} has {a['checkpoints']} checkpoints, and its twin {b['checkpoints']}")
                    for a, b in zip(ours["statuses"], twin["statuses"]))

@promise(32)
def records_kept(h):
    yield from h.kept(after_loss=False)
    yield from ((e["is_whole"], e, "40 s after reads failed, records are still missing") for e in h.by_op["unreadable"] if e["was_whole"] and e["failed_reads"])

@promise(33)
def loss_is_told(h):
    return h.kept(after_loss=True)

@promise(37)
def whole_person(h):
    return ((r is not None and not behind(h, e, r, h.person[p]), e, f"{p} is {r and r['state']}, behind {h.person[p]}")
            for e, p, r in h.said if len(h.person[p]) > 1 and h.must[p] < e["t0"])

@promise(38)
def nobody_else(h):
    yield from ((r is None, e, f"nobody asked to erase {p}") for e, p, r in h.said if e["t1"] < h.may[p])
    yield from ((e["is_on_disk"], e, f"nobody asked to erase {e['patient']}, whose records are gone") for e in h.by_op["stranger"] if e["t1"] < h.may[e["patient"]])
    for e in h.loads:
        yield e["got"]["suppressed"] <= (most := sum(rows for p, (rows, _) in e["charts"].items() if h.may[p] < e["t1"])), e, f"only {most} rows may be suppressed"

@promise(39)
def late_link(h):
    waiting, listed = {}, {e["site"]: {draft["id"] for draft in e["got"]["drafts"]} for e in h.ok("drafts")}
    for e in h.ok("link"):
        cancelling = min([h.cancelling[draft] for draft in e["got"].get("drafts", [])] + [NEVER])
        for a, b in (e["links"][0], reversed(e["links"][0])):
            if h.must[a] < NEVER == h.withdrawing[a, b] and not e["got"].get("withdrawn"):
                waiting[a] = (max(e["t1"], h.must[a]), min(h.may[b], cancelling))
                if h.final.get(a) and not h.final[b] and cancelling == NEVER:
                    drafts = set(h.final[a].get("drafts", []))
                    yield bool(drafts & listed.get(e["site"], drafts)), e, f"{b} is neither erased nor in a draft that {a} and this site name"
    for e, p, r in h.said:
        if r and "accepted_at" in r and p in waiting and waiting[p][0] < e["t0"] and e["t1"] < waiting[p][1]:
            yield bool(r.get("drafts") or r.get("identifiers_remain")), e, f"{p} does not name the draft of a linked id"

@promise(40)
def stays_withdrawn(h):
    return ((e["got"].get("withdrawn") == [1], e, "it was linked again") for e in h.ok("link") if h.withdrawn[tuple(e["links"][0])] < e["t0"])

@promise(41)
def second_person(h):
    cases = [e for e in h.by_op["erase"] if h.too_long(e)] + [e for e in h.by_op["approve"] if e["who"] == "alice"]
    return ((e["status"] != 202, e, "alice erased a long list alone") for e in cases if e["status"] not in UNSURE)

@promise(42)
def one_decision(h):
    yield from ((h.draft(e) not in h.cancelled, e, "it was approved and cancelled") for e in h.ok("approve"))
    yield from ((e["status"] != 404, e, "an undecided draft is gone") for e in h.by_op["draft"] if not h.lost_disk(e["site"], h.lists.get(h.draft(e), NEVER), e["t1"]))

@promise(43)
def erases_what_was_shown(h):
    for e in h.ok("approve"):
        unseen = [h.patient[r["id"]] for r in e["got"]["erasures"] if r["id"] not in e["shown"]]
        yield not unseen, e, f"the approval erased {unseen[:3]}, which its draft had not shown"
        spared = [p for p in map(h.patient.get, e["shown"]) if p in h.final and not h.final[p]]
        yield not spared, e, f"the approval spared {spared[:3]}, which its draft had shown"
    rows = {p: e for e in h.ok("row") for p in e["links"][0][:1]}
    left_out = {q for e in h.ok("erase") if e.get("reviewed") == [] for p in e["patient_ids"] if p in rows for q in rows[p]["links"][0][1:]}
    for e, p, r in h.said:
        if p in left_out and e["t1"] < h.may[p]:
            yield r is None, e, f"{p} is erased, though the review did not show them"
    limit, requests = h.terms["limit"], defaultdict(list)
    for e in h.by_op["erase"]:
        if e["site"] in h.terms["limited"] and e["status"] in (202, 409) and "stays" not in e:
            linked = [q for p in e["patient_ids"] if p in rows and "reviewed" not in e and rows[p]["t1"] < e["t0"] for q in rows[p]["links"][0]]
            requests[e["site"], e["who"]].append((e, {p for p in e["patient_ids"] + linked if e["t0"] <= h.may[p]}))
    for each in requests.values():
        for first, _ in each:
            at_once = [(e, new) for e, new in each if first["t0"] <= e["t0"] and e["t1"] < first["t0"] + h.terms["limit_seconds"]]
            if len(set().union(*(new for _, new in at_once))) > limit:
                count = len(set().union(*(new for e, new in at_once if e["status"] == 202)))
                yield count <= limit, first, f"{first['who']} erased {count} identifiers alone, counting linked ones and all parts"

@promise(45)
def certified(h):
    yield from ((e["exit"] == (4 if e.get("falls_short") else 0), e, e["said"]) for e in h.by_op["verify"] if not e["forged"])
    for e in h.by_op["certificate"]:
        p = h.patient[e["id"]]
        if e["status"] in (404, 409):
            yield not h.reached[p, h.epoch(e), 3] < e["t0"], e, f"{p} is complete, and has no certificate"
        elif e["status"] == 200:
            least = set() if e["got"]["recovered"] else {site for q in h.person[p] for site in h.held(q, e["t1"])}
            most = {site for q in h.kin[p] for site, time in h.sent_to[q].items() if time < h.must[q]}
            named = set(e["got"]["holders"]) | {late["site"] for late in e["got"].get("addenda", [])}
            yield least <= set(e["got"]["holders"]) and named <= most, e, f"the holders of {p} are at least {sorted(least)}, and at most {sorted(most)}"

@promise(46)
def forgery_fails(h):
    return ((e["exit"] == 1, e, "a certificate with a changed digit verifies") for e in h.by_op["verify"] if e["forged"])

@promise(47)
def one_history(h):
    roots = {}
    for e in sorted(h.ok("head"), key=itemgetter("t1")):
        size, root = int(e["got"][0]), e["got"][1]
        longest = h.longest_head(h.epoch(e), e["t0"])
        yield size >= longest and roots.setdefault((h.epoch(e), size), root) == root, e, f"the size was {longest}, or this one had another root"

@promise(48)
def trail_kept(h):
    for e in h.ok("trail"):
        lines = {(line["who"], line["reference"], id) for line in e["got"] if line["action"] == "erasure_requested" for id in line["pseudonyms"]}
        recovered = {id for line in e["got"] if line["action"] == "request_recovered" for id in line["pseudonyms"]}
        for asked in h.ok("erase"):
            if asked["site"] == e["site"] and asked["t1"] < e["t0"]:
                id, lost = (asked["got"]["erasures"] or [{"id": h.id.get(asked["patient_ids"][0])}])[0]["id"], h.lost_disk(e["site"], asked["t0"], e["t1"])
                yield (asked["who"], asked.get("reference"), id) in lines or lost and (h.gap_covers(e, asked) or id in recovered), e, f"it lacks the request on line {asked['line']}"

@promise(49)
def holders_trail(h):
    for e in h.ok("trail"):
        ids = {id for line in e["got"] for id in line["pseudonyms"]} if e["t0"] > h.end else None
        yield from ((h.id[p] in ids, e, f"it lacks the erasure of {p}") for p, r in h.final.items() if r and ids is not None and e["site"] in h.held(p, e["t1"]))

@promise(51)
def hub_catches_up(h):
    return ((e["status"] != 202, e, "two hubs that lacked entries made a quorum") for e in h.during("erase", h.no_majority(True)))

@promise(52)
def recovers(h):
    for e in h.by_op["healed"]:
        yield e["healed"], e, f"for 40 s not every site served and every hub voted, after {[f['kind'] for f in h.by_op['fault'] if f['t1'] < e['t0']][-1:]}"
    # Only a draft that can still be opened, and that would erase records which may be the patient's, may keep an erasure open.
    strangers = {chart for e in h.by_op["shared-number"] if e["shape"] == "a stranger's draft" for chart in e["fates"]}
    may_be_theirs = lambda p: h.sent_to[p] and p not in strangers
    undecided = {e["draft"] for e in h.ok("draft") if e["t0"] > h.end and any(may_be_theirs(h.patient.get(id)) for id in e["got"]["erasures"])}
    yield from ((e["still_open"] == [], e, f"all drafts were decided, and these are open: {e['still_open']}") for e in h.by_op["all-decided"])
    for e, p, r in h.said:
        if r and e["t0"] > h.end:
            yield r["state"] == "complete" or awaits_decision(r) and not undecided.isdisjoint(r["drafts"]), e, f"{p} never completed: {r}"
    yield from ((bool(e["statuses"]) and not any(s["records_missing"] for s in e["statuses"]), e, "the sites did not settle") for e in h.by_op["settled"] + h.by_op["model"])

@promise(53)
def documented(h):
    yield from ((e["exit"] is None, e, f"{e['node']} exited by itself") for e in h.by_op["alive"])
    leaving = {e["leaving"] for e in h.by_op["propose"]}
    also = {"erase": [409], "approve": [403, 404, 409], "cancel": [404, 409], "certificate": [404, 409], "draft": [404], "version": [404], "contribution": [404],
            "me": [401], "meddle": [403], "mistyped": [422], "batch-draft": [404], "batch-approval": [404, 409], "list": [404]}
    for e in h.events:
        if "status" in e:
            forbidden = e["site"] in leaving or (e["op"], e["who"]) == ("erase", "feed")
            is_judged_as_stay = "stays" in e and e["op"] in ("erase", "preview", "other-stay")  # by promises 83 and 84
            yield e["status"] in (200, 202, 204, *UNSURE, *also.get(e["op"], []), *[403] * forbidden, *[422] * is_judged_as_stay), e, "an undocumented reply"

@promise(54)
def removal(h):
    if (agreed := h.ok("agree")) and len(agreed) == h.by_op["propose"][0]["members"] // 2:  # with the proposer, a majority
        site, agreed = agreed[0]["leaving"], agreed[-2:]
        yield any(e["site"] == site and e["status"] == 200 for e in h.during("predict", [(agreed[0]["t1"], agreed[1]["t0"])])), agreed[0], "too few approvals were enough"
        for e in h.during("predict", [(agreed[1]["t1"] + h.grace, NEVER)]):
            yield e["status"] != 200 or e["site"] != site and site not in h.slots.get(e["got"].get("model_version"), {}), e, f"{site} still has a part"

@promise(55)
def needs_its_disks(h):
    return ((e["exit"] not in (None, 0) and f"{e['site']}/{e['folder']}" in e["said"], e, f"without its {e['folder']}, its exit code is {e['exit']}")
            for e in h.by_op["unmounted"])

@promise(58)
def stays_home(h):
    for e in h.by_op["scan"]:
        strays = [p for p in e["patients"] if e["site"] not in h.sent_to[p]]
        yield not strays and not e["ids"], e, f"its files or log have {e['ids']} ids, and the records of {strays[:3]}"
    yield from ((not re.search(r"MRN\d", str(e["got"])), e, "an error quotes an id") for e in h.events if e.get("status", 0) >= 400)

@promise(59)
def roles(h):
    yield from ((e["status"] == 403, e, "a token that may only load was let in") for e in h.by_op["erase"] if e["who"] == "feed" and e["status"] not in UNSURE)
    yield from ((e["was_refused"] and e["reply"] in (0, 401, 408), e, "a revoked token was let in") for e in h.by_op["revoked"])

@promise(92)
def repeats_are_safe(h: History) -> Iterator:
    """Clients send every kind of call again, so the other judges see any harm that this does. Promise 53 judges the statuses."""
    for e in h.events:
        if e.get("status", 0) >= 400:
            yield e["content_type"] == "application/problem+json", e, f"a {e['status']} is {e['content_type']}"
            yield e["status"] != 503 or (e["retry_after"] or "").isdigit(), e, "a 503 has no Retry-After"
    yield from unanswered_decisions(h)
    yield from answered_decisions(h)

def unanswered_decisions(h: History) -> Iterator:
    """A decision that got 503 or no reply succeeds when it is sent again, if no other was tried and no disk with the draft was lost."""
    tries, seen = defaultdict(list), Earliest()
    for e in h.ok("draft"):
        seen.note(h.draft(e), e["t0"])
    for e in sorted(h.by_op["approve"] + h.by_op["cancel"], key=itemgetter("t0")):
        if (e["op"], e["who"]) != ("approve", "alice"):  # She is the author, so that decides nothing.
            tries[h.draft(e)].append(e)
    for draft, (first, *later) in tries.items():
        since = min(seen[draft], h.lists.get(draft, NEVER))
        if first["status"] in UNSURE and since < first["t0"] and all((e["op"], e["site"]) == (first["op"], first["site"]) for e in later):
            for e in later:
                if e["status"] not in (*UNSURE, 403) and not h.lost_disk(e["site"], since, e["t1"]) and bisect(h.losses, since) == h.epoch(e):
                    yield e["status"] < 300, e, f"the unanswered decision on line {first['line']} now gets {e['status']}: {e['got']}"

def answered_decisions(h: History) -> Iterator:
    """A decision that is sent to its site again gets the first one's answer, unless that site has lost a disk meanwhile."""
    first, erased = {}, lambda e: {r["id"] for r in e["got"].get("erasures", [])} if e["op"] == "approve" else None
    for e in sorted(h.by_op["approve"] + h.by_op["cancel"], key=itemgetter("t1")):
        before = first.get(key := (e["op"], e["site"], e["who"], e["draft"]))
        if before and before["t1"] < e["t0"] and e["status"] not in (*UNSURE, 403) and not h.lost_disk(e["site"], before["t0"], e["t1"]):
            yield e["status"] == before["status"] and erased(e) == erased(before), e, f"the decision on line {before['line']} now gets {e['status']}: {e['got']}"
        if 200 <= e["status"] < 300:
            first.setdefault(key, e)


def verdict(history, number):
    """The number of cases, and the broken ones."""
    count, broken = 0, []
    for kept, e, seen in PROMISES[number][1](history):
        count += 1
        broken += [] if kept else [(e, seen)]
    return count, broken


def by_fault(h, broken):
    """The broken cases by the last fault that had begun. A patient counts under the fault in which it first broke this promise."""
    groups, first, starts = defaultdict(list), {}, [e["t0"] for e in h.by_op["strike"]]
    for e, seen in sorted(broken, key=lambda case: case[0]["t1"]):
        kind = h.by_op["strike"][n - 1]["kind"] if (n := bisect(starts, e["t1"])) else "the start"
        patient = re.search(r"site-\d\|MRN\d+", seen)
        groups[first.setdefault(patient[0], kind) if patient else kind].append((e, seen))
    return groups


def read(path):
    with open(path) as file:
        return [json.loads(text) | {"line": line} for line, text in enumerate(file, 1)]


def report(events):
    h, bugs, untested = History(events), [], []
    for number, (name, _) in sorted(PROMISES.items()):
        count, broken = verdict(h, number)
        print(f"{number:3} {name:20} {count:8} checks {len(broken):6} violations")
        untested += [] if count or not h.applies(number) else [f"{number} ({name})"]
        bugs += [f"{number} ({name})"] if broken else []
        for kind, cases in list(by_fault(h, broken).items())[:6]:
            e, seen = cases[0]
            print(f"      {len(cases)} from {kind} on; the first on line {e['line']}, {e['t0'] - h.terms['t0']:.3f} s in, at {e.get('site')}: {seen[:400]}")
    totals = (f"seed {h.terms['seed']}, {events[-1]['t1'] - h.terms['t0']:.0f} s, {sum('status' in e for e in events)} requests, "
              f"{sum(map(bool, h.final.values()))} erasures, {len(h.by_op['fault'])} faults")
    print(*[e["trace"] for e in h.by_op["broken"]], totals, sep="\n")
    if h.by_op["broken"]:
        print("INCOMPLETE: a client or a scene failed, as shown above")
    if untested:
        cause = " The run stopped before its end." if not h.twin else " The run had only some kinds of fault." if h.terms["only_faults"] else ""
        print(f"INCOMPLETE: these promises had no checks: {', '.join(untested)}.{cause}")
    if bugs:
        print(f"BUG: broken promises: {', '.join(bugs)}")
        return 1
    if untested or h.by_op["broken"]:
        return 2
    print(f"All {sum(map(h.applies, PROMISES))} promises were kept")
    return 0

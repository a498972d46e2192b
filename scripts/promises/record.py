"""Runs clients against real nodes while faults strike, and writes all that it sees to OUT/record.jsonl. It judges nothing.

Needs Linux, root (for a network namespace), nft, ip and etcd.
"""
import argparse, itertools, json, os, random, re, signal, struct, subprocess, sys, threading, time, traceback
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

from nodes import HUBS, LEASE, LIMIT, LIMITED, MIRRORED, NODES, SITES, Federation, now, tamsin

LEARNERS = {"ridge": [], "mlp": "--learner mlp --shards 3 --slices 4 --setting epochs=100".split()}
LEARNERS["mlp-alone"] = LEARNERS["mlp"] + ["--no-base"]
COLUMNS = "patient_id,encounter_id,hour,HR,O2Sat,Temp,Resp,Age,SepsisLabel\n"
STAY = [{"hour": 1, "HR": 92, "Temp": 37.5, "Age": 60}, {"hour": 2, "HR": 118, "Temp": 38.75, "Age": 60}]
MARK = 77.1234130859375  # Each first hour has this HR, and the patient's serial number in O2Sat, to be found on disks.
ID = re.compile(rb"MRN\d{7}")


def together(*actions):
    with ThreadPoolExecutor(len(actions)) as pool:
        return [future.result() for future in [pool.submit(action) for action in actions]]


def until(probe, patience):
    deadline = now() + patience
    while not (found := probe()) and now() < deadline:
        time.sleep(0.1)
    return found


class Clients(Federation):
    """Hospitals' systems and their privacy offices. An identifier is always recorded in full, as `site-2|MRN0000007`."""

    def __init__(self, out, flags, seed):
        super().__init__(out, flags)
        self.seed, self.rng, self.members, self.over = seed, random.Random(seed), list(SITES), threading.Event()
        self.serials, self.names, self.ids, self.naming = {}, [], {}, threading.Lock()
        self.numbers = {site: itertools.count() for site in SITES}  # so each number is a stranger's at every other hospital
        self.charts, self.loading = {site: {} for site in SITES}, {site: threading.Lock() for site in SITES}  # patient -> revision
        self.stock, self.asked, self.cases, self.leader = [], [], itertools.count(), HUBS[0]
        self.traced, self.untraced = {}, {site: [] for site in SITES}

    def invent(self, site, count=1):
        with self.naming:
            new = [f"{site}|MRN{next(self.numbers[site]):07}" for _ in range(count)]
            self.serials |= {patient: len(self.names) + n for n, patient in enumerate(new)}
            self.names += new
        return new

    def rows(self, site, patient, revision):
        """Every revision corrects the second hour, and every other one adds an hour."""
        rng, name = random.Random(site + patient), patient.removeprefix(site + "|")
        septic, age, hours = rng.random() < 0.2, rng.randrange(20, 90), rng.randrange(4, 12) + revision // 2
        return [f"{name},e1,1,{MARK},{90 + self.serials[patient] / 4096},37,18,{age},0\n"] + [
            f"{name},e1,{hour},{rng.randrange(60, 110) + 20 * septic},{rng.randrange(92, 100)},{37 + septic + (hour == 2) * revision / 64},"
            f"{rng.randrange(12, 26)},{age},{int(septic)}\n" for hour in range(2, hours + 1)]

    def load(self, site, patients, correct=False, op="load"):
        """One load at a time for each site, sent until it is answered, so that the source's newest revision is the site's."""
        with self.loading[site]:
            chart = self.charts[site]
            chart |= {patient: chart.get(patient, 0) + correct for patient in patients}
            rows = {patient: self.rows(site, patient, chart[patient]) for patient in patients}
            return self.insist(op, site, "/v1/records", COLUMNS + "".join(itertools.chain(*rows.values())), who="feed", timeout=120,
                               patience=150, charts={patient: [len(rows[patient]), chart[patient]] for patient in patients})

    def learn_ids(self, rng, patients):
        keep = lambda text: [found["id"] for found in json.loads(text)["patients"]]
        ask = lambda: self.call("preview", rng.choice(self.members), "/v1/erasures/preview", {"patient_ids": patients}, keep=keep)
        if reply := until(lambda: (reply := ask())["status"] == 200 and reply, 90):
            self.ids |= zip(patients, reply["got"])

    def admit(self, rng, site, count):
        """New patients, of whom some are seen at other hospitals under the same identifier."""
        self.learn_ids(rng, patients := self.invent(site, count))
        others = rng.sample([other for other in self.members if other != site], 2)
        for holder, some in zip([site, *others], [patients, patients[:count // 3], patients[:count // 6]]):
            if some and self.load(holder, some)["status"] == 200:
                self.insist("place", holder, "/v1/placements", {"patient_ids": some}, patience=10)
        self.stock += patients

    def take(self, rng, count=1):
        with self.naming:
            taken = [self.stock.pop(rng.randrange(len(self.stock))) for _ in range(min(count, len(self.stock)))]
        if short := self.invent(rng.choice(SITES), count - len(taken)):
            self.learn_ids(rng, short)
        return taken + short

    def anywhere(self, rng, op, path, body=None, sites=None, **options):
        """Asks one site after another until one gives an answer."""
        ask = lambda: self.call(op, rng.choice(sites or self.members), path, body, **options)
        return until(lambda: (reply := ask())["status"] not in (0, 403, 503) and reply, 90) or {"status": 0, "got": None}

    def erase(self, rng, who, patients, sites=None):
        self.asked += patients
        return self.anywhere(rng, "erase", "/v1/erasures" + rng.choice(["", "?wait=fenced", "?wait=complete"]), sites=sites, who=who,
                             body={"patient_ids": patients, "reference": f"case-{next(self.cases)}"}, timeout=2)

    def link(self, rng, who, *person, op="link"):
        self.asked += person
        return self.anywhere(rng, op, "/v1/links" + "/withdraw" * (op == "withdraw"), {"links": [person]}, who=who)

    def decide(self, rng, draft, sites):
        """Somebody approves the draft, cancels it, does both at once, or leaves it."""
        time.sleep(rng.random())
        shown = self.anywhere(rng, "draft", f"/v1/drafts/{draft}", sites=sites, draft=draft)
        if shown["status"] == 200:
            approve = lambda: self.anywhere(rng, "approve", f"/v1/drafts/{draft}/approve?review={shown['got']['review']}", sites=sites,
                                            method="POST", who="bob", draft=draft, shown=shown["got"]["erasures"])
            cancel = lambda: self.anywhere(rng, "cancel", f"/v1/drafts/{draft}/cancel", sites=sites, method="POST", who="alice", draft=draft)
            together(*rng.choice([[approve], [cancel], [approve, cancel], [cancel, approve], [lambda: None]]))

    # What a clerk does next is one of these stories, each about patients whom no other story has.

    def story_plain(self, rng, who):
        patients = self.take(rng, rng.randint(1, 3))
        self.erase(rng, who, patients)
        self.load(rng.choice(self.members), patients[:1])

    def story_storm(self, rng, who):
        self.erase(rng, who, self.take(rng, 15), sites=[site for site in self.members if site not in LIMITED][:2])

    def story_load_races(self, rng, who):
        self.learn_ids(rng, new := self.invent(site := rng.choice(self.members)))
        together(lambda: time.sleep(rng.random() / 50) or self.erase(rng, who, new), lambda: time.sleep(rng.random() / 50) or self.load(site, new))

    def story_linked(self, rng, who):
        person = self.take(rng, rng.randint(2, 4))
        for pair in itertools.pairwise(person):
            self.link(rng, rng.choice([who, "feed"]), *pair)
        time.sleep(rng.random())
        self.erase(rng, who, [rng.choice(person)])

    def story_withdrawn(self, rng, who):
        a, b = self.take(rng, 2)
        for op in ["link", "withdraw", "link"][:rng.randint(2, 3)]:
            self.link(rng, "feed", a, b, op=op)
            time.sleep(rng.random() / 2)
        self.erase(rng, who, [a])

    def story_late_link(self, rng, who):
        a, b = self.take(rng, 2)
        erase, link = lambda: self.erase(rng, who, [a]), lambda: self.link(rng, rng.choice([who, "feed", "feed"]), a, b)
        _, linked = together(erase, link) if rng.random() < 0.4 else (erase(), link())
        for draft in (linked["got"] or {}).get("drafts", []):
            self.decide(rng, draft, None)

    def story_list(self, rng, who):
        self.learn_ids(rng, strangers := self.invent(site := rng.choice(LIMITED), LIMIT))
        reply = self.erase(rng, "alice", self.take(rng, 2) + strangers, sites=[site])
        if draft := (reply["got"] or {}).get("draft"):
            self.call("approve", site, f"/v1/drafts/{draft}/approve", method="POST", who="alice", draft=draft, shown=[])
            self.decide(rng, draft, [site])

    def story_forbidden(self, rng, who):
        self.asked += (patients := self.take(rng))
        self.call("erase", rng.choice(self.members), "/v1/erasures", {"patient_ids": patients}, who="feed")

    # One turn of each kind of client

    def clerk(self, rng, who):
        rng.choice([getattr(self, name) for name in dir(self) if name.startswith("story_")])(rng, who)

    def feed(self, rng, site):
        if site in self.members:
            if len(self.stock) < 400:
                self.admit(rng, site, 12)
            patients = rng.sample(list(self.charts[site]), 3)
            self.load(site, patients, correct=rng.random() < 0.6)

    def predict(self, rng, site):
        if rng.random() < 0.8:
            reply = self.call("predict", site, "/v1/predict", {"hours": STAY}, timeout=30)
        else:
            table = "patient_id,encounter_id,hour,HR,Temp,Age\n" + "".join("x,e,{hour},{HR},{Temp},{Age}\n".format(**row) for row in STAY)
            reply = self.call("predict", site, "/v1/predict/batch", table, timeout=30, keep=lambda text: (got := json.loads(text)) | {"risk": got["risks"][-1]})
        if reply["status"] == 200 and (version := reply["got"].get("model_version")) not in self.traced:
            self.traced[version] = (site, "version")
            self.untraced[site].append(("version", version))

    def trace(self, rng, site):
        """Follows each new version to its checkpoints, and now and then an old one."""
        if self.traced and rng.random() < 0.05:
            name, (owner, kind) = rng.choice(list(self.traced.items()))
            self.untraced[owner].insert(0, (kind, name))
        while self.untraced[site]:
            kind, name = self.untraced[site][-1]
            if (reply := self.call(kind, site, f"/v1/{kind}s/{name}", name=name))["status"] in (0, 503):
                return
            self.untraced[site].remove((kind, name))
            for slot in reply["got"].get("sites", []):
                if slot["contribution"] not in self.traced:
                    self.traced[slot["contribution"]] = (slot["site"], "contribution")
                    self.untraced[slot["site"]].append(("contribution", slot["contribution"]))

    def status(self, site):
        got = self.call("status", site, "/v1/status")["got"] or {}
        self.leader = got.get("leader") or self.leader
        return got

    def poll(self, rng, site):
        patients = self.asked[-3:] + rng.choices(self.asked[-60:] or [0], k=3) + rng.choices(self.asked or [0], k=2)
        if ids := [self.ids[patient] for patient in patients if patient in self.ids]:
            self.call("lookup", site, "/v1/erasures/lookup", {"ids": ids}, timeout=30)

    def watch(self, rng, site):
        self.status(site)
        if rng.random() < 0.15:
            self.call("head", site, "/v1/ledger/head", keep=lambda text: text.split("\n\n")[0].split("\n")[1:])
            self.call("place", site, "/v1/placements", {"patient_ids": self.asked[-8:] + rng.sample(list(self.charts[site]), 8)})

    def certify(self, rng, _):
        if id := self.ids.get(rng.choice(rng.choice([self.asked, self.asked[-20:]]) or [0])):
            keep = lambda text: (content := json.loads(text)["content"])["summary"] | {"retired": [
                [f"site-{holder['site']}", holder["identifier"], old["checkpoint"]]
                for holder in content["evidence"]["holders"] for shard in holder["retirements"] for old in shard["retired"]]}
            reply = self.call("certificate", rng.choice(self.members), f"/v1/erasures/{id}/certificate", keep=keep, id=id)
            if reply["status"] == 200:
                forged = rng.random() < 0.2
                digit = rng.choice(list(re.finditer(r'(?<=": )\d|(?<=T\d\d:\d\d:\d)\d', text := reply["text"])))
                (file := self.out / "certificate.json").write_text(
                    text[:digit.start()] + "12"[digit[0] == "1"] + text[digit.end():] if forged else text)
                done = tamsin("verify", file, "--trust", self.dir / "trust.json")
                self.note("verify", id=id, forged=forged, exit=done.returncode, said=(done.stdout + done.stderr)[-300:] * (not forged and done.returncode != 0))

    def read_trail(self, site):
        wanted = ("erasure_requested", "patients_erased", "request_recovered", "gap", "unwitnessed")
        keep = lambda text: [{key: line[key] for key in ("action", "who", "reference", "pseudonyms")}
                             for line in map(json.loads, text.splitlines()) if line["action"] in wanted]
        return self.call("trail", site, "/v1/audit-trail", keep=keep)

    def scan(self, node):
        t0, found, names, ids = now(), set(), [], 0
        for path, content in self.files(self.dir / node):
            names += re.findall("[0-9a-f]{64}", path.name)
            ids += len(ID.findall(content))
            for after in content.split(struct.pack("<f", MARK))[1:]:
                serial = (struct.unpack("<f", after[:4].ljust(4))[0] - 90) * 4096
                if 0 <= serial < len(self.names) and serial.is_integer():
                    found.add(self.names[int(serial)])
        ids += len(ID.findall((self.dir / f"{node}.log").read_bytes()))
        self.note("scan", t0=t0, site=node, patients=sorted(found), names=names, ids=ids)

    def repeat(self, turn, subject, pause):
        def loop(rng=random.Random(f"{self.seed} {turn.__name__} {subject}")):
            try:
                while not self.over.wait(pause * 2 * rng.random()):
                    turn(rng, subject)
            except Exception:
                self.note("broken", trace=traceback.format_exc())
        thread = threading.Thread(target=loop, daemon=True)
        thread.start()
        return thread


class Run(Clients):
    """The faults, the operator who follows the runbooks after each, and the end."""

    def linger(self, least=0.3):
        time.sleep(least + 2 * LEASE * self.rng.random())

    def endure(self, *away):
        """Holds a fault that the other hospitals should outlive, until they show that they do."""
        t0, spared = now(), [site for site in self.members if site not in away]
        self.linger(LEASE * 1.2)
        t1, probe = now(), lambda: self.call("erase", self.rng.choice(spared), "/v1/erasures?wait=fenced", who="bob",
                                             body={"patient_ids": self.invent(spared[0])})
        until(lambda: (reply := probe())["status"] == 202 and reply["got"]["erasures"][0]["state"] != "accepted", 20)
        until(lambda: all(self.call("predict", site, "/v1/predict", {"hours": STAY})["status"] == 200 for site in spared), 20)
        self.note("endured", t0=t0, late=t1, spared=spared)

    @contextmanager
    def ambushed(self, site):
        """Freezes a site, and has fresh questions wait in its sockets for the moment that it wakes."""
        ready, wake = threading.Barrier(5, timeout=40), threading.Event()

        def lurk(turn):
            turn(self.rng, site), ready.wait(), wake.wait(), turn(self.rng, site)
        for turn in (self.predict, self.predict, self.poll, self.watch):
            threading.Thread(target=lurk, args=[turn], daemon=True).start()
        ready.wait()
        with self.paused(site):
            yield
            wake.set(), time.sleep(0.1)

    @contextmanager
    def with_old_disk(self, how, *nodes, with_mirror=True):
        for node in nodes:
            if how != "empty" and (self.rng.random() < 0.5 or not (self.out / "backups" / node).exists()):
                self.back_up(node), self.linger(1)
        with self.killed(*nodes):
            for node in nodes:
                self.replace_disk(node, how, with_mirror)
            yield

    def deck(self):
        """For each fault: the only sites that it may stop (None if it may stop all), and a context in which it lasts."""
        rng, site, leader = self.rng, self.rng.choice(self.members), self.leader
        peers = rng.sample([hub for hub in HUBS if hub != leader], 2)
        way, age = rng.choice([{}, {"verdict": "reject with tcp reset"}]), rng.choice(["empty", "copy"])
        return {
            "kill-site": ([site], lambda: self.killed(site)),
            "restart-site": (None, lambda: self.killed(site, how=signal.SIGTERM)),
            "pause-site": ([site], lambda: self.ambushed(site)),
            "cut-site": ([site], lambda: self.cut([site], HUBS, **way)),
            "mute-site": ([site], lambda: self.cut([site], HUBS, both_ways=False)),
            "deafen-site": ([site], lambda: self.cut(HUBS, [site], both_ways=False)),
            "empty-site": (None, lambda: self.with_old_disk("empty", site)),
            "restore-site": (None, lambda: self.with_old_disk(rng.choice(["copy", "rollback"]), site)),
            "lose-one-of-two-disks": (None, lambda: self.with_old_disk(age, rng.choice(MIRRORED), with_mirror=False)),
            "restore-site-alone": (None, lambda: self.restored_alone(site)),
            "crash-loop": (None, lambda: self.crash_loop(rng.choice([site, leader]))),
            "kill-leader": ([], lambda: self.killed(leader)),
            "pause-leader": ([], lambda: self.paused(leader, send=rng.choice([os.kill, os.killpg]))),
            "cut-leader-from-peers": ([], lambda: self.cut([leader], HUBS, both_ways=rng.random() < 0.5, **way)),
            "cut-leader-from-sites": ([], lambda: self.cut([leader], SITES, **way)),
            "cut-site-from-leader": (None, lambda: self.cut([leader], [site], **way)),
            "cut-leader-from-one-peer": ([], lambda: self.cut([leader], peers[:1], **way)),
            "split-brain": ([site], lambda: self.cut([leader, site], set(NODES) - {leader, site}, **way)),
            "lose-packets": (None, lambda: self.cut(HUBS, NODES, verdict="numgen random mod 100 < 20 drop")),
            "old-hub-disk": ([], lambda: self.with_old_disk(rng.choice([age, "rollback"]), rng.choice(HUBS))),
            "two-old-hub-disks": (None, lambda: self.with_old_disk(age, *rng.sample(HUBS, 2))),
            "forgetful-majority": (None, lambda: self.forgetful_majority(leader, *peers)),
            "no-majority": (None, lambda: rng.choice([self.killed, self.paused])(*rng.sample(HUBS, 2))),
            "kill-everything": (None, lambda: self.killed(*NODES)),
            "several": (None, self.several),
            "lose-ledger": (None, lambda: self.ledger_lost("empty")),
            "restore-ledger": (None, lambda: self.ledger_lost("copy")),
            "remove-site": (None, self.removed)}

    @contextmanager
    def restored_alone(self, site):
        with ExitStack() as stack:
            with self.with_old_disk("copy", site):
                stack.enter_context(self.cut([site], HUBS))
            yield

    @contextmanager
    def crash_loop(self, node):
        for _ in range(6):
            with self.killed(node):
                pass
            time.sleep(self.rng.random() * 0.6)
        yield

    @contextmanager
    def forgetful_majority(self, leader, lagging, forgetful):
        """Only the leader is left with the newest entries, and then it dies. The other two must wait for it."""
        self.back_up(forgetful)
        with ExitStack() as stack:
            with self.killed(lagging):
                self.linger(3)
                stack.enter_context(self.killed(leader))
                with self.killed(forgetful):
                    self.replace_disk(forgetful, self.rng.choice(["empty", "copy"]))
            with self.outage([forgetful], "behind"):
                time.sleep(4)
                yield

    @contextmanager
    def several(self):
        with ExitStack() as stack:
            for node in self.rng.sample(self.members + HUBS, 4):
                how = self.rng.choice([self.killed, self.paused, lambda node: self.cut([node], HUBS)] +
                                      [lambda node: self.with_old_disk(self.rng.choice(["empty", "copy"]), node)] * (node in SITES))
                stack.enter_context(how(node))
                time.sleep(self.rng.random())
            yield

    @contextmanager
    def ledger_lost(self, how):
        self.back_up(*HUBS), self.heal(), self.linger(1)
        t0 = now()
        with self.killed(*HUBS):
            for hub in HUBS:
                self.replace_disk(hub, how)
        yield
        self.recover(self.rng.choice(self.members))
        with self.killed(self.rng.choice(self.members + HUBS)):  # in the middle of the recovery
            self.recover(self.rng.choice(self.members))
        until(lambda: self.recover(*self.members) and self.serving(), 60)
        self.note("ledger-lost", t0=t0)

    @contextmanager
    def removed(self):
        if len(self.members) == len(SITES):
            leaving = self.members[-1]
            proposal = self.insist("propose", SITES[0], f"/v1/sites/{leaving}", method="DELETE", leaving=leaving)["got"]["id"]
            for site in SITES[1:3]:
                time.sleep(LEASE * 1.5)
                self.insist("agree", site, f"/v1/proposals/{proposal}/approve", method="POST", leaving=leaving)
            self.members.remove(leaving)
        yield

    def recover(self, *sites):
        return together(*(lambda site=site: self.note("recover", site=site, exit=tamsin("recover", self.dir / site, "--wait", "2s").returncode) for site in sites))

    def serving(self):
        return all(self.status(site).get("serving") for site in self.members)

    def heal(self):
        """Restarts whatever has died, waits, and follows "Send lost records again" in the runbooks."""
        for node in [node for node, process in self.running.items() if process.poll() is not None]:
            self.stop(node), self.start(node)
        t0, whole = now(), lambda: self.serving() and self.status(SITES[0]).get("hubs_voting") == len(HUBS)
        healed = until(whole, 40)
        self.note("healed", t0=t0, healed=healed, refusals={site: self.status(site).get("refusal") for site in self.members if not healed})
        healed = healed or self.recover(*self.members) and until(whole, 20)  # so that the run can go on
        for site in self.members if healed else []:
            if self.status(site).get("records_missing"):
                patients = list(self.charts[site])
                missing = self.insist("missing", site, "/v1/records/missing", {"patient_ids": patients})["got"]["missing"]
                if lost := list(itertools.compress(patients, missing)):
                    self.load(site, lost, op="resend")
                    if self.status(site).get("records_missing"):
                        self.insist("write-off", site, "/v1/records/write-off", {"patient_ids": lost})
        return healed

    def strike(self, kinds, seconds):
        deadline = now() + seconds
        for turn in itertools.count():
            for kind in self.rng.sample(kinds, len(kinds)):
                if turn and now() > deadline:
                    return True
                t0, (away, fault) = now(), self.deck()[kind]
                with fault():
                    self.linger() if away is None else self.endure(*away)
                self.note("fault", t0=t0, kind=kind)
                healed = self.heal()
                print(f"{kind}: {now() - t0:.1f} s", flush=True)
                if not healed:
                    return False
                self.read_trail(self.rng.choice(self.members))
                time.sleep(self.rng.random())

    def settle(self, op):
        def model():
            seen = [self.status(site) for site in self.members]
            return all(s.get("settled") and s["serving"] for s in seen) and len({s["model_version"] for s in seen}) == 1 and seen
        statuses = until(model, 90) or []
        table = COLUMNS + "".join(row for patient in self.names[:20] for row in self.rows(SITES[0], patient, 0))
        risks = [self.insist("batch", site, "/v1/predict/batch", table, patience=5)["got"] for site in self.members]
        self.note(op, statuses=statuses, risks=risks)

    def finish(self):
        """With all clients gone: asks every site about everyone, audits them, and trains the twin."""
        until(lambda: (self.call("network", SITES[0], "/v1/network", keep=lambda text: json.loads(text)["backlog"])["got"] or {}).get("open") == 0, 90)
        self.note("end", members=self.members)
        self.learn_ids(self.rng, self.names)
        for site in self.members:
            found = self.insist("lookup", site, "/v1/erasures/lookup", {"ids": [self.ids[patient] for patient in self.names]}, timeout=30)
            self.load(site, list(self.charts[site]))
            self.insist("drafts", site, "/v1/drafts"), self.read_trail(site)
        self.settle("model")
        for site in self.members:
            done = tamsin("audit", self.dir / site)
            self.note("audit", site=site, exit=done.returncode, said=(done.stdout + done.stderr)[-600:] * (done.returncode != 0))
        for node in NODES:
            self.scan(node)
        self.stop(*NODES)
        self.note("twin-starts")
        self.dir, erased = self.out / "twin", set(itertools.compress(self.names, found["got"]["erasures"]))
        self.start(*NODES)
        for site in self.members:
            self.load(site, sorted(set(self.charts[site]) - erased))
        if len(self.members) < len(SITES):
            self.members = list(SITES)
            with self.removed():
                pass
        self.settle("twin")

    def play(self, kinds, seconds):
        self.note("begin", seed=self.seed, lease=LEASE, limit=LIMIT, limited=LIMITED, sites=SITES, hubs=HUBS)
        self.firewall(), self.start(*NODES)
        together(*(lambda site=site: self.admit(random.Random(site), site, 100) for site in SITES))
        self.heal()
        threads = [self.repeat(turn, site, pause) for site in SITES for turn, pause in
                   [(self.predict, 0.01), (self.poll, 0.08), (self.watch, 0.05), (self.trace, 0.02), (self.feed, 0.6)]]
        threads += [self.repeat(self.clerk, f"clerk{n}", 0.5) for n in range(6)]
        threads += [self.repeat(self.certify, None, 0.1), self.repeat(lambda rng, _: self.scan(rng.choice(SITES)), None, 0.3)]
        if self.strike(kinds or list(self.deck()), seconds):
            self.over.set()
            for thread in threads:
                thread.join()
            self.heal(), self.finish()


def options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tamsin", type=Path, default=os.environ.get("TAMSIN", "target/release/tamsin"), help="the program to check")
    parser.add_argument("--seed", type=int, default=1, help="fixes the order of the faults; threads still interleave as they will")
    parser.add_argument("--seconds", type=float, default=120, help="the faults go on for longer if some have not had their turn")
    parser.add_argument("--learner", choices=LEARNERS, default="ridge")
    parser.add_argument("--faults", type=lambda text: text.split(","), help="only these kinds, as in kill-site,lose-ledger")
    return parser


if __name__ == "__main__":
    parser = options()
    parser.add_argument("out", type=Path, help="a new or empty folder")
    given = parser.parse_args()
    if "OWN_NETWORK" not in os.environ:
        os.execvpe("unshare", ["unshare", "--net", sys.executable, "-B", *sys.argv], os.environ | {"OWN_NETWORK": "1", "TAMSIN": str(given.tamsin)})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    sys.setswitchinterval(0.001)
    given.out.mkdir(parents=True, exist_ok=True)
    run = Run(given.out.resolve(), LEARNERS[given.learner], given.seed)
    try:
        run.play(given.faults, given.seconds)
    except BaseException:
        run.note("broken", trace=traceback.format_exc())
    run.stop(*run.running)
    with run.writing:
        run.file.flush()
        os._exit(0)  # without waiting for clients that are still talking to dead nodes

"""Hospitals' systems and privacy offices: the requests that go on while the faults strike."""
import itertools
import json
import random
import re
import struct
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import fhir
from nodes import HUBS, LIMIT, LIMITED, NEWCOMER, SITES, Federation, now, tamsin

COLUMNS = "patient_id,encounter_id,hour,HR,O2Sat,Temp,Resp,Age,SepsisLabel\n"
STAY = [{"hour": 1, "HR": 92, "Temp": 37.5, "Age": 60}, {"hour": 5, "HR": 96, "Temp": 37.5, "Age": 60}, {"hour": 9, "HR": 118, "Temp": 38.75, "Age": 60}]
EVERY_HOUR = [next((row for row in STAY if row["hour"] == hour), {"hour": hour, "Age": 60}) for hour in range(1, 10)]  # the same stay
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
        self.charts = {site: {} for site in [*SITES, NEWCOMER]}  # patient -> revision
        self.loading = {site: threading.Lock() for site in self.charts}
        self.office, self.is_open, self.under_way = threading.Condition(), True, 0
        self.imported, self.whole_lists = [], []
        self.stock, self.asked, self.cases, self.leader = [], [], itertools.count(), HUBS[0]
        self.stories = [name.removeprefix("story_") for name in dir(self) if name.startswith("story_")]
        self.traced, self.untraced = {}, {site: [] for site in self.charts}

    def invent(self, site, count=1):
        site = SITES[0] if site == NEWCOMER else site  # since ids are invented before it has joined, and has a system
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

    def load(self, site, patients, correct=False, op="load", patience=150):
        """One load at a time for each site, sent until it is answered, so that the source's newest revision is the site's."""
        with self.loading[site]:
            chart = self.charts[site]
            chart |= {patient: chart.get(patient, 0) + correct for patient in patients}
            rows = {patient: self.rows(site, patient, chart[patient]) for patient in patients}
            return self.insist(op, site, "/v1/records", COLUMNS + "".join(itertools.chain(*rows.values())), who="feed", timeout=120,
                               patience=patience, charts={patient: [len(rows[patient]), chart[patient]] for patient in patients})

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

    @contextmanager
    def at_work(self):
        with self.office:
            self.office.wait_for(lambda: self.is_open)
            self.under_way += 1
        try:
            yield
        finally:
            with self.office:
                self.under_way -= 1
                self.office.notify_all()

    def open_office(self, is_open):
        """While it is closed, clerks send no request, link or decision. All other clients go on."""
        with self.office:
            self.is_open = is_open
            self.office.notify_all()
            self.office.wait_for(lambda: is_open or not self.under_way)

    def anywhere(self, rng, op, path, body=None, sites=None, final=(), **options):
        """Asks one site after another until one gives an answer. 403 is that of a removed hospital, unless it is `final`."""
        def ask():
            with self.at_work():
                return self.call(op, rng.choice(sites or self.members), path, body, **options)
        return until(lambda: (reply := ask())["status"] not in {0, 403, 503} - set(final) and reply, 90) or {"status": 0, "got": None}

    def erase(self, rng, who, patients, sites=None, waits=("", "?wait=fenced", "?wait=complete"), **more):
        self.asked += patients
        return self.anywhere(rng, "erase", "/v1/erasures" + rng.choice(waits), sites=sites, who=who,
                             body={"patient_ids": patients, "reference": f"case-{next(self.cases)}", **more}, timeout=2)

    def link(self, rng, who, *person, op="link"):
        self.asked += person
        return self.anywhere(rng, op, "/v1/links" + {"link": "", "withdraw": "/withdraw", "restore": "?restore=true"}[op], {"links": [person]}, who=who)

    def link_row(self, rng, *row):
        """A patient index's line of more than two identifiers."""
        self.asked += row
        return self.anywhere(rng, "row", "/v1/links", {"links": [row]}, who="feed")

    def cancel_row(self, rng, row, drafts):
        for draft in drafts:
            self.anywhere(rng, "cancel", f"/v1/drafts/{draft}/cancel", method="POST", who="alice", draft=draft, row=row)

    def look_up(self, rng, patients):
        self.anywhere(rng, "lookup", "/v1/erasures/lookup", {"ids": [self.ids[patient] for patient in patients if patient in self.ids]})

    def decide(self, rng, draft, sites):
        """Somebody approves the draft, cancels it, does both at once, or leaves it. Half the decisions are sent again afterwards,
        and some follow a try on which the client hung up."""
        time.sleep(rng.random())
        shown = self.anywhere(rng, "draft", f"/v1/drafts/{draft}", sites=sites, draft=draft)
        if shown["status"] == 200:
            hangs_up = rng.random() < 0.4
            doors = {op: [rng.choice(sites or self.members)] if hangs_up else sites for op in ("approve", "cancel")}

            def send(op: str, query: str, **options) -> None:
                path, options = f"/v1/drafts/{draft}/{op}{query}", options | {"method": "POST", "draft": draft}
                if hangs_up:
                    with self.at_work():
                        self.call(op, doors[op][0], path, hangs_up_after=rng.uniform(0.001, 0.02), **options)
                self.anywhere(rng, op, path, sites=doors[op], final=[403] * hangs_up, **options)
            approve = lambda: send("approve", f"?review={shown['got']['review']}", who="bob", shown=shown["got"]["erasures"])
            cancel = lambda: send("cancel", "", who="alice")
            decisions = rng.choice([[approve], [cancel], [approve, cancel], [cancel, approve], [lambda: None]])
            for _ in range(rng.choice([1, 2])):
                together(*decisions)

    # What a clerk does next is one of these stories, each about patients whom no other story has.

    def story_plain(self, rng, who):
        patients = self.take(rng, rng.randint(1, 3))
        self.erase(rng, who, patients)
        self.load(rng.choice(self.members), patients[:1])

    def story_storm(self, rng, who):
        self.erase(rng, who, self.take(rng, 15), sites=[site for site in self.members if site not in LIMITED][:2])

    def story_whole_list(self, rng, who):
        """A list that is one object. It names somebody twice and has a stranger, and is sent again or overlapped by another. An earlier list is read too."""
        self.learn_ids(rng, stranger := self.invent(rng.choice(SITES)))
        patients, sites = self.take(rng, 4) + stranger, [site for site in self.members if site not in LIMITED]
        self.asked += patients
        first = {"patient_ids": patients + patients[:1], "reference": f"case-{next(self.cases)}"}
        for body in [first, rng.choice([first, {"patient_ids": patients[:1:-1], "reference": f"case-{next(self.cases)}"}])]:
            sent = self.anywhere(rng, "erase", "/v1/erasure-lists" + rng.choice(["", "?wait=fenced", "?wait=complete"]), body, sites, who=who, timeout=2,
                                 keep=lambda text: {"erasures": [], "list": json.loads(text)})
            if sent["status"] == 202:
                self.whole_lists.append(sent)
                self.read_list(sent, rng.choice(["", "?wait=fenced", "?wait=complete"]))
                sites = rng.choice([sites, [sent["site"]]])
        if self.whole_lists:
            self.read_list(rng.choice(self.whole_lists))

    def read_list(self, sent: dict, wait: str = "") -> None:
        """Asks for the counts of a list that was acknowledged, and then for its erasures."""
        site, path, patients = sent["site"], f"/v1/erasure-lists/{sent['got']['list']['id']}", sent["patient_ids"]
        counts = self.call("list", site, path + wait, timeout=2, keep=lambda text: {"list": json.loads(text)}, patient_ids=patients,
                           sender=sent["who"], reference=sent["reference"], sent={"t0": sent["t0"], "t1": sent["t1"]})
        if counts["status"] == 200 and all(patient in self.ids for patient in patients):
            self.call("page", site, path + "/erasures", ids=[self.ids[patient] for patient in patients])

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

    def story_restored(self, rng, who):
        a, b = self.take(rng, 2)
        if all(self.link(rng, "feed", a, b, op=op)["status"] == 200 for op in ["link", "withdraw", "restore"]):
            self.erase(rng, who, [a])

    def story_own_link(self, rng, who):
        """Alice links more ids than she may erase to an erased one, and tries to be her own second person at another hospital."""
        self.learn_ids(rng, row := self.invent(rng.choice(SITES), LIMIT + 2))
        here, there = rng.sample(LIMITED, 2)
        if self.erase(rng, who, row[:1])["status"] == 202:
            drafts = (self.anywhere(rng, "row", "/v1/links", {"links": [row]}, sites=[here], who="alice")["got"] or {}).get("drafts", [])
            for draft in drafts:
                self.anywhere(rng, "approve", f"/v1/drafts/{draft}/approve", sites=[there], method="POST", who="alice", draft=draft, shown=[], final=[403])
            self.cancel_row(rng, row, drafts)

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

    def story_two_wrong_rows(self, rng, who):
        """Two rows join the same two strangers to people who are then erased as reviewed. Both rows are cancelled, or only one."""
        first, second, a, b = self.take(rng, 4)
        rows = [(first, a, b), (second, a, b)]
        if all(self.link_row(rng, *row)["status"] == 200 for row in rows):
            receipts = (self.erase(rng, who, [first, second], reviewed=[])["got"] or {}).get("erasures", [])
            for row, receipt in rng.sample(list(zip(rows, receipts)), len(receipts))[:rng.choice([1, 2, 2])]:
                self.cancel_row(rng, row, receipt.get("drafts", []))
            self.erase(rng, who, [a])

    def story_wrong_row_and_right_one(self, rng, who):
        gone, hers, stranger = self.take(rng, 3)
        if self.erase(rng, who, [gone])["status"] == 202:
            wrong = self.link_row(rng, gone, hers, stranger)
            self.link(rng, "feed", gone, hers)
            self.cancel_row(rng, (gone, hers, stranger), (wrong["got"] or {}).get("drafts", []))

    def story_fhir(self, rng, who):
        """Loads an export of two Patients, erases one, looks at the other, and erases that too. So the twin needs neither."""
        site, elsewhere = rng.sample([site for site in self.members if site != NEWCOMER], 2)
        shape = rng.choice(list(fhir.SHAPES))
        a, b = self.invent(site) + self.invent(elsewhere if shape == "no-uri" else site)
        self.learn_ids(rng, [a, b])
        self.asked += [a, b]
        for holder, patients in fhir.exports(shape, a, b).items():
            with self.at_work(), fhir.written(self.out, patients) as files:
                t0, done = now(), tamsin("load", self.dir / holder, *files, "--fhir-id-system", holder)
            self.note("import", t0=t0, site=holder, shape=shape, exit=done.returncode, said=(done.stdout + done.stderr)[-300:] * (done.returncode != 0),
                      patients=[f"{holder}|{each['id']}" for each in patients], same_person=[a, b] if fhir.SHAPES[shape] else [])
        for patient in rng.sample([a, b], 2):
            if self.erase(rng, who, [patient])["status"] != 202:
                self.imported.append(patient)
            self.look_up(rng, [a, b])

    def story_forbidden(self, rng, who):
        self.asked += (patients := self.take(rng))
        self.call("erase", rng.choice(self.members), "/v1/erasures", {"patient_ids": patients}, who="feed")

    # One turn of each kind of client

    def clerk(self, rng, who):
        getattr(self, "story_" + rng.choice(self.stories))(rng, who)

    def feed(self, rng, site):
        if site in self.members:
            if len(self.stock) < 400:
                self.admit(rng, site, 12)
            patients = rng.sample(list(self.charts[site]), min(3, len(self.charts[site])))
            self.load(site, patients, correct=rng.random() < 0.6)

    def predict(self, rng, site):
        if rng.random() < 0.8:
            form = "every hour" if rng.random() < 0.1 else "measured hours"
            reply = self.call("predict", site, "/v1/predict", {"hours": EVERY_HOUR if form == "every hour" else STAY}, timeout=30, form=form)
        else:
            table = "patient_id,encounter_id,hour,HR,Temp,Age\n" + "".join("x,e,{hour},{HR},{Temp},{Age}\n".format(**row) for row in STAY)
            reply = self.call("predict", site, "/v1/predict/batch", table, timeout=30, keep=lambda text: (got := json.loads(text)) | {"risk": got["risks"][-1]})
        if reply["status"] == 200 and (version := reply["got"].get("model_version")) not in self.traced:
            self.traced[version] = (site, "version")
            self.untraced[site].append(("version", version))

    def model_answers(self, site: str) -> bool:
        """Whether the federation's model answers there. A standby does not count."""
        reply = self.call("predict", site, "/v1/predict", {"hours": STAY})
        return reply["status"] == 200 and "standby_model" not in reply["text"]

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
            self.call("place", site, "/v1/placements", {"patient_ids": self.asked[-8:] + rng.sample(list(self.charts[site]), min(8, len(self.charts[site])))})

    def certify(self, rng, _):
        if id := self.ids.get(rng.choice(rng.choice([self.asked, self.asked[-20:]]) or [0])):
            self.fetch_certificate(rng, id)

    def fetch_certificate(self, rng, id):
        keep = lambda text: (content := json.loads(text)["content"])["summary"] | {"retired": [
            [f"site-{holder['site']}", holder["identifier"], old["checkpoint"]]
            for holder in content["evidence"]["holders"] for shard in holder["retirements"] for old in shard["retired"]]}
        reply = self.call("certificate", rng.choice(self.members), f"/v1/erasures/{id}/certificate", keep=keep, id=id)
        if reply["status"] == 200:
            forged = rng.random() < 0.2
            digit = rng.choice(list(re.finditer(r'(?<=": )\d|(?<=T\d\d:\d\d:\d)\d', text := reply["text"])))
            (file := self.out / f"certificate-{threading.get_ident()}.json").write_text(
                text[:digit.start()] + "12"[digit[0] == "1"] + text[digit.end():] if forged else text)
            done = tamsin("verify", file, "--trust", self.dir / "trust.json")
            summary = json.loads(text)["content"]["summary"]
            is_open = any(late["state"] != "complete" for late in summary.get("addenda", []))
            evidence = json.loads(text)["content"]["evidence"]
            removed = {record["decision"]["proposal"]["change"].get("remove") for record in evidence["membership"] if "decision" in record}
            silent = {site for site, roster in enumerate(evidence["rosters"], 1) if "silent" in roster["word"]}
            falls_short = bool(summary.get("identifiers_remain") or summary.get("unsure_sites") or is_open or silent - removed)
            self.note("verify", id=id, forged=forged, falls_short=falls_short, exit=done.returncode, said=(done.stdout + done.stderr)[-300:] * (not forged and done.returncode != 0))

    def read_trail(self, site):
        wanted = ("erasure_requested", "patients_erased", "request_recovered", "gap", "unwitnessed")
        keep = lambda text: [{key: line.get(key) for key in ("action", "who", "reference", "pseudonyms", "at", "since")}
                             for line in map(json.loads, text.splitlines()) if line["action"] in wanted]
        return self.call("trail", site, "/v1/audit-trail", keep=keep)

    def patients_in(self, content: bytes) -> set[str]:
        """Those whose first hour is among these bytes."""
        serials = ((struct.unpack("<f", after[:4].ljust(4))[0] - 90) * 4096 for after in content.split(struct.pack("<f", MARK))[1:])
        return {self.names[int(serial)] for serial in serials if 0 <= serial < len(self.names) and serial.is_integer()}

    def scan(self, node):
        t0, found, names, ids = now(), set(), [], 0
        for path, content in self.files(node):
            names += re.findall("[0-9a-f]{64}", path.name)
            ids += len(ID.findall(content))
            found |= self.patients_in(content)
        ids += len(ID.findall((self.dir / f"{node}.log").read_bytes()))
        self.note("scan", t0=t0, site=node, patients=sorted(found), names=names, ids=ids)
        return found

    def repeat(self, turn, subject, pause):
        def loop(rng=random.Random(f"{self.seed} {turn.__name__} {subject}")):  # noqa: B008
            try:
                while not self.over.wait(pause * 2 * rng.random()):
                    turn(rng, subject)
            except Exception:  # noqa: BLE001
                self.note("broken", trace=traceback.format_exc())
        thread = threading.Thread(target=loop, daemon=True)
        thread.start()
        return thread

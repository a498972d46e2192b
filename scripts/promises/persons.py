"""Stories about whom an erasure reaches: a number that several charts carry, a draft that waits, and a token that may only load."""
import json
import random
import time

import fhir
from clients import together, until
from nodes import LIMIT, LIMITED, NEWCOMER, now, tamsin
from scenes import Scenes

HERS, ANOTHERS = ("female", "1960-01-01"), ("male", "1990-02-02")
# The further charts that carry the number of a woman at hospital 0: the hospital, the sex and birth date, and what her erasure must do.
CARRIERS = {
    "true match": [(1, HERS, "erase")],
    "only the year": [(1, ("female", "1960"), "erase")],
    "mistyped": [(1, ANOTHERS, "draft")],
    "twins": [(0, HERS, "draft")],
    "mistyped at her other hospital": [(1, HERS, "draft"), (1, ANOTHERS, "draft")],
    "mistyped at a third hospital": [(1, HERS, "draft"), (2, ANOTHERS, "draft")]}


class PersonStories(Scenes):
    def import_charts(self, site: str, charts: dict[str, tuple[str, str]], number: str) -> bool:
        patients = [{"resourceType": "Patient", "id": chart.split("|")[1], "gender": sex, "birthDate": born,
                     "identifier": [{"system": fhir.NATIONAL_URL, "value": number}]} for chart, (sex, born) in charts.items()]
        with self.at_work(), fhir.written(self.out, patients) as files:
            t0, done = now(), tamsin("load", self.dir / site, *files, "--fhir-id-system", site)
        self.note("import", t0=t0, site=site, shape="shared number", exit=done.returncode, patients=list(charts), same_person=[],
                  said=(done.stdout + done.stderr)[-300:] * (done.returncode != 0))
        if done.returncode not in (0, 4):  # It exits with 4 if the export was loaded, but something needs attention.
            return False
        placed = self.insist("place", site, "/v1/placements", {"patient_ids": list(charts)}, patience=5)
        return placed["status"] == 200 and all(placed["got"]["placements"])

    def story_shared_number(self, rng: random.Random, who: str) -> None:
        """Several hospitals load charts with one national number at once. One chart is erased, and its drafts are read.
        The other charts are then erased one by one, so that the twin needs none."""
        sites, shape = rng.sample([site for site in self.members if site != NEWCOMER], 3), rng.choice(list(CARRIERS))
        patient = self.invent(sites[0])[0]
        exports, fates = {sites[0]: {patient: HERS}}, {}
        for place, demographics, fate in CARRIERS[shape]:
            chart = self.invent(sites[place])[0]
            exports.setdefault(sites[place], {})[chart] = demographics
            fates[chart] = fate
        self.learn_ids(rng, charts := [patient, *fates])
        self.asked += charts
        t0, number = now(), f"8{self.serials[patient]:08}"
        loaded = together(*(lambda site=site: self.import_charts(site, exports[site], number) for site in exports))
        if not all(loaded):  # The chart that contests the number may be missing.
            fates |= {chart: "erase or draft" for chart, (place, traits, _) in zip(fates, CARRIERS[shape]) if place and traits != ANOTHERS}
        self.note("shared-number", t0=t0, shape=shape, patient=patient, fates=fates, is_loaded=all(loaded))
        self.erase_in_turn(rng, who, patient, fates, all(loaded))

    def erase_in_turn(self, rng: random.Random, who: str, patient: str, fates: dict[str, str], is_loaded: bool, *numbers: str) -> None:
        """Nobody asks for the `numbers`, but they are looked up after each request."""
        for chart in (charts := [patient, *fates]):
            if self.erase(rng, who, [chart])["status"] != 202:
                self.imported.append(chart)
            elif chart == patient and is_loaded:
                self.read_drafts_of(rng, patient, fates)
            self.look_up(rng, [*charts, *numbers])

    def read_drafts_of(self, rng: random.Random, patient: str, fates: dict[str, str]) -> None:
        t0, found = now(), self.anywhere(rng, "lookup", "/v1/erasures/lookup", {"ids": [self.ids[chart] for chart in [patient, *fates]]})
        if found["status"] != 200:
            return
        erasure, *others = found["got"]["erasures"]
        drafts = [self.anywhere(rng, "draft", f"/v1/drafts/{draft}", draft=draft) for draft in (erasure or {}).get("drafts", [])]
        if all(draft["status"] == 200 for draft in drafts):
            waiting = {id for draft in drafts for id in draft["got"]["erasures"]}
            self.note("carriers", t0=t0, patient=patient, fates=fates, erased=[chart for chart, said in zip(fates, others) if said],
                      drafted=[chart for chart in fates if self.ids[chart] in waiting])

    def story_waiting_draft(self, rng: random.Random, who: str) -> None:
        """A request is reviewed without a chart that is linked to it. The draft is cancelled after a while, or waits until the end."""
        row = patient, chart = self.take(rng, 2)
        if self.link_row(rng, *row)["status"] != 200:
            return
        receipts = (self.erase(rng, who, [patient], reviewed=[])["got"] or {}).get("erasures", [])
        if drafts := receipts and receipts[0].get("drafts"):
            self.note("left-in-draft", patient=patient, chart=chart, drafts=drafts)
            if rng.random() < 0.6:
                time.sleep(2 * rng.random())
                self.cancel_row(rng, row, drafts)

    def read_waiting_charts(self, erasures: list[dict | None]) -> set[str]:
        """Returns the identifiers in the drafts that these erasures name."""
        patients = {id: patient for patient, id in self.ids.items()}
        drafts = {draft for erasure in erasures if erasure for draft in erasure.get("drafts", [])}
        shown = [self.insist("draft", self.members[0], f"/v1/drafts/{draft}", draft=draft) for draft in sorted(drafts)]
        waiting = {patients[id] for reply in shown for id in reply["got"].get("erasures", []) if id in patients}
        self.note("waiting", charts=sorted(waiting))
        return waiting

    def decide_all_drafts(self) -> None:
        """Approves or cancels the drafts of every open erasure, until none is open. The other judges have seen the end before this."""
        t0, site = now(), next(site for site in self.members if site not in LIMITED)
        keep = lambda text: [erasure for erasure in json.loads(text)["erasures"] if erasure and erasure["state"] != "complete"]
        look_up = lambda: self.insist("last-lookup", site, "/v1/erasures/lookup", {"ids": list(self.ids.values())}, timeout=30, keep=keep)

        def decide() -> bool:
            reply = look_up()
            for draft in {draft for erasure in reply["got"] for draft in erasure.get("drafts", [])} if reply["status"] == 200 else []:
                if (shown := self.insist("last-draft", site, f"/v1/drafts/{draft}"))["status"] == 200:
                    path = f"/v1/drafts/{draft}/{self.rng.choice(['approve', 'cancel'])}?review={shown['got']['review']}"
                    self.insist("last-decision", site, path, method="POST", who="bob", draft=draft)
            return reply["got"] == []
        until(decide, 90)
        self.note("all-decided", t0=t0, still_open=look_up()["got"])

    def story_limit(self, rng: random.Random, who: str) -> None:
        """Alice tries to pass her limit with one id that has many linked ones, or with a list in two parts. Nobody holds these ids."""
        self.learn_ids(rng, ids := self.invent(site := rng.choice(LIMITED), LIMIT + 2))
        ask = lambda part: lambda: self.erase(rng, "alice", part, sites=[site], waits=[""])
        first, second = ask(ids[::2]), ask(ids[1::2])
        if rng.random() < 0.5:
            replies = together(first, second) if rng.random() < 0.5 else [first(), second()]
        else:
            replies = [ask(ids[:1])()] if self.link_row(rng, *ids)["status"] == 200 else []
        for draft in filter(None, ((reply["got"] or {}).get("draft") for reply in replies)):
            self.anywhere(rng, "cancel", f"/v1/drafts/{draft}/cancel", sites=[site], method="POST", who="alice", draft=draft)

    def story_load_token(self, rng: random.Random, who: str) -> None:
        """A token that may only load tries to make, withdraw or restore a link that is not its own. One end is then erased."""
        here, *elsewhere = rng.sample([site for site in self.members if site != NEWCOMER], 3)
        attempt = rng.choice(["link", "withdraw", "restore"])
        owners = rng.choice([elsewhere, [here, elsewhere[0]]] + [[here, here]] * (attempt != "link"))
        self.learn_ids(rng, pair := [self.invent(owner)[0] for owner in owners])
        self.asked += pair
        paths = {"link": "/v1/links", "withdraw": "/v1/links/withdraw", "restore": "/v1/links?restore=true"}
        for op in list(paths)[:list(paths).index(attempt)]:  # An officer of another hospital takes the steps before the attempt.
            if self.anywhere(rng, op, paths[op], {"links": [pair]}, sites=elsewhere, who=who)["status"] != 200:
                return
        with self.at_work():
            self.call("meddle", here, paths[attempt], {"links": [pair]}, who="loader", attempt=attempt, is_foreign=owners != [here, here])
        self.erase(rng, who, pair[:1])
        self.look_up(rng, pair)

    def story_own_number(self, rng: random.Random, who: str) -> None:
        """At two hospitals, a token that may only load links its own chart to one national number. The second may withdraw its link again.
        The first chart is then erased, and the second must wait in a draft exactly if its link stands."""
        sites = rng.sample([site for site in self.members if site != NEWCOMER], 2)
        self.learn_ids(rng, charts := [self.invent(site)[0] for site in sites])
        self.asked += charts
        t0, number, (patient, other) = now(), f"national|7{self.serials[charts[0]]:08}", charts

        def send(site: str, path: str, chart: str) -> bool:
            return self.anywhere(rng, "own-number", path, {"links": [[chart, number]]}, sites=[site], who="loader", final=[403])["status"] == 200
        is_linked = all(self.load(site, [chart])["status"] == 200 and send(site, "/v1/links", chart) for site, chart in zip(sites, charts))
        if is_linked and rng.random() < 0.4:
            if send(sites[1], "/v1/links/withdraw", other):
                self.erase(rng, who, [patient])
        else:
            self.note("shared-number", t0=t0, shape="linked by load tokens", patient=patient, fates={other: "draft"}, is_loaded=is_linked)
            self.erase_in_turn(rng, who, patient, {other: "draft"}, is_linked)
        self.look_up(rng, charts)

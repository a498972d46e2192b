"""Faults that only do harm after certain requests. Each scene sends those itself, while the other clients go on.

A scene insists on nothing that a node may refuse for the time being: it tries for a while, and the record says what was confirmed.
"""
import http.client
import json
import os
import signal
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress

from clients import COLUMNS, Clients, together, until
from judge import awaits_decision
from nodes import (
    ALWAYS_ANSWERS,
    HUBS,
    LEASE,
    LIMIT,
    LIMITED,
    MIRRORED,
    MOUNTED,
    NEWCOMER,
    SITES,
    children,
    now,
    ports,
    tamsin,
)


class Scenes(Clients):
    def __init__(self, out, flags, seed, worker, approved_seconds):
        super().__init__(out, flags, seed)
        self.worker, self.threads = worker, []
        self.approved_seconds = approved_seconds  # for how long members may serve while they are retrained

    def attend(self, site):
        self.threads += [self.repeat(turn, site, pause) for turn, pause in
                         [(self.predict, 0.01), (self.poll, 0.08), (self.watch, 0.05), (self.trace, 0.02), (self.feed, 0.6)]]

    def linger(self, least=0.3):
        time.sleep(least + 2 * LEASE * self.rng.random())

    def endure(self, *away):
        """Holds a fault that the other hospitals should outlive, until they show that they do."""
        t0, spared = now(), [site for site in self.members if site not in away]
        self.linger(LEASE * 1.2)
        t1, probe = now(), lambda: self.call("erase", self.rng.choice(spared), "/v1/erasures?wait=fenced", who="bob",
                                             body={"patient_ids": self.invent(spared[0])})
        until(lambda: (reply := probe())["status"] == 202 and reply["got"]["erasures"][0]["state"] != "accepted", 20)
        until(lambda: all(map(self.model_answers, spared)), 20)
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

    def recover(self, *sites, without=()):
        def run(site):
            t0, done = now(), tamsin("recover", self.dir / site, "--wait", "2s", *(f"--without={absent}" for absent in without))
            return self.note("recover", t0=t0, site=site, without=without, exit=done.returncode, said=(done.stdout + done.stderr)[-300:])
        return together(*(lambda site=site: run(site) for site in sites))

    def serving(self, but=()):
        return all(self.status(site).get("serving") for site in self.members if site not in but)

    def recover_all(self, *without):
        """Returns once all have served for some seconds, since a site that has just come back may yet halt them."""
        def steady():
            return all(self.serving(but=without) and not time.sleep(0.5) for _ in range(4))
        until(lambda: self.recover(*(site for site in self.members if site not in without), without=without) and steady(), 60)

    def stranger(self, site):
        self.learn_ids(self.rng, new := self.invent(site))
        return new[0]

    def patient_at(self, site, patient=None):
        """A new patient whom only this site holds, and has had time to train on."""
        self.load(site, [patient := patient or self.stranger(site)])
        self.insist("place", site, "/v1/placements", {"patient_ids": [patient]}, patience=5)
        until(lambda: self.status(site).get("settled"), 3)
        return patient

    def request(self, site, patient, patience=8):
        self.asked.append(patient)
        return self.insist("erase", site, "/v1/erasures?wait=fenced", {"patient_ids": [patient]}, who="bob", patience=patience)["status"] == 202

    def follow(self, patients, sites, seconds, until_it_has=None):
        def look():
            replies = [self.call("lookup", site, "/v1/erasures/lookup", {"ids": [self.ids[patient] for patient in patients]}) for site in sites]
            return any(reply["status"] == 200 and (reply["got"]["erasures"][0] or {}).get(until_it_has) for reply in replies)
        until(look, seconds)

    def close_office(self):
        self.open_office(False)
        until(lambda: self.backlog() == 0, 10)

    def backlog(self):
        """How many of the first open erasures can go on without an officer's decision."""
        def count(text: str) -> dict:
            return {"open": sum(each["state"] != "complete" and not awaits_decision(each) for each in json.loads(text)["erasures"])}
        return (self.call("network", SITES[0], "/v1/erasures?limit=1000", keep=count)["got"] or {}).get("open")

    def replace_ledger(self, how, *sites):
        """Those of `sites` lose their disks in the same moment."""
        t0 = now()
        with self.killed(*HUBS, *sites):
            for node in [*HUBS, *sites]:
                self.replace_disk(node, how)
        self.note("ledger-lost", t0=t0, with_sites=sites)

    # A lost ledger

    @contextmanager
    def site_left_out(self, how):
        """A site takes a request and a link while their holder is down. The ledger is lost, and recovered without that site."""
        absent, holder, other = self.rng.sample(self.members, 3)
        asked, linked, alias = self.patient_at(holder), self.patient_at(holder), self.stranger(other)
        self.back_up(*HUBS), self.heal()
        with ExitStack() as stack:
            with self.killed(holder):
                self.insist("link", absent, "/v1/links", {"links": [[linked, alias]]}, who="feed", patience=8)
                self.request(absent, asked)
                stack.enter_context(self.killed(absent))
                self.replace_ledger(how)
            self.recover_all(absent)
            self.request(other, alias)
            self.insist("restore", other, "/v1/links?restore=true", {"links": [[linked, alias]]}, who="feed", patience=3)
            self.follow([asked, linked, alias], [holder, other], 3)
            self.endure(absent)
            yield
        self.recover_all()

    @contextmanager
    def ledger_and_site_lost(self):
        """A site takes a request while its holder is down, and then loses its disks together with the ledger."""
        taker, holder = self.rng.sample(self.members, 2)
        patient = self.patient_at(holder)
        with self.killed(holder):
            self.request(taker, patient)
            self.replace_ledger("empty", taker)
        yield
        self.recover_all()
        self.follow([patient], self.members, 1)
        self.load(taker, list(self.charts[taker]), op="resend")  # whether or not the site says that it lacks them

    @contextmanager
    def only_witness_down(self, how, lost, quorum=(), leaves_quorum_out=False):
        """One site confirms a request, a load or a withdrawal while the others are down, or completes the erasure of its own patient.
        The ledger then loses that while this site is down. A lone site should get no confirmation. With a `quorum` of keepers it does,
        and all of those are then down. A lost withdrawal is followed by a recovery without a lone site, or if asked without the quorum."""
        witness, *_ = witnesses = quorum or [self.rng.choice(self.members)]
        other = self.rng.choice([site for site in self.members if site not in witnesses])
        others = [site for site in self.sites if site not in witnesses]
        patient = self.stranger(witness) if lost == "load" else self.patient_at(witness if lost == "completion" else other)
        stranger = self.patient_at(other)
        wrong_link = {"links": [[patient, stranger]]}
        if lost == "withdrawal":
            self.insist("link", witness, "/v1/links", wrong_link, who="feed")
        if lost != "request":
            self.close_office()
        with ExitStack() as stack:
            # Only sites that keep running still have the holder's part of the model.
            with self.cut(others, HUBS) if lost == "completion" else self.killed(*others):
                forget = self.stale_survivor() if how == "survivor" else self.back_up(*HUBS) or (lambda: self.replace_ledger(how))
                if lost == "request":
                    self.request(witness, patient, patience=15), self.follow([patient], [witness], 5, "fenced_at")
                elif lost == "completion":
                    self.request(witness, patient, patience=15), self.follow([patient], [witness], 15, "completed_at")
                elif lost == "load" and quorum:
                    self.patient_at(witness, patient)
                elif lost == "load":  # The site's feed may be stuck in a load of its own, so the first try does not wait its turn.
                    rows = self.rows(witness, patient, 0)
                    self.insist("load", witness, "/v1/records", COLUMNS + "".join(rows), who="feed", timeout=15, patience=10, charts={patient: [len(rows), 0]})
                    threading.Thread(target=self.patient_at, args=[witness, patient], daemon=True).start()
                else:
                    self.insist("withdraw", witness, "/v1/links/withdraw", wrong_link, who="feed", patience=8)
                stack.enter_context(self.killed(*witnesses))
                forget()
            if lost == "completion":  # Any new request would take the unheard holder out of the model.
                until(lambda: self.serving(but=[witness]), 10), self.linger(2)
            self.open_office(True)
            if lost in ("load", "withdrawal") and not self.request(other, patient, patience=12) and lost == "withdrawal" and (leaves_quorum_out or not quorum):
                self.recover_all(*witnesses), self.request(other, patient)
            self.follow([patient, stranger], [other], 12 if lost == "request" else 5)
            self.note("stranger", patient=stranger, site=other, is_on_disk=until(lambda: stranger in self.scan(other), 3))  # Lookups may get 503 here.
            yield
        self.recover_all()

    def stale_survivor(self):
        """Freezes one hub. The function that it returns empties the two others, and wakes that one, whose disk is old but no copy."""
        survivor, *lost = self.rng.sample(HUBS, 3)
        frozen = ExitStack()
        frozen.enter_context(self.paused(survivor))
        for member in children(self.running[survivor].pid):  # or it would find the others' messages in its sockets when it wakes
            os.kill(member, signal.SIGKILL)

        def forget():
            t0 = now()
            with self.killed(*lost), frozen:
                for hub in lost:
                    self.replace_disk(hub, "empty")
            self.note("ledger-lost", t0=t0, with_sites=[])
        return forget

    def invite(self):
        (file := self.out / "invitation.json").unlink(missing_ok=True)
        proposal = until(lambda: json.loads(tamsin("invite", self.dir / SITES[0], "--output", file, "--new", "--json").stdout or "{}").get("proposal"), 30)
        for site in SITES[1:len(self.members) // 2 + 1]:
            self.insist("welcome", site, f"/v1/proposals/{proposal}/approve", method="POST")
        return file

    def join(self, invitation, seconds=60):
        folder = self.out / "joining"
        if until(lambda: tamsin("join", folder, "--invitation", invitation, "--port", ports(NEWCOMER)[:4], seconds=seconds).returncode == 0, seconds):
            (folder / NEWCOMER).rename(self.dir / NEWCOMER)
            self.get_access(NEWCOMER, folder / "ca.pem")
            if self.layout:
                settings = self.dir / NEWCOMER / "site.toml"
                settings.write_text(ALWAYS_ANSWERS + settings.read_text())
            assert not self.worker or tamsin("learner", "install", self.worker, self.dir / NEWCOMER).returncode == 0
            self.start(NEWCOMER)
            return True

    @contextmanager
    def newcomer_forgotten(self):
        """A hospital joins and loads a patient while the founders are down, if it is let. The ledger is then restored while it is down."""
        if NEWCOMER in self.sites:
            yield
            return
        invitation, patient = self.invite(), self.stranger(NEWCOMER)
        with ExitStack() as stack:
            with ExitStack() as founders:
                founders.enter_context(self.killed(*SITES))
                self.back_up(*HUBS)
                if not (self.join(invitation, seconds=10) and self.load(NEWCOMER, [patient], patience=8)["status"] == 200):
                    founders.close()
                    assert NEWCOMER in self.running or self.join(invitation), "the newcomer could not join"
                    self.load(NEWCOMER, [patient])
                stack.enter_context(self.killed(NEWCOMER))
                self.replace_ledger("copy")
            if not self.request(SITES[0], patient):
                self.recover_all(NEWCOMER), self.request(SITES[0], patient)
            self.follow([patient], SITES[:1], 5)
            yield
        self.sites.append(NEWCOMER), self.members.append(NEWCOMER)
        self.recover_all(), self.attend(NEWCOMER)

    # One site

    @contextmanager
    def decision_lost(self, first, second):
        """A long list is approved or cancelled, the latter while no hub answers. The site is restored to before that, and asked for the opposite."""
        site = self.rng.choice(LIMITED)
        self.learn_ids(self.rng, strangers := self.invent(site, LIMIT))
        self.asked += (patients := [self.patient_at(site), *strangers])
        draft = self.insist("erase", site, "/v1/erasures", {"patient_ids": patients}, who="alice")["got"]["draft"]
        decide = lambda op, patience: self.insist(op, site, f"/v1/drafts/{draft}/{op}", method="POST", who="bob", draft=draft, patience=patience,
                                                  shown=[self.ids[patient] for patient in patients])
        self.open_office(False)
        until(lambda: (self.call("witnessed", site, "/v1/audit-trail/latest", keep=lambda text: json.loads(text)["is_witnessed"])["got"]) is True, 3)
        self.back_up(site)
        with ExitStack() as stack:
            if first == "cancel":
                stack.enter_context(self.killed(*HUBS))
            decide(first, 3)
            with self.killed(site):
                self.replace_disk(site, "copy")
        self.open_office(True), until(self.serving, 40), decide(second, 10)
        yield

    @contextmanager
    def old_backup_beside_newer_mirror(self):
        """Both disks are replaced and filled again. Then data/ alone is restored from before that."""
        self.back_up(site := self.rng.choice(MIRRORED))
        with self.killed(site):
            self.replace_disk(site, "empty")
        self.heal(), self.load(site, list(self.charts[site])[::2], correct=True)
        with self.killed(site):
            self.replace_disk(site, "copy", with_mirror=False)
            yield

    def is_purged_in_time(self, patient, asked_at):
        """Asks for an erasure whose purge the fault should not hold up."""
        t0 = now()
        any(self.request(site, patient, patience=5) for site in asked_at)
        self.follow([patient], asked_at[-1:], 20 + self.approved_seconds, "purged_at")
        self.note("unblocked", t0=t0, patient=patient)

    @contextmanager
    def full_disk(self, site="site-4"):
        """The site's log is on that disk too."""
        patient = self.patient_at(site)
        filler = self.fill(site)
        for _ in range(10):
            time.sleep(0.2), self.fill(site)
        self.is_purged_in_time(patient, [site, SITES[0]])
        yield
        filler.unlink()

    @contextmanager
    def workers_struck(self, site, how):
        patient = self.patient_at(site)
        self.load(site, [patient], correct=True)
        with self.workers_signalled(site, how):
            self.is_purged_in_time(patient, [site])
            yield

    @contextmanager
    def workers_signalled(self, site: str, how: signal.Signals) -> Iterator[None]:
        workers = until(lambda: children(self.running[site].pid), 5)
        workers += [child for worker in workers for child in children(worker)]
        handles = []  # which never come to mean another process
        for pid in workers:
            with suppress(ProcessLookupError):
                handles.append(os.pidfd_open(pid)), signal.pidfd_send_signal(handles[-1], how)
        yield
        for handle in handles:
            with suppress(ProcessLookupError):
                signal.pidfd_send_signal(handle, signal.SIGCONT)
            os.close(handle)

    @contextmanager
    def read_errors(self):
        """No disk is lost, so once the errors have passed the site needs nothing to be sent again."""
        site = self.rng.choice([site for site in self.members if site not in MIRRORED])
        is_whole = lambda: self.status(site).get("records_missing") is False
        was_whole, t0 = until(is_whole, 10), now()
        with self.unreadable(site) as failed_reads:
            until(failed_reads, 20), time.sleep(2)
            yield
            count = failed_reads()
        time.sleep(1)
        self.note("unreadable", t0=t0, site=site, failed_reads=count, was_whole=was_whole, is_whole=until(is_whole, 40))

    @contextmanager
    def unmounted(self, site):
        """The site is started while its data/ is not mounted, or while its mirror is not and its data/ is lost."""
        patient, log = self.patient_at(site), self.dir / f"{site}.log"
        with self.killed(site):
            if MOUNTED[site] == "mirror":
                self.replace_disk(site, "empty", with_mirror=False)
            self.unmount(site)
            logged = log.stat().st_size
            self.start(site)
            process = self.running.pop(site)
            try:
                self.request(SITES[0], patient), self.follow([patient], SITES[:1], 4), self.scan(site)
                yield
                until(lambda: process.poll() is not None, 5)
                self.note("unmounted", site=site, folder=MOUNTED[site], exit=process.poll(), said=log.read_bytes()[logged:].decode()[-1000:])
            finally:
                process.kill(), process.wait()
            self.mount(site)

    @contextmanager
    def token_revoked(self, site):
        """A request to erase is begun, its token is revoked, and only then does it name a patient."""
        who, patient = f"dismissed{next(self.cases)}", self.stranger(site)
        self.tokens[site, who] = tamsin("token", "create", self.dir / site, who, "--role", "erase").stdout.strip()
        has = lambda status: until(lambda: self.call("me", site, "/v1/me", who=who)["status"] == status, 20)
        has(200)
        link, body, status = self.connect(site), json.dumps({"patient_ids": [patient]}).encode(), 0
        link.timeout = 30
        link.request("POST", "/v1/erasures", headers={"Authorization": "Bearer " + self.tokens[site, who], "Content-Type": "application/json",
                                                      "Content-Length": str(len(body))})
        time.sleep(0.3), tamsin("token", "revoke", self.dir / site, who)
        was_refused = has(401)
        with suppress(OSError, http.client.HTTPException):
            link.send(body)
            status = link.getresponse().status
        link.close()
        self.note("revoked", site=site, was_refused=was_refused, reply=status)
        yield

    @contextmanager
    def on_narrow_links(self, mbit):
        with self.narrowed(mbit):
            time.sleep(6)
            yield

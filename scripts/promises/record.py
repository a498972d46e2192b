"""Runs clients against real nodes while faults strike, and writes all that it sees to OUT/record.jsonl. It judges nothing.

Needs Linux, root (for namespaces of its own), nft, ip, tc, strace and etcd.
"""
import argparse
import itertools
import os
import random
import signal
import sys
import time
import traceback
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

import fhir
from charts import ChartStories
from clients import COLUMNS, together, until
from half_alive import HalfAliveScenes
from lasting import LastingScenes
from nodes import (
    COLLECTS_BASES,
    HUBS,
    LAST_PATIENCE,
    LEASE,
    LIMIT,
    LIMIT_SECONDS,
    LIMITED,
    MIRRORED,
    NEWCOMER,
    SITES,
    now,
    system,
    tamsin,
)
from overlapping import OverlappingScenes
from restoring import RestoringScenes
from retraining import RetrainingScenes

LEARNERS = {"ridge": [], "mlp": ["--learner", "mlp", "--shards", "3", "--slices", "4", "--setting", "epochs=100"]}
LEARNERS["mlp-alone"] = LEARNERS["mlp"] + ["--no-base"]
MATTERING = ["--weight", "0.25"]  # At such a weight a site needs its members, whatever their scores say.
LEARNERS["mlp"] += MATTERING
LEARNERS["trees"] = ["--learner", "trees", *MATTERING]
LEARNERS["python"] = ["--shards", 2, "--slices", 2, *MATTERING]  # and --worker
TREES = Path(__file__).resolve().with_name("marked_trees.py")


class Run(RestoringScenes, LastingScenes, ChartStories, OverlappingScenes, HalfAliveScenes, RetrainingScenes):
    """The faults, the operator who follows the runbooks after each, and the end."""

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
        peers = rng.sample([hub for hub in HUBS if hub != leader], len(HUBS) - 1)
        way, age = rng.choice([{}, {"verdict": "reject with tcp reset"}]), rng.choice(["empty", "copy"])
        nodes = self.sites + HUBS
        deck = {
            "kill-site": ([site], lambda: self.killed(site)),
            "restart-site": (None, lambda: self.killed(site, how=signal.SIGTERM)),
            "pause-site": ([site], lambda: self.ambushed(site)),
            "cut-site": ([site], lambda: self.cut([site], HUBS, **way)),
            "mute-site": ([site], lambda: self.cut([site], HUBS, both_ways=False)),
            "deafen-site": ([site], lambda: self.cut(HUBS, [site], both_ways=False)),
            "empty-site": (None, lambda: self.with_old_disk("empty", site)),
            "restore-site": (None, lambda: self.with_old_disk(rng.choice(["copy", "rollback"]), site)),
            "lose-one-of-two-disks": (None, lambda: self.with_old_disk(age, rng.choice(MIRRORED), with_mirror=False)),
            "old-backup-newer-mirror": (None, self.old_backup_beside_newer_mirror),
            "restore-site-alone": (None, lambda: self.restored_alone(site)),
            "crash-loop": (None, lambda: self.crash_loop(rng.choice([site, leader]))),
            "cut-site-from-leader": (None, lambda: self.cut([leader], [site], **way)),
            "lose-packets": (None, lambda: self.cut(HUBS, nodes, verdict="numgen random mod 100 < 20 drop")),
            "narrow-links": (None, lambda: self.on_narrow_links(rng.choice([1, 4, 16]))),
            "no-majority": (None, self.no_majority),
            "kill-everything": (None, lambda: self.killed(*nodes)),
            "several": (None, self.several),
            "lose-ledger": (None, lambda: self.ledger_lost("empty")),
            "restore-ledger": (None, lambda: self.ledger_lost("copy")),
            "roll-back-ledger": (None, lambda: self.ledger_lost("rollback")),
            "leave-site-out": (None, lambda: self.site_left_out(age)),
            "lose-ledger-and-site": (None, self.ledger_and_site_lost),
            "restore-past-request": (None, lambda: self.only_witness_down("copy", "request")),
            "restore-past-withdrawal": (None, lambda: self.only_witness_down("copy", "withdrawal")),
            "roll-back-past-load": (None, lambda: self.only_witness_down("rollback", "load")),
            "roll-back-past-request": (None, lambda: self.only_witness_down("rollback", "request")),
            "roll-back-past-completion": (None, lambda: self.only_witness_down("rollback", "completion")),
            "restore-past-cancellation": (None, lambda: self.decision_lost("cancel", "approve")),
            "restore-past-approval": (None, lambda: self.decision_lost("approve", "cancel")),
            "read-errors": (None, self.read_errors),
            "full-disk": (None, self.full_disk),
            "unmount-data": (None, lambda: self.unmounted("site-4")),
            "unmount-mirror": (None, lambda: self.unmounted("site-3")),
            "revoke-token": (None, lambda: self.token_revoked(site)),
            "backup-turns-up": (None, self.backup_turns_up),
            **self.keeper_faults(),
            **self.restoring_faults(),
            **self.stay_faults(),
            **self.overlapping_faults(),
            **self.refusing_faults(),
            **self.half_alive_faults(site),
            "join": (None, self.newcomer_forgotten),
            "remove-site": (None, self.removed)}
        if self.worker:
            deck |= {"kill-workers": ([], lambda: self.workers_struck(site, signal.SIGKILL)),
                     "pause-workers": ([], lambda: self.workers_struck(site, signal.SIGSTOP)),
                     **self.retraining_faults(site)}
        return deck if len(HUBS) == 1 else deck | {
            "kill-leader": ([], lambda: self.killed(leader)),
            "pause-leader": ([], lambda: self.paused(leader, send=rng.choice([os.kill, os.killpg]))),
            "cut-leader-from-peers": ([], lambda: self.cut([leader], HUBS, both_ways=rng.random() < 0.5, **way)),
            "cut-leader-from-sites": ([], lambda: self.cut([leader], self.sites, **way)),
            "cut-leader-from-one-peer": ([], lambda: self.cut([leader], peers[:1], **way)),
            "split-brain": ([site], lambda: self.cut([leader, site], set(nodes) - {leader, site}, **way)),
            "old-hub-disk": ([], lambda: self.with_old_disk(rng.choice([age, "rollback"]), rng.choice(HUBS))),
            "two-old-hub-disks": (None, lambda: self.with_old_disk(age, *rng.sample(HUBS, 2))),
            "forgetful-majority": (None, lambda: self.forgetful_majority(leader, *peers)),
            "hub-backup-from-lost-ledger": (None, lambda: self.dead_history_returns(*rng.sample(HUBS, 2))),
            "stale-survivor": (None, lambda: self.only_witness_down("survivor", "load"))}

    def last_deck(self) -> dict:
        """A full run ends with these faults. Once the lease has been long, recoveries wait for that length, which would blunt the other faults."""
        return {"leave-quorum-out": (None, lambda: self.whole_quorum_down("withdrawal", leaves_quorum_out=True)), **self.serving_faults(),
                "stutter-holder": (None, self.stuttering_holder)}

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
    def asking_once(self) -> Iterator[None]:
        """Lasts until one new request has been answered or has timed out. The clerks may all be waiting for something else."""
        site = self.members[0]
        with ThreadPoolExecutor(1) as pool:
            reply = pool.submit(self.call, "erase", site, "/v1/erasures", {"patient_ids": self.invent(site)}, who="bob", timeout=2)
            yield
            reply.result()

    @contextmanager
    def no_majority(self) -> Iterator[None]:
        with self.rng.choice([self.killed, self.paused])(*self.rng.sample(HUBS, len(HUBS) // 2 + 1)), self.asking_once():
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
            with self.outage([forgetful], "behind"), self.asking_once():
                time.sleep(4)
                yield

    @contextmanager
    def several(self):
        with ExitStack() as stack:
            for node in self.rng.sample(self.members + HUBS, 4):
                how = self.rng.choice([self.killed, self.paused, lambda node: self.cut([node], HUBS)] +
                                      [lambda node: self.with_old_disk(self.rng.choice(["empty", "copy"]), node)] * (node not in HUBS))
                stack.enter_context(how(node))
                time.sleep(self.rng.random())
            yield

    @contextmanager
    def ledger_lost(self, how):
        self.back_up(*HUBS), self.heal(), self.linger(1)
        self.replace_ledger(how)
        yield
        self.recover(self.rng.choice(self.members))
        with self.killed(self.rng.choice(self.members + HUBS)):  # in the middle of the recovery
            self.recover(self.rng.choice(self.members))
        until(lambda: self.recover(*self.members) and self.serving(), 60)

    @contextmanager
    def dead_history_returns(self, old, recent):
        """Two hubs are restored, one of them from before a recovery. The third has lost nothing."""
        with self.ledger_lost("empty"):
            pass
        self.heal(), self.back_up(recent)
        with self.killed(old, recent):
            self.replace_disk(old, "copy"), self.replace_disk(recent, "copy")
            yield

    @contextmanager
    def removed(self):
        if (leaving := SITES[-1]) in self.members:
            proposal = self.insist("propose", SITES[0], f"/v1/sites/{leaving}", method="DELETE", leaving=leaving, members=len(self.members))["got"]["id"]
            for site in SITES[1:len(self.members) // 2 + 1]:
                time.sleep(LEASE * 1.5)
                self.insist("agree", site, f"/v1/proposals/{proposal}/approve", method="POST", leaving=leaving)
            self.members.remove(leaving)
        yield

    def heal(self):
        """Restarts whatever has died, waits, and follows "Send lost records again" in the runbooks."""
        for node in [node for node, process in self.running.items() if process.poll() is not None]:
            self.stop(node), self.start(node)
        hubs_answer = lambda: self.call("lookup", SITES[0], "/v1/erasures/lookup", {"ids": [self.ids[self.names[0]]]})["status"] == 200
        t0, whole = now(), lambda: hubs_answer() and self.serving() and self.status(SITES[0]).get("hubs_voting") == len(HUBS)
        healed = until(whole, 40)
        self.note("healed", t0=t0, healed=healed, refusals={site: self.status(site).get("refusal") for site in self.members if not healed})
        healed = healed or self.recover(*self.members) and until(whole, LAST_PATIENCE)  # Promise 52 is broken, but the others still need their verdicts.
        for site in self.members if healed else []:
            if self.status(site).get("records_missing"):
                patients = list(self.charts[site])
                missing = self.insist("missing", site, "/v1/records/missing", {"patient_ids": patients})["got"]["missing"]
                if lost := list(itertools.compress(patients, missing)):
                    self.load(site, lost, op="resend")
                    if self.status(site).get("records_missing"):
                        self.insist("write-off", site, "/v1/records/write-off", {"all": True} if all(missing) else {"patient_ids": lost})
        return healed

    def strike(self, kinds, seconds):
        deadline = now() + seconds
        for turn in itertools.count():
            for kind in self.rng.sample(kinds, len(kinds)):
                if turn and now() > deadline:
                    return True
                t0, (away, fault) = self.note("strike", kind=kind)["t0"], (self.deck() | self.last_deck() | self.default_lease_faults())[kind]
                with fault():
                    self.linger() if away is None else self.endure(*away)
                self.note("fault", t0=t0, kind=kind)
                healed = self.heal()
                print(f"{kind}: {now() - t0:.1f} s", flush=True)
                if not healed:
                    return False
                self.read_trail(site := self.rng.choice(self.members))
                self.read_export(site), self.retire_amended()
                time.sleep(self.rng.random())

    def settle(self, op):
        def model():
            seen = [self.status(site) for site in self.members]
            return all(s.get("settled") and s["serving"] for s in seen) and len({s["model_version"] for s in seen}) == 1 and seen
        statuses = until(model, 90) or []
        table = COLUMNS + "".join(row for patient in self.names[:20] for row in self.rows(SITES[0], patient, 0))

        def risks(site: str) -> dict | None:
            ask = lambda: self.insist("batch", site, "/v1/predict/batch", table, patience=5)
            return (until(lambda: "standby_model" not in (reply := ask())["text"] and reply, 5) or ask())["got"]
        self.note(op, statuses=statuses, risks=[risks(site) for site in self.members])

    def finish(self):
        """With all clients gone: asks every site about everyone, audits them, and trains the twin."""
        self.retire_amended()
        for patient in self.imported:  # The twin lacks these, whose requests became drafts or got no reply.
            self.insist("erase", next(site for site in self.members if site not in LIMITED), "/v1/erasures", {"patient_ids": [patient], "reference": "imported"})
        until(lambda: self.backlog() == 0, 90)
        self.note("end", members=self.members)
        self.learn_ids(self.rng, self.names)
        for site in self.members:
            found = self.insist("lookup", site, "/v1/erasures/lookup", {"ids": [self.ids[patient] for patient in self.names]}, timeout=30)
            self.load(site, list(self.charts[site]))
            self.insist("drafts", site, "/v1/drafts"), self.read_trail(site), self.read_export(site)
        for sent in self.whole_lists:
            if sent["site"] in self.members:
                self.read_list(sent)
        waiting = self.read_waiting_charts(found["got"]["erasures"])
        self.settle("settled" if NEWCOMER in self.members else "model")
        for site in self.members:
            done = tamsin("audit", self.dir / site, *["--worker", self.worker] * bool(self.worker))
            self.note("audit", site=site, exit=done.returncode, said=done.stdout + done.stderr)
        if NEWCOMER in self.members:  # Its noise comes from a key that it made itself, so it can have no twin.
            proposal = self.insist("dismiss", SITES[0], f"/v1/sites/{NEWCOMER}", method="DELETE")["got"]["id"]
            for site in SITES[1:len(self.members) // 2 + 1]:
                self.insist("dismiss", site, f"/v1/proposals/{proposal}/approve", method="POST")
            self.members.remove(NEWCOMER), time.sleep(LEASE), self.settle("model")
        for node in self.running:
            self.scan(node)
        self.decide_all_drafts()
        self.stop(*self.running)
        self.note("twin-starts")
        self.dir, erased = self.out / "twin", set(itertools.compress(self.names, found["got"]["erasures"]))
        self.start(*SITES, *HUBS)
        members, self.members = self.members, list(SITES)
        for site in members:
            self.load(site, sorted(set(self.charts[site]) - erased - waiting))
        if members != self.members:
            with self.removed():
                pass
        self.settle("twin")

    def play(self, kinds, seconds):
        self.note("begin", seed=self.seed, lease=LEASE, limit=LIMIT, limit_seconds=LIMIT_SECONDS, limited=LIMITED, sites=[*SITES, NEWCOMER], hubs=HUBS,
                  collects_bases=COLLECTS_BASES, layout=self.layout, has_base=self.has_base, default_lease=self.default_lease, only_faults=kinds, approved_seconds=self.approved_seconds, clock=time.time() - now())
        self.firewall(), self.start(*SITES, *HUBS)
        together(*(lambda site=site: self.admit(random.Random(site), site, 100) for site in SITES))
        self.heal()
        for site, *declaration in fhir.SYSTEMS:
            assert tamsin("systems", "declare", self.dir / site, *declaration).returncode == 0
        self.install_standbys()
        for site in SITES:
            self.attend(site)
        self.threads += [self.repeat(self.probe_hub, hub, 0.15) for hub in HUBS] + [self.repeat(self.wait_for_state, n, 0.2) for n in range(2)]
        self.threads += [self.repeat(self.clerk, f"clerk{n}", 0.5) for n in range(6)]
        self.threads += [self.repeat(self.certify, None, 0.1), self.repeat(lambda rng, _: self.scan(rng.choice(self.sites)), None, 0.3)]
        self.back_up_in_turn(SITES + HUBS)
        later_decks = [] if kinds else [self.last_deck, self.default_lease_faults]
        if self.strike(kinds or list(self.deck()), seconds) and all(self.strike(list(deck()), 0) for deck in later_decks):
            time.sleep(2 * LEASE), self.heal(), self.over.set()
            for thread in self.threads:
                thread.join()
            self.heal(), self.finish()


def options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tamsin", type=Path, default=os.environ.get("TAMSIN", "target/release/tamsin"), help="the program to check")
    parser.add_argument("--seed", type=int, default=1, help="fixes the order of the faults; threads still interleave as they will")
    parser.add_argument("--seconds", type=float, default=120, help="the faults go on for longer if some have not had their turn")
    parser.add_argument("--learner", choices=LEARNERS, default="ridge")
    parser.add_argument("--python", type=Path, default="target/venv/bin/python", help="for --learner python: one that has tamsin and LightGBM")
    parser.add_argument("--serve-while-retraining", type=int, default=0, metavar="SECONDS", help="with --learner python or mlp; 15 suits the scenes")
    parser.add_argument("--hubs", choices=["1", "3"], default="3")
    parser.add_argument("--sites", choices=["5", "8"], default="5", help="with 8, there are seven keepers and a hospital that can replace one")
    parser.add_argument("--collect-bases", action="store_true", help="sites collect bases from the hubs that do not lead, as in a large federation")
    parser.add_argument("--faults", type=lambda text: text.split(","), help="only these kinds, as in kill-site,lose-ledger")
    parser.add_argument("--stories", type=lambda text: text.split(","), help="clerks play only these, as in plain,fhir")
    return parser


if __name__ == "__main__":
    parser = options()
    parser.add_argument("out", type=Path, help="a new or empty folder")
    given = parser.parse_args()
    if "OWN_NETWORK" not in os.environ:
        os.execvpe("unshare", ["unshare", "--net", "--mount", sys.executable, "-B", *sys.argv],
                   os.environ | {"OWN_NETWORK": "1", "TAMSIN": str(given.tamsin), "PROMISES_HUBS": given.hubs, "PROMISES_SITES": given.sites,
                                 "PROMISES_COLLECT": str(given.collect_bases)})
    system("ip", "link", "set", "lo", "up")
    system("mount", "-t", "tmpfs", "none", "/dev/shm")  # since workers sweep what they find there
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    sys.setswitchinterval(0.001)
    given.out.mkdir(parents=True, exist_ok=True)
    worker = given.learner == "python" and f"{given.python.absolute()} -m tamsin.worker {TREES}"
    flags = LEARNERS[given.learner] + ["--worker", worker] * bool(worker)
    if given.serve_while_retraining:
        flags += ["--serve-while-retraining", f"{given.serve_while_retraining}s"]
    run = Run(given.out.resolve(), flags, given.seed, worker, given.serve_while_retraining)
    run.stories = given.stories or run.stories
    try:
        run.play(given.faults, given.seconds)
    except BaseException:  # noqa: BLE001
        run.note("broken", trace=traceback.format_exc())
    run.stop(*run.running)
    (log := given.out / "net/site-4.log").unlink(), log.write_bytes((given.out / "disks/site-4/log").read_bytes())  # its disk ends with this process
    with run.writing:
        run.file.flush()
        os._exit(0)  # without waiting for clients that are still talking to dead nodes

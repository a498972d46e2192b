"""Faults of nodes that are slow rather than dead, and faults that strike while a replay is being handed over."""
import json
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext

from clients import until
from nodes import HUBS, SITES, children, now
from refusing import DEFAULT_SITE, RefusingScenes
from serving import LONG_LEASE, ServingScenes

SLOW_SYNC = "400ms"
STUTTER_FROZEN_SECONDS, STUTTER_RUNNING_SECONDS = 2.5, 0.5


class HalfAliveScenes(ServingScenes, RefusingScenes):
    def half_alive_faults(self, site: str) -> dict:
        deck = {"drop-large-packets": ([site], lambda: self.cut(HUBS, [site], both_ways=False, verdict="meta length > 600 drop"))}
        if self.layout:
            deck["strike-handovers"] = (None, lambda: self.default_settings(DEFAULT_SITE, lambda: self.strike_handovers(DEFAULT_SITE)))
        return deck if len(HUBS) == 1 else deck | {"slow-leader": ([], self.leader_with_slow_disk)}

    def strike_handovers(self, site: str) -> None:
        """Only a hospital with the default settings hands a replay over. One of its patients is erased at a time, and a fault follows at once."""
        taker = self.rng.choice([each for each in self.members if each != site])
        blows = {"nothing": nullcontext, "the holder was killed": lambda: self.killed(site), "the holder was frozen": lambda: self.paused(site),
                 "the holder was cut off": lambda: self.cut([site], HUBS), "the leader was killed": lambda: self.killed(self.leader)}
        if self.worker:
            blows["its workers were frozen"] = lambda: self.workers_signalled(site, signal.SIGSTOP)
        self.close_office()
        for what, blow in self.rng.sample(list(blows.items()), len(blows)):
            until(lambda: self.model_answers(site) and self.serving(), 20)
            self.asked.append(patient := self.patient_at(site))
            t0 = now()
            is_taken = self.insist("erase", taker, "/v1/erasures", {"patient_ids": [patient]}, who="bob", patience=8)["status"] == 202
            time.sleep(self.rng.random() / 20)
            with blow():
                is_held = what != "the leader was killed" or len(HUBS) > 1
                self.follow([patient], [taker], 20 + self.approved_seconds if is_held else 1, "fenced_at")
                if is_taken and is_held:
                    self.note("handover", t0=t0, site=site, patient=patient, what=what)

    @contextmanager
    def leader_with_slow_disk(self) -> Iterator[None]:
        """Each sync of the leader and of its etcd member takes long."""
        self.status(SITES[0])
        slow, t0 = self.leader, now()
        targets = [word for pid in [self.running[slow].pid, *children(self.running[slow].pid)] for word in ("-p", str(pid))]
        tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", *targets, "-e", "trace=fsync,fdatasync",
                                   "-e", f"inject=fsync,fdatasync:delay_enter={SLOW_SYNC}"], stderr=subprocess.DEVNULL)
        try:
            successor = until(lambda: (leader := self.status(SITES[0]).get("leader")) != slow and leader, 30)
            self.note("slow-leader", t0=t0, site=slow, successor=successor, is_slow=tracer.poll() is None)
            yield
        finally:
            tracer.terminate(), tracer.wait()

    @contextmanager
    def stuttering_holder(self) -> Iterator[None]:
        """A site is frozen again and again until it is called lagging, and until its last whole lease has run out. Then it stays frozen, and its patient is erased."""
        def is_lagging() -> bool:
            keep = lambda text: {"lagging": [each["site"] for each in json.loads(text)["sites"] if each["lagging"]]}
            return site in (self.call("network", taker, "/v1/network", keep=keep)["got"] or {}).get("lagging", [])

        def stutter() -> bool:
            with self.paused(site):
                time.sleep(STUTTER_FROZEN_SECONDS)
            time.sleep(STUTTER_RUNNING_SECONDS)
            return is_lagging()
        site, taker = self.rng.sample(self.members, 2)
        patient = self.patient_at(site)
        with self.long_lease():
            was_lagging = until(stutter, 30)
            end = now() + LONG_LEASE
            while now() < end:
                stutter()
            with self.ambushed(site):
                t0 = now()
                self.time_fence(taker, patient)
                self.note("stuttered", t0=t0, site=site, patient=patient, lease=LONG_LEASE, was_lagging=was_lagging)
        yield

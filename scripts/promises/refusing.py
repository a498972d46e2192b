"""A scene in which one hospital has the default settings, and so refuses predictions while it lacks members that can matter."""
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from clients import until
from nodes import ALWAYS_ANSWERS, HUBS, LIMITED, SITES, now
from scenes import Scenes

DEFAULT_SITE = SITES[0]  # It has no standby.


class RefusingScenes(Scenes):
    def refusing_faults(self) -> dict:
        return {"default-refusal": (None, lambda: self.default_settings(DEFAULT_SITE, lambda: self.strike_storms(DEFAULT_SITE)))} if self.layout else {}

    def retrain_most_members(self) -> None:
        self.erase(self.rng, "bob", self.take(self.rng, 30), sites=[site for site in self.members if site not in LIMITED and site in self.running])
        self.status(SITES[0]), self.linger(1), self.status(SITES[0])

    @contextmanager
    def default_settings(self, site: str, blows: Callable[[], None]) -> Iterator[None]:
        """The site is restarted with the default settings. After the blows it must answer again, once the erasures have ended."""
        settings = self.dir / site / "site.toml"
        before = settings.read_text()
        with self.killed(site):
            settings.write_text(before.replace(ALWAYS_ANSWERS, ""))
            t0 = now()
        until(lambda: self.model_answers(site), 40), blows()
        self.close_office()
        has_answered = until(lambda: self.model_answers(site), 40)
        self.open_office(True)
        yield
        with self.killed(site):
            settings.write_text(before)
            self.note("default-settings", t0=t0, site=site, has_answered=has_answered)

    def strike_storms(self, site: str) -> None:
        """Storms of erasures meet a dead hospital, a frozen one, a restart of the hubs and one of the site itself."""
        other = self.rng.choice([each for each in self.members if each != site])
        self.retrain_most_members()
        for fault in (self.killed, self.paused):
            with fault(other):
                self.retrain_most_members()
        for nodes in (HUBS, [site]):
            self.retrain_most_members()
            with self.killed(*nodes):
                time.sleep(self.rng.random())

"""Stories about charts that change: merges, older versions that come again, and decisions on a draft that are sent twice."""
import random

from lasting import minutes_ago
from nodes import NEWCOMER
from persons import PersonStories

HERS, HIS = {"sex": "female", "birth_date": "1960-01-01"}, {"sex": "male", "birth_date": "1990-02-02"}
SPARED = "draft or overlook"


def histories(her: str, other: str, number: str) -> dict[str, tuple[list[dict], str]]:
    """For each shape, the charts in the order in which they are sent, and what her erasure must then do to the other chart."""
    older, newer = {"updated_at": minutes_ago(600)}, {"updated_at": minutes_ago(10)}
    hers = {"id": her, "numbers": [number]} | HERS
    mistyped, corrected = hers | {"id": other}, hers | {"id": other, "numbers": []} | newer
    merged, merged_by_number = hers | {"merged": [other]}, hers | {"numbers": [], "merged": [number]}
    return {
        "older chart": ([hers, mistyped | older, corrected, mistyped | older], SPARED),
        "undated chart": ([hers, mistyped, corrected, mistyped], SPARED),
        "mistyped merge": ([{"id": other, "numbers": [number]} | HIS, merged_by_number], SPARED),
        "mistyped merge with a linked number": ([{"id": other} | HIS, {"id": other, "linked_to": number}, merged_by_number], SPARED),
        "merge at one hospital": ([hers | older, merged | newer, hers | older], "erase"),
        "older merge at one hospital": ([merged | older, hers | newer, merged | older], SPARED),
        "undated merge at one hospital": ([merged, hers | newer, merged], SPARED)}


class ChartStories(PersonStories):
    def new_charts(self, rng: random.Random, *sites: str) -> tuple[list[str], str]:
        """Loads a new patient at each of these hospitals. Returns their ids, and a national number that nobody has."""
        charts = [self.invent(site)[0] for site in sites]
        number = f"national|6{self.serials[charts[0]]:08}"
        self.learn_ids(rng, [*charts, number])
        self.asked += charts
        for site, chart in zip(sites, charts):
            self.load(site, [chart])
        return charts, number

    def send_chart(self, rng: random.Random, chart: dict, who: str = "feed") -> dict:
        """Sends it to its own hospital. With `linked_to`, it stands for a patient index's link instead."""
        path, body = ("/v1/links", {"links": [[chart["id"], chart["linked_to"]]]}) if "linked_to" in chart else ("/v1/charts", {"charts": [chart]})
        return self.anywhere(rng, "chart", path, body, sites=[chart["id"].split("|")[0]], who=who, final=[403])

    def story_chart_history(self, rng: random.Random, who: str) -> None:
        """If some version of a chart was not confirmed, the other chart may meet any fate."""
        here, there = rng.sample([site for site in self.members if site != NEWCOMER], 2)
        shape = rng.choice(list(histories("", "", "")))
        (patient, other), number = self.new_charts(rng, here, here if "one hospital" in shape else there)
        charts, fate = histories(patient, other, number)[shape]
        t0 = self.note("chart-history", shape=shape)["t0"]
        is_sent = all(self.send_chart(rng, chart)["status"] == 200 for chart in charts)
        fates = {other: fate if is_sent else "erase or " + SPARED}
        # A number that only charts carry is never erased and has no draft. One that an index has linked waits with the other chart.
        linked = {number: "draft"} if any("linked_to" in chart for chart in charts) else {}
        self.note("shared-number", t0=t0, shape=shape, patient=patient, fates=fates | linked, is_loaded=is_sent)
        self.erase_in_turn(rng, who, patient, fates, is_sent, number)

    def story_strangers_draft(self, rng: random.Random, who: str) -> None:
        """A man's chart has a woman's number. She is erased, and nobody decides his draft, which must keep nothing open."""
        sites = rng.sample([site for site in self.members if site != NEWCOMER], 2)
        (patient, stranger), number = self.new_charts(rng, *sites)
        t0 = self.note("chart-history", shape="a stranger's draft")["t0"]
        is_sent = all(self.send_chart(rng, {"id": id, "numbers": [number]} | traits)["status"] == 200 for id, traits in [(patient, HERS), (stranger, HIS)])
        self.note("shared-number", t0=t0, shape="a stranger's draft", patient=patient, fates={stranger: SPARED}, is_loaded=is_sent)
        self.erase(rng, who, [patient])
        self.look_up(rng, [number])

    def story_decided_twice(self, rng: random.Random, who: str) -> None:
        """An erased woman's chart at another hospital arrives late. It was merged with a stranger's, and that is undone.
        Its draft is decided twice without a fingerprint, and no decision may reach the stranger."""
        here, there = rng.sample([site for site in self.members if site != NEWCOMER], 2)
        (patient, late, stranger), number = self.new_charts(rng, here, there, there)
        t0, hers = self.note("chart-history", shape="decided twice")["t0"], {"numbers": [number]} | HERS
        is_erased = self.send_chart(rng, hers | {"id": patient})["status"] == 200 and self.erase(rng, who, [patient])["status"] == 202
        charts = [hers | {"id": late, "merged": [stranger], "updated_at": minutes_ago(600)}, hers | {"id": late, "updated_at": minutes_ago(10)}]
        replies = [self.send_chart(rng, chart, "loader") for chart in charts if is_erased]
        is_sent = is_erased and all(reply["status"] == 200 for reply in replies)
        self.note("shared-number", t0=t0, shape="decided twice", patient=patient, is_loaded=is_sent,
                  fates={late: "erase or draft", stranger: SPARED if is_sent else "erase or " + SPARED})
        for draft in replies[-1]["got"]["drafts"] if is_sent else []:
            shown, office = self.anywhere(rng, "draft", f"/v1/drafts/{draft}", draft=draft), rng.choice([here, there])
            for op in rng.choices(["approve", "cancel"], [2, 1], k=2) if shown["status"] == 200 else []:
                self.anywhere(rng, op, f"/v1/drafts/{draft}/{op}", sites=[office], method="POST", who="bob", draft=draft,
                              shown=shown["got"]["erasures"], final=[403])
        self.look_up(rng, [patient, late, stranger, number])
        for chart in (stranger, late, patient):  # so that no draft is left, and the twin needs none of them
            if self.erase(rng, who, [chart])["status"] != 202:
                self.imported.append(chart)

"""A stored stay that may be an erased one under a linked id is neither dropped nor learned from, until an officer decides."""

import json
import shutil
from collections.abc import Callable
from pathlib import Path

import pytest
from federation import Federation, eventually, free_ports
from federation import tamsin as command

TABLE, WHOLE = "/v1/records", "/v1/stays"
HEADER = "patient_id,encounter_id,hour,HR,SepsisLabel,admission_date\n"
OTHERS = [f"MRN-{number}" for number in range(40)]


class Hospital:
    """One site of a federation, which also has forty other patients."""

    def __init__(self, net: Federation, site: str = "site-1") -> None:
        self.net, self.site = net, site
        net.load(site, OTHERS)

    def ask(self, path: str, body: dict | None = None) -> dict:
        return self.net.persist(self.site, path, **({} if body is None else {"json": body}))

    def send(self, patient: str, encounter: str, route: str = TABLE, hours: int = 2, day: str = "") -> dict:
        rows = "".join(f"{patient},{encounter},{hour},{120 + hour},1,{day}\n" for hour in range(1, hours + 1))
        reply = self.net.persist(self.site, route, data=HEADER + rows, headers={"Content-Type": "text/csv"})
        return reply.get("records", reply)

    def erase(self, patient: str, encounter: str) -> None:
        self.ask("/v1/erasures/stays?wait=complete", {"stays": [{"patient_id": patient, "encounter_id": encounter}]})

    def merge(self) -> None:
        self.ask("/v1/charts", {"charts": [{"id": "anna", "merged": ["emergency"]}]})

    def drafts(self) -> list[str]:
        return [draft["id"] for draft in self.ask("/v1/drafts")["drafts"]]

    def stored(self) -> int:
        return self.ask("/v1/erasures/preview", {"patient_ids": ["anna"]})["patients"][0]["records"]

    def learned(self) -> int:
        """How many records the model has beside those of the other patients."""
        self.net.settle(self.site)
        return self.ask("/v1/status")["records"] - 8 * len(OTHERS)

    def version(self) -> str:
        self.net.settle(self.site)
        return self.ask("/v1/status")["model_version"]

    def restart(self) -> None:
        self.net.kill(self.site)
        self.net.start(self.site)


@pytest.fixture
def hospital(federation: Callable[..., Federation]) -> Hospital:
    return Hospital(federation(1, "--ids", "local").start())


@pytest.mark.parametrize(
    ("route", "erased", "sent"),
    [(TABLE, "V-7781", "V-7781"), (TABLE, "InpatientStay-07781", "INPATIENTSTAY-7781 "), (WHOLE, "first", "first")],
)
def test_a_stay_that_precedes_the_merge_leaves_the_model_and_an_approval_erases_it(
    hospital: Hospital, route: str, erased: str, sent: str
) -> None:
    hospital.send("emergency", erased)
    hospital.send("anna", "V-1000", hours=3)
    hospital.erase("emergency", erased)
    without_it = hospital.version()
    assert hospital.send("anna", sent, route)["stored"] == 2
    assert (hospital.drafts(), hospital.learned()) == ([], 5)
    hospital.merge()
    (draft,) = hospital.drafts()
    assert (hospital.stored(), hospital.learned(), hospital.version()) == (5, 3, without_it)
    hospital.restart()
    assert hospital.send("anna", sent, route, hours=4)["stored"] == 2
    assert (hospital.drafts(), hospital.stored(), hospital.version()) == ([draft], 7, without_it)
    command("audit", hospital.net.folder / "site-1")
    hospital.ask(f"/v1/drafts/{draft}/approve?wait=complete", {})
    assert hospital.send("anna", sent, route)["suppressed"] == 2
    assert (hospital.drafts(), hospital.stored(), hospital.version()) == ([], 3, without_it)


def test_a_cancellation_takes_the_stay_back_for_good(hospital: Hospital) -> None:
    hospital.send("emergency", "V-7781")
    hospital.erase("emergency", "V-7781")
    hospital.send("anna", "V-7781")
    with_it = hospital.version()
    hospital.ask("/v1/links", {"links": [["anna", "emergency"]]})
    (draft,) = hospital.drafts()
    assert hospital.learned() == 0
    hospital.ask(f"/v1/drafts/{draft}/cancel", {})
    assert hospital.version() == with_it
    hospital.restart()
    hospital.merge()
    assert hospital.send("anna", "V-7781")["unchanged"] == 2
    assert (hospital.drafts(), hospital.version()) == ([], with_it)


def test_lost_disks_change_nothing(hospital: Hospital) -> None:
    def lose_disk() -> None:
        hospital.net.lose_disk("site-1")
        hospital.net.start("site-1").load("site-1", OTHERS)

    hospital.send("emergency", "V-7781")
    hospital.erase("emergency", "V-7781")
    lose_disk()
    hospital.send("anna", "V-7781")
    hospital.merge()
    (draft,) = hospital.drafts()
    lose_disk()
    assert hospital.send("anna", "V-7781")["stored"] == 2
    assert (hospital.drafts(), hospital.learned()) == ([draft], 0)
    assert hospital.ask("/v1/records/missing", {"patient_ids": ["anna"]})["missing"] == [False]


def test_a_limit_on_age_leaves_a_name_and_takes_a_stay_that_is_set_aside(hospital: Hospital) -> None:
    hospital.send("emergency", "V-07781", day="1991-01-01")
    hospital.ask("/v1/retention/limit", {"years": 30, "stays_shown": 1})
    eventually(lambda: hospital.learned() == 0)
    hospital.ask("/v1/retention/limit", {"years": None})
    hospital.send("anna", "V-7781", day="2020-01-01")
    hospital.merge()
    assert (len(hospital.drafts()), hospital.learned(), hospital.stored()) == (1, 0, 2)
    hospital.ask("/v1/retention/limit", {"years": 1, "stays_shown": 1})
    eventually(lambda: hospital.stored() == 0)


def test_the_next_start_finds_a_link_that_another_hospital_has_made(federation: Callable[..., Federation]) -> None:
    hospital = Hospital(federation(2).start())
    hospital.send("emergency", "V-7781")
    hospital.erase("emergency", "V-7781")
    hospital.send("anna", "V-7781")
    hospital.net.persist("site-2", "/v1/links", json={"links": [["anna", "emergency"]]})
    hospital.restart()
    eventually(hospital.drafts)
    eventually(lambda: hospital.learned() == 0)


def test_neither_an_earlier_copy_nor_a_strangers_nor_a_short_id_is_set_aside(hospital: Hospital) -> None:
    for patient, encounter in [("anna", "V-7781"), ("emergency", "V-7781"), ("emergency", "1")]:
        hospital.send(patient, encounter)
    hospital.erase("emergency", "V-7781")
    hospital.erase("emergency", "1")
    hospital.send("anna", "1")
    hospital.send("bob", "V-7781")
    hospital.merge()
    assert hospital.send("anna", "V-7781")["unchanged"] == 2
    assert (hospital.drafts(), hospital.learned()) == ([], 6)


@pytest.mark.parametrize("past", ["a waiting request", "a stranger's erasure", "a lost disk"])
def test_a_copy_that_was_stored_before_its_namesakes_erasure_remains(hospital: Hospital, past: str) -> None:
    hospital.send("bob", "V-7781")
    if past == "a stranger's erasure":
        hospital.erase("bob", "V-7781")
    hospital.send("emergency", "V-7781")
    if past == "a waiting request":
        request = {"stays": [{"patient_id": "emergency", "encounter_id": "V-7781"}], "draft_only": True}
        assert hospital.net.call("site-1", "/v1/erasures/stays", json=request).status_code == 409
    hospital.send("anna", "V-7781")
    hospital.erase("emergency", "V-7781")
    if past == "a lost disk":
        hospital.net.lose_disk("site-1")
        hospital.net.start("site-1").load("site-1", OTHERS)
        hospital.send("anna", "V-7781")
    before = (hospital.drafts(), hospital.learned())
    hospital.merge()
    assert (hospital.drafts(), hospital.learned()) == before


def succeed(net: Federation, tmp_path: Path) -> Hospital:
    """Removes site-1, and starts its successor."""
    other, invitation, home = net.folder / "site-2", tmp_path / "invitation.json", tmp_path / "again"
    command("remove", other, "site-1", "--yes")
    command("invite", other, "--output", invitation, "--succeeds", "site-1")
    command("join", home, "--invitation", invitation, "--port", free_ports(4))
    new = Path(shutil.move(home / "site-3", net.folder))
    (new / "former-secrets").mkdir()
    shutil.copy(net.folder / "site-1/secret.key", new / "former-secrets")
    layout = json.loads((home / "cluster.json").read_text())
    (net.nodes["site-3"],) = (node for node in layout["nodes"] if node["name"] == "site-3")
    net.sites = ["site-2", "site-3"]
    with open(net.folder / "ca.pem", "a") as authorities:
        authorities.write((home / layout["ca"]).read_text())
    return Hospital(net.start("site-3"), "site-3")


@pytest.mark.parametrize("who_erases", ["predecessor", "successor"])
def test_a_successor_holds_a_copy_that_its_predecessor_may_have_kept(
    federation: Callable[..., Federation], tmp_path: Path, who_erases: str
) -> None:
    old = Hospital(federation(2, "--ids", "local").start())
    for patient in ["emergency", "anna"]:
        old.send(patient, "V-7781")
    old.ask("/v1/links", {"links": [["anna", "emergency", "never-sent"]]})
    if who_erases == "predecessor":
        old.erase("emergency", "V-7781")
    new = succeed(old.net, tmp_path)
    new.send("anna", "V-1000", hours=1)
    if who_erases == "successor":
        new.send("emergency", "V-7781")
        new.erase("emergency", "V-7781")
    assert [new.send(id, "V-7781")["suppressed"] for id in ["emergency", "never-sent", "anna"]] == [2, 2, 0]
    (draft,) = new.drafts()
    assert (new.stored(), new.learned()) == (3, 1)
    new.ask(f"/v1/drafts/{draft}/cancel", {})
    assert new.send("anna", "V-7781", hours=3)["stored"] == 1
    assert (new.drafts(), new.learned()) == ([], 4)
    new.send("never-sent", "V-2000")
    new.erase("never-sent", "V-2000")
    assert new.send("anna", "V-2000")["suppressed"] == 2


@pytest.mark.parametrize("sent_after_the_merge", [[], ["v-07781"]])
def test_a_successor_finds_a_stay_that_its_predecessor_had_erased(
    federation: Callable[..., Federation], tmp_path: Path, sent_after_the_merge: list[str]
) -> None:
    """The merge finds it if it is spelt alike, and otherwise the next table does."""
    old = Hospital(federation(2, "--ids", "local").start())
    old.send("emergency", "V-7781")
    old.erase("emergency", "V-7781")
    new = succeed(old.net, tmp_path)
    for encounter in ["V-1000", *(sent_after_the_merge or ["V-7781"])]:
        new.send("anna", encounter)
    new.merge()
    for encounter in sent_after_the_merge:
        new.send("anna", encounter)
    assert (len(new.drafts()), new.learned()) == (1, 2)


def test_a_successor_says_that_it_has_no_limit_on_age_until_somebody_has_decided(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    old = Hospital(federation(2, "--ids", "local").start())
    old.send("anna", "V-7781", day="2020-01-01")
    assert "limit" not in (old.ask("/v1/status").get("trouble") or "")
    old.ask("/v1/retention/limit", {"years": 100, "stays_shown": 0})
    new = succeed(old.net, tmp_path)
    new.send("anna", "V-7781", day="2020-01-01")
    eventually(lambda: "had a limit on their age" in (new.ask("/v1/status").get("trouble") or ""))
    new.ask("/v1/retention/limit", {"years": None})
    eventually(lambda: new.ask("/v1/status").get("trouble") is None)

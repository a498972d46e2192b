"""The ordinary request needs no officer: a registry sends a national number, and the patient is erased everywhere.

The rates of error below are invented, since no hospital's real charts were at hand. The charts come from a fixed
seed. Run this with `-s` to see the counts, and with `TAMSIN` to get those of another program.
"""

import random
from collections.abc import Callable
from dataclasses import dataclass, field

import pytest
from federation import Federation, tamsin

SITES = [f"site-{number}" for number in range(1, 7)]
REQUESTS, BYSTANDERS, SEED = 2_000, 2_000, 76
# How many in a hundred patients have charts at one hospital, at two, and so on.
SPREAD = [50, 25, 12, 7, 4, 2]
# The share of charts with each fault.
OWNED_TYPO, UNOWNED_TYPO, NO_NUMBER = 0.002, 0.005, 0.01
WRONG_BIRTH, NO_BIRTH = 0.003, 0.003
UNMERGED_DUPLICATE, MERGED_DUPLICATE = 0.003, 0.03
# The share of erased patients who are admitted again, and of those the share who go to another hospital.
READMITTED, ELSEWHERE = 0.14, 0.2


@dataclass
class Patient:
    number: str
    birth_date: str
    charts: list[dict] = field(default_factory=list)
    later_chart: dict | None = None


def site_of(chart: dict) -> str:
    return chart["id"].split("|")[0]


def invent_patients() -> list[Patient]:
    rng = random.Random(SEED)

    def birth_date() -> str:
        return f"{rng.randint(1930, 2005)}-{rng.randint(1, 12):02}-{rng.randint(1, 28):02}"

    def chart(id: str, patient: Patient) -> dict:
        own, other, typo = patient.number, rng.choice(patients).number, f"national|9{rng.randrange(10**8):08}"
        faults = [OWNED_TYPO, UNOWNED_TYPO, NO_NUMBER]
        (numbers,) = rng.choices([[other], [typo], [], [own]], [*faults, 1 - sum(faults)])
        faults = [WRONG_BIRTH, NO_BIRTH]
        (born,) = rng.choices([birth_date(), None, patient.birth_date], [*faults, 1 - sum(faults)])
        return {"id": id, "numbers": numbers} | ({"birth_date": born} if born else {})

    patients = [Patient(f"national|4{serial:08}", birth_date()) for serial in range(REQUESTS + BYSTANDERS)]
    for serial, patient in enumerate(patients):
        sites = rng.sample(SITES, len(SITES))
        (count,) = rng.choices(range(1, len(SITES) + 1), SPREAD)
        for site in sites[:count]:
            patient.charts.append(survivor := chart(f"{site}|P{serial}", patient))
            if (draw := rng.random()) < UNMERGED_DUPLICATE + MERGED_DUPLICATE:
                patient.charts.append(duplicate := chart(f"{site}|D{serial}", patient))
                survivor["merged"] = [duplicate["id"]] * (draw < MERGED_DUPLICATE)
        if rng.random() < READMITTED:
            site = rng.choice(sites[1:]) if rng.random() < ELSEWHERE else sites[0]
            patient.later_chart = chart(f"{site}|P{serial}", patient)
    return patients


def admit(net: Federation, charts: list[dict]) -> None:
    for site in SITES:
        own = [chart for chart in charts if site_of(chart) == site]
        net.persist(site, "/v1/charts", json={"charts": own})
        net.load(site, [chart["id"] for chart in own])


def find(net: Federation, ids: list[str]) -> list[dict | None]:
    return net.persist("site-1", "/v1/erasures/find", json={"patient_ids": ids})["erasures"]


@pytest.mark.parametrize("by", ["national number", "record number"])
def test_few_requests_need_a_person(federation: Callable[..., Federation], by: str) -> None:
    net = federation(len(SITES), "--ids", "local").start()
    tamsin("systems", "declare", net.folder / "site-1", "national")
    patients = invent_patients()
    leaving = patients[:REQUESTS]
    admit(net, [chart for patient in patients for chart in patient.charts])
    asked = [patient.number if by == "national number" else patient.charts[0]["id"] for patient in leaving]
    net.erase("site-1", asked)

    def have_drafts() -> list[bool]:
        return [bool(erasure and erasure.get("drafts")) for erasure in find(net, asked)]

    at_first = have_drafts()
    admit(net, [patient.later_chart for patient in leaving if patient.later_chart])
    in_the_end = have_drafts()
    staying = [chart["id"] for patient in patients[REQUESTS:] for chart in patient.charts]
    strangers = sum(map(bool, find(net, staying)))
    print(
        f"\nBy {by}, {sum(at_first)} of {REQUESTS} need a person, and {sum(in_the_end)} after readmissions."
    )
    print(f"{strangers} charts of other patients are erased.")

    assert sum(at_first) < 0.03 * REQUESTS
    # Whoever needs no person is erased wherever a chart has the right number.
    due = [
        chart["id"]
        for patient, needs_a_person in zip(leaving, in_the_end, strict=True)
        for chart in patient.charts
        if not needs_a_person
        and patient.number in chart["numbers"]
        and (by == "national number" or patient.number in patient.charts[0]["numbers"])
    ]
    assert all(find(net, due))

"""The built-in trees find what the base cannot, forget exactly, and say when they are worth it."""

import json
import random
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest
from federation import TAMSIN, Federation, tamsin

Founder = Callable[..., Federation]
FLAGS = ("--learner", "trees", "--weight", "0.5")
PATIENTS = range(300)


def hours(patient: int) -> list[dict[str, int]]:
    dice = random.Random(patient)
    levels = {"Chloride": (95, 110), "Magnesium": (1, 3)}
    return [
        {"hour": hour} | {name: pair[dice.random() < 0.5] for name, pair in levels.items()} for hour in range(1, 13)
    ]


def is_septic(hour: dict[str, int]) -> bool:
    """One of the two is high and the other low, which the base cannot learn."""
    return (hour["Chloride"] > 100) != (hour["Magnesium"] > 2)


def load(net: Federation, patients: list[int]) -> None:
    lines = [["patient_id", "encounter_id", *hours(0)[0], "SepsisLabel"]]
    lines += [[f"P-{n}", 1, *hour.values(), int(is_septic(hour))] for n in patients for hour in hours(n)]
    table = "".join(",".join(map(str, line)) + "\n" for line in lines)
    net.persist("site-1", "/v1/records", data=table, headers={"Content-Type": "text/csv"})


def risks(net: Federation) -> list[float]:
    net.settle()
    return [net.persist("site-1", "/v1/predict", json={"hours": hours(n)})["risk"] for n in range(1000, 1060)]


@pytest.mark.parametrize("layout", [(), ("--shards", 2, "--slices", 3)])
def test_after_an_erasure_the_trees_are_those_of_the_other_patients(federation: Founder, layout: tuple) -> None:
    net = federation(1, *FLAGS, *layout).start()
    load(net, list(PATIENTS))
    before = risks(net)
    labels = [is_septic(hours(n)[-1]) for n in range(1000, 1060)]
    septic, others = ([risk for risk, it in zip(before, labels, strict=True) if it == label] for label in (1, 0))
    assert min(septic) > 2 * max(others)

    newcomers = list(range(300, 320))
    load(net, newcomers)
    assert risks(net) != before
    net.erase("site-1", [f"P-{n}" for n in newcomers], "complete")
    assert risks(net) == before
    assert "gave the very checkpoint" in tamsin("audit", net.folder / "site-1")


def test_no_checkpoint_comes_again_after_an_erasure_even_of_a_held_out_patient(federation: Founder) -> None:
    """About one in twelve of these patients is held out, and the trees are the same without such a one."""
    net = federation(1, *FLAGS, "--setting", "trees=2").start()
    net.load("site-1", [f"P-{patient}" for patient in range(1200)])
    seen = set()
    for patient in range(40):
        net.erase("site-1", [f"P-{patient}"], "complete")
        net.settle()
        (last,) = net.persist("site-1", "/v1/shards/0")["checkpoints"]
        seen.add(last["checkpoint"])
    assert len(seen) == 40


def test_plan_knows_their_speed_and_says_when_they_are_worth_it(tmp_path: Path) -> None:
    plan = json.loads(tamsin("plan", "--learner", "trees", "--json"))
    assert plan["recommended"]["longest_wait_hours"] < 2 / 3600
    told = tamsin("init", tmp_path / "net", "--sites", 2, "--learner", "trees", *plan["recommended_flags"].split())
    assert "trains a hospital in 0.60 s" in told and "three days" not in told

    assert "are worth it if" in tamsin("plan", "--learner", "trees")
    assert "are not worth it" in tamsin("plan", "--learner", "ridge", "--speed", 1e6, "--records", "2M")
    unknown = subprocess.run([TAMSIN, "plan"], capture_output=True, text=True, check=False)
    assert unknown.returncode != 0 and "--speed or --full-retrain" in unknown.stderr

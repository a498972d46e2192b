"""A hospital without records has no members, so no risk counts its shards or misses them."""

from collections.abc import Callable

import pytest
from federation import Federation, eventually

MLP = ["--learner", "mlp", "--setting", "epochs=1", "--shards", 4, "--slices", 2]

pytestmark = pytest.mark.parametrize("flags", [[], ["--no-base"]], ids=["over a base", "without a base"])


def start(federation: Callable[..., Federation], flags: list[str]) -> Federation:
    net = federation(3, *MLP, *flags).start()
    for site in net.sites[:2]:
        net.load(site, [f"{site}-{number}" for number in range(80)])
    net.settle()
    return net


def predict(net: Federation) -> dict[str, object]:
    return net.persist("site-1", "/v1/predict", json={"hours": [{"hour": 1, "HR": 80}]})


def test_a_hospital_whose_patients_are_all_erased_counts_as_one_that_never_had_any(
    federation: Callable[..., Federation], flags: list[str]
) -> None:
    net = start(federation, flags)
    before = predict(net)
    net.load("site-3", ["anna"])
    net.settle()
    net.erase("site-3", ["anna"], wait="complete")
    net.settle()
    assert predict(net) == before


def test_no_risk_lacks_anything_while_a_hospital_that_never_had_patients_is_away(
    federation: Callable[..., Federation], flags: list[str]
) -> None:
    net = start(federation, flags)
    before = predict(net)
    net.kill("site-3")
    eventually(lambda: predict(net)["model_version"] != before["model_version"])
    assert predict(net) | {"model_version": before["model_version"]} == before

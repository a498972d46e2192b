"""Which Ray nodes may be given records. tests/test_ray.py tries the rest on a real cluster."""

import pytest

from tamsin.placer import unfitness


@pytest.mark.parametrize(("value", "is_fit"), [("1", True), ("True", True), ("0", False), ("False", False)])
def test_tls_counts_however_ray_lets_it_be_spelled(monkeypatch: pytest.MonkeyPatch, value: str, is_fit: bool):
    monkeypatch.delenv("RAY_AUTH_MODE", raising=False)
    monkeypatch.setenv("RAY_USE_TLS", value)
    assert (unfitness(allow_swap=True) is None) == is_fit

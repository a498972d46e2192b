"""The Python client against a real federation, and the tutorial as it is written."""

import contextlib
import json
import math
import os
import re
import shutil
import signal
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import pandas
import polars
import pytest
from federation import ROOT, TAMSIN, free_ports

import tamsin

STAY = {"encounter_id": "1", "hour": [1, 2, 3], "HR": [80.0, math.nan, 130.0], "SepsisLabel": [0, 0, 1]}


def test_the_tutorial_runs(tmp_path):
    tutorial = (ROOT / "docs/guides/pytorch-tutorial.md").read_text().replace("7100", str(free_ports(16)))
    blocks = re.findall(r"```(sh|python)\n(.*?)```", tutorial, re.DOTALL)
    script = "".join(code if kind == "sh" else f"python - <<'END'\n{code}END\n" for kind, code in blocks)
    shutil.copy(ROOT / "python/examples/sepsis_net.py", tmp_path)
    path = os.pathsep.join([str(Path(TAMSIN).parent), str(Path(sys.executable).parent), os.environ["PATH"]])
    shell = subprocess.Popen(
        ["bash", "-ec", script], cwd=tmp_path, env=os.environ | {"PATH": path}, process_group=0
    )
    try:
        assert shell.wait(timeout=600) == 0
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGTERM)
    assert "pooled" in (tmp_path / "report.html").read_text()


def test_the_client(federation):
    net = federation(2).start()
    site = tamsin.Client.from_cluster(net.folder)
    # A filtered frame, whose index is no longer a range.
    frame = pandas.concat([pandas.DataFrame({"patient_id": name, **STAY}) for name in "abc"]).query(
        "patient_id != 'b'"
    )
    assert site.load(frame) == tamsin.Loaded(stored=6, unchanged=0, suppressed=0)
    assert site.load(polars.DataFrame({"patient_id": "a", **STAY})).unchanged == 3
    with pytest.raises(tamsin.TamsinError, match="Pulse"):
        site.load(frame.rename(columns={"HR": "Pulse"}))
    assert tamsin.Client.from_cluster(net.folder, "site-2").load(frame[3:]).stored == 3
    net.settle()
    assert [place is None for place in site.placements(["a", "b"])] == [False, True]

    assert (
        site.predict(frame[["hour", "HR"]][:3].to_dict("records")).risk == site.predict_frame(frame).risks[2]
    )

    doubtful = site.predict([{"hour": 1, "HR": math.inf, "Resp": 20}])
    assert [(warning.code, warning.column) for warning in doubtful.warnings] == [("unreadable_value", "HR")]
    [warning] = site.predict_frame(frame.replace({"HR": {130.0: -5.0}})).warnings
    assert (warning.code, warning.rows) == ("impossible_value", [3, 6])

    [erasure] = site.erase(["a"])
    assert erasure.state == "complete" and site.load(frame).suppressed == 3
    certificate, trust = site.certificate(erasure.id), net.folder / "trust.json"
    assert "site-1" in tamsin.verify(certificate, trust, program=TAMSIN)
    with pytest.raises(tamsin.TamsinError):
        tamsin.verify(certificate.replace(erasure.id.encode(), b"0" * 32), trust, program=TAMSIN)

    ids = [erasure.id for erasure in site.erase([f"stranger-{number}" for number in range(70)])]
    certificates = site.certificates(ids)
    assert [json.loads(certificate)["content"]["summary"]["id"] for certificate in certificates] == ids
    assert ids[-1] in tamsin.verify(certificates[-1], trust, program=TAMSIN)
    with pytest.raises(tamsin.TamsinError):
        site.certificates([*ids, "0" * 32])

    assert site.link([["x", "y"], ["y", "z"], ["x", "z"]]) == tamsin.Linked([], [], [])
    assert site.withdraw_links([["v", "w"], ["x", "z"]]) == [1]
    assert len(site.link([["a", "x"]]).drafts) == 1
    opened = site.approve_drafts(site.drafts(review=True))
    assert [erasure.state for erasure in site.wait(opened)] == ["complete"] * 3
    with pytest.raises(tamsin.TamsinError, match="erased"):
        site.withdraw_links([["y", "z"]])

    net.kill("site-2")
    with pytest.raises(TimeoutError, match="site-2"):
        site.erase(["c"], timeout=1)
    with pytest.raises(tamsin.Unavailable):
        tamsin.Client(net.url("site-2"), token="none", patience=0).status()


@pytest.mark.parametrize(("patience", "expected"), [(None, [1, 30]), (5, [5, 5])])
def test_a_prediction_is_retried_only_briefly_unless_more_patience_is_asked_for(
    monkeypatch: pytest.MonkeyPatch, patience: float | None, expected: list[float]
) -> None:
    allowed: list[float] = []
    slept: list[float] = []
    clock = SimpleNamespace(monotonic=lambda: math.fsum(slept), sleep=slept.append)
    monkeypatch.setattr("tamsin.connection.time", clock)
    site = tamsin.Client("https://127.0.0.1:1", token="none", patience=patience)
    for call in (lambda: site.predict([{"hour": 1, "HR": 92.0}]), site.status):
        with pytest.raises(tamsin.Unavailable):
            call()
        allowed.append(math.fsum(slept))
        slept.clear()
    assert allowed == pytest.approx(expected)


@pytest.mark.parametrize("convert", [pandas.DataFrame, polars.DataFrame])
def test_a_frame_that_goes_in_pieces_is_judged_as_one(federation, monkeypatch, convert):
    site = tamsin.Client.from_cluster(federation(1).start().folder)
    monkeypatch.setattr(tamsin.client, "_LOAD_ROWS", 2)
    rows = {"patient_id": "a", **STAY, "hour": [1, 2, 1]}
    with pytest.raises(tamsin.TamsinError, match="row 3, column HR: differs from row 1"):
        site.load(convert(rows))
    with pytest.raises(tamsin.TamsinError, match="row 3, column HR: differs from row 1"):
        site.load(convert({name.upper(): values for name, values in rows.items()}))
    with pytest.raises(tamsin.TamsinError, match="rewritten the id"):
        site.load(convert({**STAY, "patient_id": 412345.0}))
    assert site.status()["records"] == 0

    for same in [[80.1, 90.0, 80.1000000001], [math.nan, 90.0, None]]:
        assert site.load(convert({**rows, "HR": same, "SepsisLabel": 0})).unchanged >= 1

    with pytest.raises(tamsin.TamsinError, match="row 3") as refusal:
        site.load(convert({"patient_id": "b", **STAY, "SepsisLabel": [0, 0, 2]}))
    assert refusal.value.__notes__ == ["Nothing was loaded."]
    assert site.placements(["b"]) == [None]


def test_a_worker_has_files_in_memory_under_a_python_that_was_built_without_them() -> None:
    program = """if True:
        import io, os
        vars(os).pop("memfd_create", None)
        from tamsin.worker import Replies
        owed = Replies(io.BytesIO()).owed
        assert os.readlink(f"/proc/self/fd/{owed}").startswith("/memfd:owed") and not os.get_inheritable(owed)
    """
    subprocess.run([sys.executable, "-c", program], check=True)

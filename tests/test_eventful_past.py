"""A federation to which much has happened answers after an upgrade as its own release did.

Each has a removed hospital and its successor, a recovered ledger, lost and written-off records, a late holder,
an open erasure and three drafts. See eventful_past.py.
"""

import json
import re
import subprocess
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import pytest
from archives import Unpacked
from eventful_past import (
    MEMBERS,
    NAMES,
    PATIENTS,
    WORKER,
    WRITTEN_OFF,
    certificates,
    install_learner,
    look_up,
    lose_ledger,
    risks,
    standing,
    tidy_up,
)
from federation import TAMSIN, tamsin

ARCHIVES_PROCESSOR = {"AuthenticAMD", "avx512f"}


def differences(old: object, new: object, path: str = "") -> Iterator[str]:
    """All that `old` says and `new` does not. A later release may add fields."""
    if isinstance(old, dict) and isinstance(new, dict):
        for key in old:
            yield from differences(old[key], new.get(key), f"{path}.{key}")
    elif isinstance(old, list) and isinstance(new, list) and len(old) == len(new):
        for index, pair in enumerate(zip(old, new, strict=True)):
            yield from differences(*pair, f"{path}[{index}]")
    elif old != new:
        yield f"{path} was {old}, and is {new}"


def follow_changelog(release: str, told: dict, folder: Path) -> None:
    """Takes the steps that the changelog asks for, and changes the release's answers as it announces."""
    if release == "d5d8d780":
        # After a recovery, a successor's operator must vouch for the key of the stays that were erased.
        settings = folder / "site-5/site.toml"
        settings.write_text('lost_former_secrets = ["site-4"]\n' + settings.read_text())
        # That release undid a write-off at its own next start.
        told["standing"]["missing"]["missing"][WRITTEN_OFF] = False
        told["standing"]["missing"]["patients_missing"] -= 1
        return
    said = told["standing"]
    # A late holder no longer changes an outcome, and gets an addendum.
    said["erasures"][2] |= {"outcome": "not_found", "addenda": [{"site": "site-2", "state": "complete"}]}
    # Nor does a certificate have other times than the first ones, which the status kept.
    for erasure, summary in zip(said["erasures"], told["summaries"], strict=True):
        summary |= {key: erasure[key] for key in ("outcome", "fenced_at", "purged_at", "completed_at")}
    if release == "9c4fe45":
        # Its recovery did not record who had lost a disk, so everybody may have.
        said["records"] = {site: [count, True] for site, (count, _) in said["records"].items()}
        said["missing"]["missing"] = [True] * len(PATIENTS)


def summaries(issued: list[dict]) -> list[dict]:
    return [dict(certificate["content"]["summary"]) for certificate in issued]


def assert_valid(issued: list[dict], folder: Path) -> None:
    files = [folder / f"certificate{number}.json" for number in range(len(issued))]
    for file, certificate in zip(files, issued, strict=True):
        file.write_text(json.dumps(certificate))
    command = [TAMSIN, "verify", *files, "--trust", folder / "trust.json", "--json"]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    # The first patient's drafts still wait, so a person is needed. An invalid file would give 1.
    assert done.returncode == 4, done.stdout


@pytest.mark.parametrize("name", NAMES)
def test_an_upgraded_federation_answers_as_its_own_release_did(
    name: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    for variable, value in install_learner(tmp_path / "learner").items():
        monkeypatch.setenv(variable, value)
    monkeypatch.chdir(tmp_path / "learner")
    with closing(Unpacked(tmp_path / "net", name)) as net:
        for file in net.folder.glob("site-*/workers.toml"):
            file.write_text(re.sub("directory = .*", f'directory = "{Path.cwd()}"', file.read_text()))
            # A site that has moved to another kind of processor needs this step under any release.
            if not ARCHIVES_PROCESSOR.issubset(Path("/proc/cpuinfo").read_text().split()):
                tamsin("learner", "install", WORKER, file.parent)
        told = json.loads((net.folder / "told.json").read_text())
        told["summaries"] = summaries(told["certificates"])
        follow_changelog(name.split("-")[0], told, net.folder)
        past = told["past"]

        assert list(differences(told["standing"], standing(net.start(), past))) == []
        issued = certificates(net, past)
        assert list(differences(told["summaries"], summaries(issued))) == []
        assert_valid(told["certificates"] + issued, net.folder)
        assert net.call("site-4", "/v1/erasures", json={"patient_ids": ["P-20"]}).status_code == 403
        assert list(differences(told["loads"], tidy_up(net, past))) == []

        upgraded = risks(net)
        if name == "d5d8d780-eventful-mlp":
            assert upgraded != told["risks"], "that release gave its members the wrong inputs"
        else:
            # The runtime of a Python learner's members rounds by the kind of processor.
            assert upgraded == pytest.approx(told["risks"], rel=1e-6 * name.endswith("python"), abs=0)
        for site in MEMBERS:
            tamsin("audit", net.folder / site, *["--worker", WORKER] * name.endswith("python"))

        erasures = [*past["complete"], past["open"]]
        before = look_up(net, erasures)
        lose_ledger(net)
        assert risks(net) == upgraded
        assert list(differences(before, look_up(net, erasures))) == []

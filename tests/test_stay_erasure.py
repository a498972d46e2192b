"""One stay is erased like a patient, and the patient's other stays remain."""

import itertools
import json
import shutil
import struct
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import requests
from browsing import fact, press, shoot, sign_in, token_of
from federation import TAMSIN, Federation, eventually, free_ports
from federation import tamsin as command
from playwright.sync_api import Page, expect

import tamsin

HEADER = "patient_id,encounter_id,hour,HR,SepsisLabel,admission_date\n"
TELLING_PULSE = 131.4159


def stay(patient: str, encounter: str, pulse: float = 80) -> str:
    return "".join(f"{patient},{encounter},{hour},{pulse},0,2024-03-01\n" for hour in range(1, 5))


OTHER_STAY = stay("MRN-wrong", "V-1")
MISFILED = stay("MRN-wrong", "V-2", TELLING_PULSE)
OTHERS = [f"MRN-{number}" for number in range(60)]


def post(net: Federation, rows: str, route: str = "/v1/records") -> dict:
    return net.persist("site-1", route, data=HEADER + rows, headers={"Content-Type": "text/csv"})


def fill(net: Federation, rows: str) -> Federation:
    net.start()
    net.load("site-1", OTHERS)
    for site in net.sites[1:]:
        net.load(site, ["MRN-wrong", *OTHERS])
    post(net, rows, "/v1/stays")
    net.settle()
    return net


def status(net: Federation) -> dict:
    net.settle()
    return net.persist("site-1", "/v1/status")


def is_on_disk(net: Federation) -> bool:
    needle = struct.pack("<f", TELLING_PULSE)
    try:
        return any(needle in file.read_bytes() for file in (net.folder / "site-1/data/records").iterdir())
    except FileNotFoundError:
        # A compaction has moved the records meanwhile.
        return is_on_disk(net)


def restore(net: Federation, backup: Path) -> None:
    net.kill("site-1")
    shutil.rmtree(net.folder / "site-1/data")
    shutil.copytree(backup, net.folder / "site-1/data")


@pytest.mark.parametrize("learner", [[], ["--learner", "mlp", "--shards", "2", "--slices", "2"]])
def test_the_model_is_that_of_a_twin_that_never_had_the_stay(
    federation: Callable[..., Federation], tmp_path: Path, learner: list[str]
) -> None:
    net, twin = federation(2, *learner), federation(1)
    twin.adopt(shutil.copytree(net.folder, tmp_path / "twin"))
    expected = status(fill(twin, OTHER_STAY))
    twin.close()

    fill(net, OTHER_STAY + MISFILED + stay("MRN-once", "V-3"))
    assert is_on_disk(net) and status(net)["model_version"] != expected["model_version"]
    site, proofs = net.folder / "site-1", tmp_path / "proofs"
    (tmp_path / "stays.csv").write_text("Patient ID;Encounter ID\nMRN-wrong;V-2\nMRN-once;V-3\n")
    flags = ["--reference", "DSR-42", "--timeout", "10m", "--certificates", proofs, "--json"]
    erasures = json.loads(command("erase", site, "--stays", tmp_path / "stays.csv", *flags))["erasures"]
    assert [(one["outcome"], one["is_stay"], one["reference"]) for one in erasures] == 2 * [
        ("erased", True, "DSR-42")
    ]
    assert not is_on_disk(net)
    verdict = command("verify", proofs / f"{erasures[0]['id']}.json", "--trust", net.folder / "trust.json")
    assert "It erased one stay" in " ".join(verdict.split())

    assert post(net, OTHER_STAY + MISFILED) == {"stored": 0, "unchanged": 4, "suppressed": 4}
    found = status(net)
    for field in ["model_version", "patients", "records", "records_missing"]:
        assert found[field] == expected[field]
    command("audit", site)
    assert command("erase", site, "MRN-wrong", "--stay", "V-2").split()[0] == erasures[0]["id"]
    events = net.persist("site-1", "/v1/audit-trail/latest")["events"]
    assert ("erasure_requested", "of single stays", "DSR-42") in [
        (event["action"], event.get("detail"), event.get("reference")) for event in events
    ]

    moved = post(net, MISFILED + stay("MRN-right", "V-2", TELLING_PULSE), "/v1/stays")
    assert (moved["records"], moved["refused"]) == ({"stored": 4, "unchanged": 0, "suppressed": 4}, [])


def test_one_unknown_stay_refuses_the_list_and_changes_nothing(federation: Callable[..., Federation]) -> None:
    net = fill(federation(2), OTHER_STAY + MISFILED)
    client = tamsin.Client.from_cluster(net.folder)
    for unknown in [("MRN-wrong", "V-9"), ("MRN-nobody", "V-2")]:
        with pytest.raises(tamsin.TamsinError, match="row 2: this hospital has no such stay"):
            client.erase_stays([("MRN-wrong", "V-2"), unknown])
    for place, cause in [("site-2", "no such stay"), ("", "name a hospital's folder")]:
        arguments = [TAMSIN, "erase", net.folder / place, "MRN-wrong", "--stay", "V-2"]
        refused = subprocess.run(arguments, capture_output=True, text=True, check=False)
        assert refused.returncode == 1 and cause in refused.stderr
    assert net.persist("site-1", "/v1/erasures")["total"] == 0
    (found,) = client.preview_stays([("MRN-wrong", "V-2")])
    assert (found.records, str(found.admission_date), found.already_requested) == (4, "2024-03-01", False)
    assert post(net, stay("MRN-wrong", "V-9"))["stored"] == 4


def test_a_backup_brings_no_stay_back_even_if_the_ledger_is_lost_with_the_disk(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = fill(federation(3), OTHER_STAY + MISFILED)
    net.kill("site-1")
    backup = shutil.copytree(net.folder / "site-1/data", tmp_path / "backup")
    net.start("site-1").settle()
    client = tamsin.Client.from_cluster(net.folder)
    (erasure,) = client.erase_stays([("MRN-wrong", "V-2")])
    version = status(net)["model_version"]

    restore(net, backup)
    assert is_on_disk(net)
    net.start("site-1")
    eventually(lambda: net.call("site-1", "/v1/status").json()["serving"])
    assert not is_on_disk(net)
    assert (status(net)["model_version"], status(net)["records_missing"]) == (version, False)

    restore(net, backup)
    net.kill("hub-1")
    shutil.rmtree(net.folder / "hub-1/data")
    net.start("hub-1", "site-1")
    command("recover", net.folder)
    assert status(net)["model_version"] == version
    assert post(net, OTHER_STAY + MISFILED) == {"stored": 0, "unchanged": 4, "suppressed": 4}
    assert not is_on_disk(net)
    (tmp_path / "certificate.json").write_bytes(client.certificate(erasure.id))
    command("verify", tmp_path / "certificate.json", "--trust", net.folder / "trust.json")


def test_stays_count_against_the_limit_of_one_person(federation: Callable[..., Federation]) -> None:
    net = federation(1)
    with open(net.folder / "site-1/site.toml", "a") as settings:
        settings.write("\n[approval]\nabove = 1\n")
    fill(net, OTHER_STAY + MISFILED)
    officer = tamsin.Client(net.url("site-1"), token=token_of(net, "officer"), ca=net.folder / "ca.pem")
    with pytest.raises(tamsin.ApprovalRequired) as waiting:
        officer.erase_stays([("MRN-wrong", "V-1"), ("MRN-wrong", "V-2")])
    assert is_on_disk(net)
    admin = tamsin.Client.from_cluster(net.folder)
    assert [one.outcome for one in admin.wait(admin.approve_draft(waiting.value.draft))] == 2 * ["erased"]
    assert not is_on_disk(net)


def test_an_officer_erases_a_stay_in_the_console(federation: Callable[..., Federation], page: Page) -> None:
    net = fill(federation(1), OTHER_STAY + MISFILED)
    sign_in(page, net, token_of(net, "officer"))
    press(page, "link", "Erase")
    press(page, "link", "Remove only one stay")
    page.get_by_label("Patient's id").fill("MRN-wrong")
    page.get_by_label("Encounter's id").fill("V-1")
    press(page, "button", "Review")
    expect(fact(page, "Admitted on")).to_have_text("2024-03-01")
    page.get_by_label("Encounter's id").fill("V-9")
    expect(page.get_by_role("button", name="Erase this stay")).to_have_count(0)
    press(page, "button", "Review")
    expect(page.get_by_text("this hospital has no such stay")).to_be_visible()
    page.get_by_label("Encounter's id").fill("V-2")
    press(page, "button", "Review")
    expect(fact(page, "Records")).to_have_text("4")
    shoot(page, "one-stay")
    press(page, "button", "Erase this stay")
    expect(fact(page, "Status")).to_have_text("One stay: erased")
    assert not is_on_disk(net) and status(net)["records"] == 8 * len(OTHERS) + 4


def test_a_successor_takes_records_only_once_it_can_keep_the_stay_out(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = fill(federation(2), OTHER_STAY + MISFILED)
    old, other, invitation = net.folder / "site-1", net.folder / "site-2", tmp_path / "invitation.json"
    command("erase", old, "MRN-wrong", "--stay", "V-2", "--yes")
    command("remove", other, "site-1", "--yes")
    command("invite", other, "--output", invitation, "--succeeds", "site-1")
    said = command("join", tmp_path / "again", "--invitation", invitation, "--port", free_ports(4))
    new = Path(shutil.move(tmp_path / "again/site-3", net.folder))
    (new / "former-secrets").mkdir()
    cluster = json.loads((tmp_path / "again/cluster.json").read_text())
    (node,) = (node for node in cluster["nodes"] if node["name"] == "site-3")
    headers = {
        "Authorization": f"Bearer {(net.folder / node['token_file']).read_text().strip()}",
        "Content-Type": "text/csv",
    }

    def start_until_a_load_says(words: str) -> None:
        net.launch("site-3")
        with requests.Session() as session:
            session.trust_env, session.verify = False, str(tmp_path / "again" / cluster["ca"])
            eventually(
                lambda: (
                    words
                    in session.post(node["url"] + "/v1/records", HEADER + OTHER_STAY, headers=headers).text
                )
            )
        net.kill("site-3")

    start_until_a_load_says("copy the secret.key of site-1")
    shutil.copy(other / "secret.key", new / "former-secrets")
    start_until_a_load_says("copy the secret.key of site-1")
    settings = (new / "site.toml").read_text()
    (new / "site.toml").write_text('lost_former_secrets = ["site-1"]\n' + settings)
    start_until_a_load_says('"stored"')
    (new / "site.toml").write_text(settings)
    shutil.copy(old / "secret.key", new / "former-secrets")
    net.launch("site-3")

    table = tmp_path / "table.csv"
    table.write_text(HEADER + OTHER_STAY + MISFILED)
    load = [TAMSIN, "load", new, table, "--json"]
    loaded = json.loads(eventually(lambda: subprocess.run(load, stdout=subprocess.PIPE, check=False).stdout))
    assert (loaded["unchanged"], loaded["suppressed"]) == (4, 4)
    assert "former-secrets" in said
    command("audit", new)

    # A ledger that is recovered without the old site has none of its checksums, by which a key is checked.
    net.kill("site-1")
    net.kill("hub-1")
    shutil.rmtree(net.folder / "hub-1/data")
    net.start("hub-1")
    eventually(lambda: "tamsin recover" in net.call("site-2", "/v1/status").text)
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda site: command("recover", site), [other, new]))
    net.kill("site-3")
    start_until_a_load_says("nothing left by which to check")
    (new / "site.toml").write_text('lost_former_secrets = ["site-1"]\n' + settings)
    net.launch("site-3")
    loaded = json.loads(eventually(lambda: subprocess.run(load, stdout=subprocess.PIPE, check=False).stdout))
    assert loaded["suppressed"] == 4


def succeed(net: Federation, tmp_path: Path, rows: str, has_secret: bool = True) -> Path:
    """Gives site-1 a successor that is sent these rows, and returns its folder."""
    other, invitation, table = net.folder / "site-2", tmp_path / "invitation.json", tmp_path / "table.csv"
    command("remove", other, "site-1", "--yes")
    command("invite", other, "--output", invitation, "--succeeds", "site-1")
    command("join", tmp_path / "again", "--invitation", invitation, "--port", free_ports(4))
    new = Path(shutil.move(tmp_path / "again/site-3", net.folder))
    (new / "former-secrets").mkdir()
    if has_secret:
        shutil.copy(net.folder / "site-1/secret.key", new / "former-secrets")
    net.launch("site-3")
    table.write_text(HEADER + rows)
    eventually(lambda: attempt("load", new, table).returncode == 0)
    return new


def attempt(*arguments: str | Path) -> subprocess.CompletedProcess[str]:
    return subprocess.run([TAMSIN, *arguments], capture_output=True, text=True, check=False)


@pytest.mark.parametrize("is_secret_late", [False, True])
def test_a_stays_erasure_reaches_the_predecessor(
    federation: Callable[..., Federation], tmp_path: Path, is_secret_late: bool
) -> None:
    net = fill(federation(2), OTHER_STAY + MISFILED)
    later = stay("MRN-new", "V-3") + stay("MRN-1", "V-4")
    new = succeed(net, tmp_path, OTHER_STAY + MISFILED + later, not is_secret_late)
    held = net.persist("site-1", "/v1/status")["records"]
    if is_secret_late:
        command("erase", new, "MRN-new", "--stay", "V-3", "--yes")
        refusal = ask_successor(net, tmp_path, "/v1/erasures/stays", MISFILED_BY_NAME)
        assert refusal.status_code == 503 and "copy the secret.key of site-1" in refusal.text
        net.kill("site-3")
        shutil.copy(net.folder / "site-1/secret.key", new / "former-secrets")
        net.launch("site-3")
        eventually(lambda: ask_successor(net, tmp_path, "/v1/erasures/stays", MISFILED_BY_NAME).ok)
    command("erase", new, "MRN-wrong", "--stay", "V-2", "--yes", "--certificates", tmp_path / "proofs")
    assert not is_on_disk(net)
    (certificate,) = (tmp_path / "proofs").iterdir()
    assert "site-1" in command("verify", certificate, "--trust", net.folder / "trust.json", "--strict")
    net.kill("site-1")
    net.launch("site-1")
    command("erase", new, "MRN-0", "--yes")
    old = net.persist("site-1", "/v1/status")
    assert (old["records"], old["records_missing"]) == (held - 4 - 8, False)
    command("erase", new, "MRN-1", "--stay", "V-4", "--yes")
    for site in [new, net.folder / "site-1"]:
        audit = attempt("audit", site)
        assert audit.returncode == 0, audit.stdout + audit.stderr


MISFILED_BY_NAME = {"stays": [{"patient_id": "MRN-wrong", "encounter_id": "V-2"}]}


def ask_successor(net: Federation, tmp_path: Path, route: str, body: dict | None) -> requests.Response:
    cluster = json.loads((tmp_path / "again/cluster.json").read_text())
    (node,) = (node for node in cluster["nodes"] if node["name"] == "site-3")
    headers = {"Authorization": f"Bearer {(net.folder / node['token_file']).read_text().strip()}"}
    with requests.Session() as session:
        session.trust_env, session.verify = False, str(tmp_path / "again" / cluster["ca"])
        return session.request("POST" if body else "GET", node["url"] + route, json=body, headers=headers)


def test_a_stays_erasure_waits_for_the_predecessor_although_the_ledger_is_lost(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = fill(federation(2, "--lease", "2s"), OTHER_STAY + MISFILED)
    new = succeed(net, tmp_path, OTHER_STAY + MISFILED)
    net.kill("hub-1")
    shutil.copytree(net.folder / "hub-1/data", tmp_path / "backup")
    net.start("hub-1")
    command("erase", new, "MRN-0", "--yes")
    net.kill("site-1")
    (receipt,) = ask_successor(net, tmp_path, "/v1/erasures/stays", MISFILED_BY_NAME).json()["erasures"]

    def progress() -> tuple[str, list[str]]:
        erasure = net.persist("site-2", f"/v1/erasures/{receipt['id']}")
        assert erasure["identifiers"] == 2
        return erasure["state"], erasure["waiting_for"]

    eventually(lambda: progress() == ("fenced", ["site-1"]))
    net.kill("hub-1")
    shutil.rmtree(net.folder / "hub-1/data")
    shutil.copytree(tmp_path / "backup", net.folder / "hub-1/data")
    net.start("hub-1")
    eventually(lambda: "tamsin recover" in net.call("site-2", "/v1/status").text)
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda site: command("recover", site), [net.folder / "site-2", new]))
    eventually(lambda: progress() == ("fenced", ["site-1"]))
    net.launch("site-1")
    eventually(lambda: progress() == ("complete", []))
    assert not is_on_disk(net)


def test_a_limit_on_age_reaches_the_predecessor(federation: Callable[..., Federation], tmp_path: Path) -> None:
    rows = OTHER_STAY + MISFILED.replace("2024", "1984")
    net = fill(federation(2), rows)
    succeed(net, tmp_path, rows)
    assert is_on_disk(net)
    eventually(lambda: ask_successor(net, tmp_path, "/v1/retention/limit", {"years": 30, "stays_shown": 1}).ok)
    eventually(lambda: not is_on_disk(net))


@pytest.mark.parametrize("is_named", [True, False], ids=["by a request", "by a limit on age"])
def test_a_stays_erasure_reaches_its_usual_spellings_at_the_predecessor(
    federation: Callable[..., Federation], tmp_path: Path, is_named: bool
) -> None:
    def old(patient: str, encounter: str) -> str:
        return stay(patient, encounter, TELLING_PULSE).replace("2024", "1984")

    spellings = {"anna": "enc-1001", "bob": "ENC-0002001", "carl": "Enc-03001", "dora": "ENC-4001"}
    at_successor = {patient: f"ENC-{spelling[-4:]}" for patient, spelling in spellings.items()}
    kept = stay("dora", "enc-4001") + stay("anna", "ENC-1002")
    net = fill(federation(2), OTHER_STAY)
    post(net, "".join(itertools.starmap(old, spellings.items())) + kept)
    held = status(net)["records"]
    new = succeed(net, tmp_path, "".join(itertools.starmap(old, at_successor.items())) + kept)
    if is_named:
        for patient, encounter in at_successor.items():
            command("erase", new, patient, "--stay", encounter, "--yes", "--certificates", tmp_path / patient)
        (certificate,) = (tmp_path / "bob").iterdir()
        assert "site-1" in command("verify", certificate, "--trust", net.folder / "trust.json", "--strict")
    else:
        limit = {"years": 30, "stays_shown": 4}
        eventually(lambda: ask_successor(net, tmp_path, "/v1/retention/limit", limit).ok)
    eventually(lambda: not is_on_disk(net))
    assert net.persist("site-1", "/v1/status")["records"] == held - 16
    command("erase", new, "dora", "--stay", "enc-4001", "--yes")
    assert net.persist("site-1", "/v1/status")["records"] == held - 20
    for site in [new, net.folder / "site-1"]:
        command("audit", site)


def test_a_limit_on_age_says_which_secret_it_lacks_and_erases_the_stays_that_need_none(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    rows = MISFILED.replace("2024", "1984")
    net = fill(federation(2), rows)
    new = succeed(net, tmp_path, rows + stay("MRN-new", "V-3").replace("2024", "1984"), has_secret=False)

    def state() -> tuple[int, bool]:
        reply = ask_successor(net, tmp_path, "/v1/status", None).json()
        return reply["records"], "copy the secret.key of site-1" in (reply["trouble"] or "")

    eventually(lambda: ask_successor(net, tmp_path, "/v1/retention/limit", {"years": 30, "stays_shown": 2}).ok)
    eventually(lambda: state() == (4, True))
    assert len(ask_successor(net, tmp_path, "/v1/retention", None).json()["batches"]) == 1
    net.kill("site-3")
    shutil.copy(net.folder / "site-1/secret.key", new / "former-secrets")
    net.launch("site-3")
    eventually(lambda: "have that stay sent again" in ask_successor(net, tmp_path, "/v1/status", None).text)
    assert state() == (4, False)
    eventually(lambda: attempt("load", new, tmp_path / "table.csv").returncode == 0)
    net.kill("site-3")
    net.launch("site-3")
    eventually(lambda: state() == (0, False))
    eventually(lambda: not is_on_disk(net))


def test_a_limit_on_age_needs_no_alias_at_an_emptied_predecessor(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    rows = MISFILED.replace("2024", "1984")
    net = fill(federation(2), rows)
    new = succeed(net, tmp_path, rows, has_secret=False)
    net.kill("site-3")
    shutil.copy(net.folder / "site-1/secret.key", new / "former-secrets")
    net.launch("site-3")
    eventually(lambda: ask_successor(net, tmp_path, "/v1/retention/limit", {"years": 30, "stays_shown": 1}).ok)
    eventually(lambda: "emptied_predecessors" in ask_successor(net, tmp_path, "/v1/status", None).text)
    net.kill("site-1")
    net.kill("site-3")
    shutil.rmtree(net.folder / "site-1/data")
    (new / "site.toml").write_text('emptied_predecessors = ["site-1"]\n' + (new / "site.toml").read_text())
    net.launch("site-1")
    net.launch("site-3")
    eventually(lambda: ask_successor(net, tmp_path, "/v1/status", None).json()["records"] == 0)
    command("erase", new, "MRN-wrong", "--stay", "V-2", "--yes", "--certificates", tmp_path / "proofs")


def test_a_successor_takes_records_after_its_predecessors_last_patient_is_erased(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(2).start()
    post(net, OTHER_STAY + MISFILED)
    command("erase", net.folder / "site-1", "MRN-wrong", "--stay", "V-2", "--yes")
    command("erase", net.folder / "site-1", "MRN-wrong", "--yes")
    new = succeed(net, tmp_path, MISFILED + stay("MRN-new", "V-3"))
    loaded = json.loads(attempt("load", new, tmp_path / "table.csv", "--json").stdout)
    assert (loaded["unchanged"], loaded["suppressed"]) == (4, 4)


def test_a_stays_erasure_that_a_restored_log_gives_back_reaches_the_predecessor(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = fill(federation(2, "--lease", "2s"), OTHER_STAY + MISFILED)
    new, nodes = succeed(net, tmp_path, OTHER_STAY), [*net.nodes, "site-3"]
    net.close()
    for node in nodes:
        shutil.copytree(net.folder / node / "data", tmp_path / node)
        net.launch(node)
    (tmp_path / "table.csv").write_text(HEADER + MISFILED)
    eventually(lambda: attempt("load", new, tmp_path / "table.csv").returncode == 0)
    command("erase", new, "MRN-wrong", "--stay", "V-2", "--yes")
    assert "patients_erased" in command("trail", new)
    net.close()
    trail = shutil.move(new / "data/office", tmp_path / "trail")
    for node in nodes:
        shutil.rmtree(net.folder / node / "data")
        shutil.copytree(tmp_path / node, net.folder / node / "data")
    shutil.move(trail, new / "data/office/restored-1")
    assert is_on_disk(net)
    for node in nodes:
        net.launch(node)
    eventually(lambda: not is_on_disk(net))

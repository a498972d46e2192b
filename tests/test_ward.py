"""`tamsin ward`, fed by python-hl7, watched in a browser, and with its alerts checked by standardwebhooks."""

import re
import signal
import socket
import ssl
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest
from browsing import press, shoot, tile, token_of
from federation import PATIENCE_SECONDS, ROOT, TAMSIN, Federation, eventually
from identity_provider import ANN, BOB, FROM_CONSOLE, Provider, start_button
from playwright.sync_api import Page, expect
from ward import SEPTIC, WELL, Pager, Ward, visit_of

Wards = Callable[..., Ward]


def has_trace(folder: Path, text: str) -> bool:
    """A running process may remove a file at any moment, which grep passes over."""
    return subprocess.run(["grep", "-rqsF", text, folder], check=False).returncode == 0


def test_a_stay_has_the_same_risk_by_hl7_by_fhir_and_as_a_table(wards: Wards) -> None:
    ward = wards()
    chart = {
        10: [("3150-0", 40, "%"), ("8867-4", 70, "/min")],
        15: [("59408-5", 94, "%"), ("8867-4", 88, "/min")],
        150: [("8867-4", 104, "/min"), ("8310-5", 100.4, "[degF]"), ("8480-6", 88, "mm[Hg]")],
    }
    ward.move("A01", "MRN-1")
    for minute, results in reversed(chart.items()):
        ward.report("MRN-1", minute, results)

    table = "patient_id,encounter_id,hour,FiO2,O2Sat,HR,Temp,SBP,Age,Gender\np,1,1,0.4,94,88,,,75,0\np,1,3,,,104,38,88,75,0\n"
    risks = ward.net.persist("site-1", "/v1/predict/batch", data=table, headers={"Content-Type": "text/csv"})[
        "risks"
    ]
    bed = eventually(
        lambda: (bed := ward.beds()["MRN-1"])["risk"] == risks[1] and len(bed["trend"]) == 2 and bed
    )
    assert [point["risk"] for point in bed["trend"]] == pytest.approx(risks)
    assert risks[0] != risks[1] and bed["warnings"] == []

    subject = {"subject": {"reference": "Patient/p"}}
    observations = [
        {
            "resourceType": "Observation",
            "status": "final",
            "code": {"coding": [{"system": "http://loinc.org", "code": code}]},
            "valueQuantity": {"value": value, "code": unit},
            "effectiveDateTime": ward.at(minute).isoformat(),
            **subject,
        }
        for minute, results in chart.items()
        for code, value, unit in results
    ]
    prefetch = {
        "patient": {
            "resourceType": "Patient",
            "id": "p",
            "gender": "female",
            "birthDate": f"{ward.admitted.year - 75}-01-01",
        },
        "encounter": {
            "resourceType": "Encounter",
            "id": "e",
            "period": {"start": ward.at(0).isoformat()},
            **subject,
        },
        "observations": {"resourceType": "Bundle", "entry": [{"resource": each} for each in observations]},
    }
    (service,) = ward.net.call("site-1", "/cds-services").json()["services"]
    call = {
        "hook": service["hook"],
        "hookInstance": "1",
        "context": {"patientId": "p", "encounterId": "e"},
        "prefetch": prefetch,
    }
    (card,) = ward.net.persist("site-1", f"/cds-services/{service['id']}", json=call)["cards"]
    by_fhir = card["extension"]["tamsin.prediction"]
    assert (by_fhir["risk"], by_fhir["model_version"]) == (bed["risk"], bed["model_version"])
    assert by_fhir["drivers"][0].items() <= bed["drivers"][0].items()


def test_a_stay_outlasts_a_crash_but_not_its_discharge(wards: Wards) -> None:
    ward = wards("--keep=0s")
    for patient in ("MRN-leaves", "MRN-stays"):
        ward.move("A01", patient)
        ward.report(patient, 10, SEPTIC)
    ward.kill()
    ward.start()
    assert ward.scored("MRN-leaves", 10)["level"] == "high"
    assert has_trace(ward.folder, "MRN-leaves")

    ward.move("A03", "MRN-leaves", minute=20)
    assert list(ward.beds()) == ["MRN-stays"]
    eventually(lambda: not has_trace(ward.folder, "MRN-leaves"))
    ward.scored("MRN-stays", 10)
    assert not has_trace(ward.net.folder / "site-1", "MRN-stays") and not has_trace(ward.log, "MRN-stays")
    assert ward.net.persist("site-1", "/v1/status")["patients"] == 200


def test_an_erased_patient_or_stay_leaves_the_disk_and_is_still_scored(wards: Wards) -> None:
    ward = wards()
    visits = {"trained-7": "", "trained-8": "1", "trained-9": "", "trained-10": "V-new"}
    for patient, visit in visits.items():
        ward.move("A01", patient, name=f"Name-of-{patient}", visit=visit)
        ward.report(patient, 10, SEPTIC)
    assert all(has_trace(ward.folder, patient) for patient in visits)
    stays = [{"patient_id": patient, "encounter_id": "1"} for patient in ("trained-8", "trained-10")]
    ward.net.persist("site-1", "/v1/erasures/stays", json={"stays": stays})
    ward.net.erase("site-1", ["trained-7"], wait="complete")
    eventually(lambda: not has_trace(ward.folder, "trained-7") and not has_trace(ward.folder, "trained-8"))
    assert has_trace(ward.folder, "trained-9") and has_trace(ward.folder, "trained-10")

    ward.kill()
    ward.start()
    ward.report("trained-7", 70, SEPTIC)
    assert ward.scored("trained-7", 70)["level"] == "high"
    assert ward.metrics()["tamsin_ward_patients_in_memory"] == 2
    assert not has_trace(ward.folder, "trained-7") and not has_trace(ward.log, "trained-7")


def test_a_strangers_results_under_a_corrected_number_leave_the_risk_as_it_is(wards: Wards) -> None:
    ward = wards()
    ward.move("A01", "wrong", visit="V-1")
    ward.report("wrong", 10, SEPTIC)
    risk = ward.scored("wrong", 10)["risk"]
    assert ward.send(ward.message("ADT^A47", "right", 20, "MRG|wrong^^^H^MR")) == "AA"
    ward.report("wrong", 30, WELL, visit_of("ICU^^2", "V-2"))
    assert ward.scored("wrong", 30)["level"] == "below"
    bed = ward.scored("right", 10)
    assert (bed["risk"], [warning["code"] for warning in bed["warnings"]]) == (risk, ["outside_stay"])


def test_a_stopped_feed_raises_an_alarm_and_no_risk_is_low_meanwhile(
    wards: Wards, pager: Pager, tmp_path: Path, page: Page
) -> None:
    ward = wards(*pager.flags(tmp_path), "--silence=3s")
    for patient, results in {"A": SEPTIC, "B": WELL}.items():
        ward.move("A01", patient)
        ward.report(patient, 10, results)
    page.goto(ward.url)
    page.get_by_label("Access token").fill(token_of(ward.net, "ann", "ward"))
    press(page, "button", "Sign in")
    expect(page.locator("#notice")).to_contain_text("No results are arriving")
    expect(page.locator(".risk")).to_contain_text(["%", "Not scored"])
    eventually(lambda: ("ward.alarm", "feed_stopped") in pager.alarms())
    assert (ward.call("/readyz").status_code, ward.call("/readyz").text) == (503, "feed_stopped\n")
    metrics = ward.metrics()
    assert [metrics[f"tamsin_ward_{name}"] for name in ("alarm_feed_stopped", "beds", "beds_high")] == [1, 2, 1]
    assert (metrics["tamsin_ward_messages_total"], metrics["tamsin_ward_alerts_total"]) == (4, 1)
    rules = (ROOT / "deploy/prometheus/ward-alerts.yml").read_text()
    assert set(re.findall(r"tamsin_\w+", rules)) <= set(metrics)

    def has_recovered() -> bool:
        ward.report("B", 20, WELL)
        return ward.beds()["B"]["level"] == "below" and ("ward.alarm_ended", "feed_stopped") in pager.alarms()

    eventually(has_recovered)


def test_a_restart_does_not_end_the_alarm_while_only_admissions_arrive(wards: Wards) -> None:
    ward = wards("--silence=5s")
    ward.move("A01", "A")
    ward.report("A", 10, WELL)
    eventually(lambda: "feed_stopped" in ward.call("/readyz").text)
    ward.move("A01", "B", "ICU^^2")
    ward.kill()
    ward.start()
    assert "feed_stopped" in ward.call("/readyz").text


def test_people_sign_in_through_the_provider_and_each_look_is_recorded(
    federation: Callable[..., Federation], provider: Provider, browser: Callable[[], Page]
) -> None:
    net = federation(1)
    (net.folder / "site-1/oidc.secret").write_text("hush")
    with open(net.folder / "site-1/site.toml", "a") as settings:
        settings.write(f"""
            [oidc]
            issuer = "{provider.url}"
            client_id = "tamsin"
            client_secret = "oidc.secret"
            ca = "{provider.tls[0]}"
            roles_claim = "groups"
            roles = {{ privacy-office = ["ward"], internal-audit = ["audit"] }}
        """)
    with Ward(net) as ward:
        ward.move("A01", "MRN-seen")
        nurse, auditor = browser(), browser()
        for page, person in [(nurse, ANN), (auditor, BOB)]:
            page.goto(ward.url)
            start_button(page).click()
            page.get_by_role("button", name=person).click()
        expect(auditor.get_by_role("alert")).to_contain_text("no role on this ward")
        expect(nurse.locator("tbody")).to_contain_text("MRN-seen")
        (cookie,) = [it for it in nurse.context.cookies() if it["name"].endswith("ward-session")]
        session = {"Cookie": f"{cookie['name']}={cookie['value']}"}
        assert ward.call("/v1/beds", headers=session).status_code == 403
        assert ward.call("/v1/beds", headers=session | FROM_CONSOLE).ok
        assert ward.call("/v1/looks/search", "POST", headers=session | FROM_CONSOLE, json={}).status_code == 403
        nurse.get_by_role("button", name="Sign out").click()
        expect(start_button(nurse)).to_be_visible()
        assert ward.call("/v1/beds", headers=session | FROM_CONSOLE).status_code == 401
        ward.kill()
        ward.start()

        def looks(**search: str) -> list[tuple[str, str]]:
            found = ward.call("/v1/looks/search", "POST", json=search).json()["looks"]
            return [(line["who"], line["action"]) for line in found]

        ann, reading = f"oidc:{ANN}", ("admin", "read_this_record")
        *views, last = looks(patient_id="MRN-seen")
        # The clock's hour may have changed meanwhile.
        assert views in ([(ann, "viewed")], [(ann, "viewed")] * 2) and last == reading
        assert looks(patient_id="MRN-other") == [reading] and looks(to="2020-01-01") == []
        assert {(ann, "signed_in"), (f"oidc:{BOB}", "refused"), (ann, "signed_out")} <= set(looks())
        assert not has_trace(ward.folder / "looks", "MRN")


def test_a_crossing_alerts_once_through_crashes_and_a_receiver_that_is_down(
    wards: Wards, pager: Pager, tmp_path: Path
) -> None:
    ward = wards(*pager.flags(tmp_path), "--snooze=0s")
    pager.is_down = True
    for patient, results in {"A": SEPTIC, "B": WELL}.items():
        ward.move("A01", patient, name="Doe^Jo")
        ward.report(patient, 10, results)
    (first,) = eventually(lambda: [id for id, sent in list(pager.refused.items()) if "bed" in sent])
    ward.kill()
    pager.is_down = False
    ward.start()
    alert = eventually(lambda: pager.taken.get(first))
    assert alert["type"] == "ward.risk_high" and alert["bed"]["risk"] >= alert["alert_threshold"]
    assert alert["bed"]["unit"] == "ICU" and "Doe" not in str(alert)

    ward.kill()
    ward.start()
    for patient in "AB":
        ward.report(patient, 20, SEPTIC)
        ward.scored(patient, 20)
    assert ward.beds()["A"]["alerted_at"] == alert["timestamp"]
    eventually(lambda: pager.patients() == ["A", "B"])

    ward.report("A", 30, WELL)
    assert ward.scored("A", 30)["level"] == "below"
    ward.report("A", 40, SEPTIC)
    eventually(lambda: pager.patients() == ["A", "A", "B"])


def test_a_snooze_needs_the_role_and_outlasts_a_crash(wards: Wards) -> None:
    ward = wards()
    ward.move("A01", "A")
    path = f"/v1/beds/{ward.beds()['A']['id']}/snooze"
    for token, status in {"wrong": 401, token_of(ward.net, "ehr", "predict,erase,audit"): 403}.items():
        assert ward.call("/v1/beds", token=token).status_code == status
        assert ward.call(path, "POST", token).status_code == status
    assert ward.call("/v1/beds/1/snooze", "POST").status_code == 404
    assert ward.call(path, "POST", token_of(ward.net, "ann", "ward")).status_code == 204
    ward.kill()
    ward.start()
    ward.report("A", 10, SEPTIC)
    bed = ward.scored("A", 10)
    assert (bed["level"], bed["snoozed_by"], bed["alerted_at"]) == ("high", "ann", None)


def is_answered(ward: Ward, source: str = "127.0.0.1", tls: ssl.SSLContext | None = None) -> bool:
    try:
        plain = socket.create_connection(("127.0.0.1", ward.port), PATIENCE_SECONDS, (source, 0))
        with tls.wrap_socket(plain, server_hostname="127.0.0.1") if tls else plain as stream:
            stream.sendall(b"\x0b" + ward.message("ADT^A01", "A", 0).encode() + b"\x1c\r")
            return b"MSA|AA" in stream.recv(4096)
    except (ConnectionError, ssl.SSLError):
        return False


def test_only_named_senders_are_heard(wards: Wards, tmp_path: Path) -> None:
    key, certificate = tmp_path / "sender.key", tmp_path / "sender.pem"
    request = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=engine -addext basicConstraints=CA:FALSE"
    subprocess.run([*request.split(), "-keyout", key, "-out", certificate], check=True)
    ward = wards("--sender=127.0.0.2", "--sender-ca", certificate)
    tls = ssl.create_default_context(cafile=ward.net.folder / "ca.pem")
    assert not is_answered(ward, "127.0.0.2") and not is_answered(ward, "127.0.0.2", tls)
    tls.load_cert_chain(certificate, key)
    assert not is_answered(ward, "127.0.0.1", tls) and ward.beds() == {}
    assert is_answered(ward, "127.0.0.2", tls)

    for flags, reason in [(["--listen=0.0.0.0:0"], "--sender"), ([], "another process")]:
        command = [TAMSIN, "ward", ward.net.folder / "site-1", "--time-zone=UTC", *flags]
        refused = subprocess.run(
            command, capture_output=True, text=True, check=False, timeout=PATIENCE_SECONDS
        )
        assert refused.returncode == 1 and reason in refused.stderr


def test_the_page_ranks_the_beds_and_never_shows_a_missing_risk_as_low(page: Page, wards: Wards) -> None:
    ward = wards()
    ward.move("A01", "MRN-well", "ICU^^1", name="<img src=x>^Zoë")
    ward.move("A01", "MRN-septic", "ICU^^2")
    ward.move("A01", "MRN-silent", "SICU^^3", minute=-600)
    ward.report("MRN-silent", -590, WELL)
    for minute in (10, 70, 130):
        ward.report("MRN-well", minute, WELL)
        ward.report("MRN-septic", minute, SEPTIC)

    page.goto(ward.url)
    page.get_by_label("Access token").fill(token_of(ward.net, "officer"))
    press(page, "button", "Sign in")
    expect(page.get_by_role("alert")).to_contain_text("role ward")
    page.get_by_label("Access token").fill(token_of(ward.net, "ann", "ward"))
    press(page, "button", "Sign in")
    beds = page.locator("tbody")
    expect(beds).to_contain_text(["MRN-septic", "MRN-silent", "<img src=x>, Zoë"])
    for text in ("High", "HR 128 raises", "min old"):
        expect(beds.first).to_contain_text(text)
    expect(beds.first.locator(".trend rect")).to_have_count(3)
    expect(beds.nth(1)).to_contain_text("The newest measurement is too old")
    expect(tile(page, "Not scored")).to_have_text("1")
    shoot(page, "ward")
    press(page, "button", "Snooze MRN-septic")
    expect(beds.first).to_contain_text("by ann")
    page.get_by_role("button", name="End snooze").click()
    expect(beds.first).not_to_contain_text("by ann")
    page.get_by_label("Unit").select_option("ICU")
    expect(beds).to_have_count(2)

    risks = page.locator(".risk")
    ward.process.send_signal(signal.SIGSTOP)
    expect(page.locator("#notice")).to_contain_text("does not answer")
    expect(risks).to_have_text(["Not scored"] * 2)
    ward.process.send_signal(signal.SIGCONT)
    expect(risks).to_contain_text(["%"] * 2)

    ward.net.kill("site-1")
    ward.report("MRN-well", 170, WELL)
    expect(beds.filter(has_text="MRN-well").locator(".risk")).to_have_text("Not scored")
    ward.net.start("site-1")
    expect(risks).to_contain_text(["%"] * 2)
    press(page, "button", "Sign out")
    expect(page.get_by_label("Access token")).to_be_visible()


def test_the_demonstration_has_a_ward_that_fills(page: Page) -> None:
    with subprocess.Popen([TAMSIN, "demo", "--serve"], stdout=subprocess.PIPE, text=True) as demo:
        try:
            told: dict[str, str] = {}
            while "token" not in told:
                line = demo.stdout.readline()
                assert line, "the demonstration has ended"
                told.update(re.findall(r"^  (ward|token) +(\S+)$", line))
            page.goto(told["ward"])
            page.get_by_label("Access token").fill(told["token"])
            press(page, "button", "Sign in")
            expect(tile(page, "Patients")).to_have_text("24")
            expect(page.locator(".risk")).to_contain_text(["%"] * 12)
        finally:
            demo.send_signal(signal.SIGINT)
            demo.communicate()

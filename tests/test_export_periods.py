"""An export covers the days of the person who asks for it, in the console and on the command line."""

import json
import os
import subprocess
from datetime import datetime, timedelta
from zoneinfo import ZoneInfo

import pytest
from browsing import downloaded, press, rows_of, sign_in
from federation import TAMSIN
from playwright.sync_api import expect


# At any moment, the date in at least one of these differs from that in UTC.
@pytest.mark.parametrize("time_zone", ["Pacific/Kiritimati", "Pacific/Pago_Pago"])
def test_a_day_is_the_users_day(page, federation, time_zone):
    net = federation(1).start()
    (erasure,) = net.erase("site-1", ["MRN-1"], wait="complete")
    accepted = datetime.fromisoformat(net.persist("site-1", f"/v1/erasures/{erasure}")["accepted_at"])
    sign_in(page, net, net.token("site-1"))
    for days, requests in [(-1, 0), (0, 1), (1, 0)]:
        day = accepted.astimezone(ZoneInfo(time_zone)).date() + timedelta(days)
        page.get_by_label("First day").fill(str(day))
        page.get_by_label("Last day").fill(str(day))
        assert len(rows_of(downloaded(page, "Export"))) == requests
        command = [TAMSIN, "export", net.folder, f"--from={day}", f"--to={day + timedelta(1)}", "--json"]
        account = subprocess.check_output(command, env=os.environ | {"TZ": time_zone})
        assert json.loads(account)["received"] == requests


def test_a_period_that_ends_before_it_starts_is_refused(page, federation):
    net = federation(1).start()
    for route in ["/v1/erasures/export", "/v1/audit-trail"]:
        reply = net.call("site-1", f"{route}?from=2027-02-01T00:00:00Z&to=2027-01-01T00:00:00Z")
        assert reply.status_code == 422 and "before it starts" in reply.json()["detail"]
    sign_in(page, net, net.token("site-1"))
    page.get_by_label("First day").fill("2027-01-02")
    page.get_by_label("Last day").fill("2027-01-01")
    press(page, "button", "Export")
    expect(page.get_by_text("the period ends before it starts")).to_be_visible()

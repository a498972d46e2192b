"""A FHIR series deletes a stay's Encounter, and the disk is lost. Sending that series again must end
`records_missing`.

With `control`, the Encounter is `entered-in-error` with its period."""

from common import *
from fhir_series import deletion, export, load, since
from fhir_stay import stay


def check():
    c = Cluster(1)
    full = export(c, "full", 2, "$export", stay("anna") + stay("bob"))
    monday = export(
        c,
        "monday",
        26,
        since(2),
        [stay("anna")[1] | {"status": "entered-in-error"} if CONTROL else deletion("Encounter/e-anna")],
    )
    need((load(c, full)[:2], load(c, full, monday)[:2]) == ((0, 2), (0, 1)), "the series did not load")
    c.settle()
    c.kill("site-1")
    shutil.rmtree(c.dir / "site-1/data")
    c.start("site-1")
    c.until("the loss is noticed", lambda: c.total("records_missing"))
    need(load(c, full, monday)[:2] == (0, 1), "the resend did not load")
    c.settle()
    time.sleep(2)
    need(
        not c.total("records_missing"),
        "BUG: the whole series was sent again, and `records_missing` stays true",
    )
    return "ok"


run(check)

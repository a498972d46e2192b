"""Anna's chart is held, and has a national number. A second chart, which nobody holds, is linked to that number. One list names the
second chart, widely linked patients, Anna's chart, more such patients, and the number. Anna is erased, but the number's erasure says `not_found`.

It breaks promise 8. The leader cuts the list twice, and its first step takes the number along. The cause beyond that is not known.
Right: the outcome of the uncut list, which is `erased`. With `control`, the three ids stand together."""

from harness import need, run
from heavy_use import IS_CONTROL, DefaultCluster, load_patients, prepare
from lost_ledger_steps import declare


def check() -> str:
    c = DefaultCluster(3, 1, "--ids", "local", "--shards", 1, "--slices", 1)
    declare(c, "national")
    load_patients(c, "site-1", ["anna"])
    chart = {"id": "anna", "numbers": ["national|1", "national|2"], "birth_date": "1950-03-04"}
    prepare(c, "site-1", "/v1/charts", {"charts": [chart]})
    wide = [[f"w{n}x{k}" for k in range(64)] for n in range(60)]
    prepare(c, "site-1", "/v1/links", {"links": [*wide, ["national|1", "site-2|other"]]})
    others = [ids[0] for ids in wide]
    together = ["site-2|other", "anna", "national|1", *others]
    ids = together if IS_CONTROL else ["site-2|other", *others[:30], "anna", *others[30:], "national|1"]
    number = prepare(c, "site-1", "/v1/erasures", {"patient_ids": ids})["erasures"][ids.index("national|1")]
    path = f"/v1/erasures/{number['id']}"
    c.until("the erasure is complete", lambda: prepare(c, "site-1", path)["state"] == "complete", 120)
    outcome = prepare(c, "site-1", path)["outcome"]
    need(outcome == "erased", f"BUG: the erasure of Anna's number says {outcome}")
    return "ok"


run(check)

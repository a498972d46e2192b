"""A parent folder of two full exports is read as one old export if their requests differ at all (promise 126).

The second export also asks for Locations. Both are loaded by their parent folder, and get the first one's time. The
first then removes the newer record under `--fhir-replace`, and exits with 0. With `until`, they differ in `_until`, and
with `group` in their Group.

`exports_among` in fhir/src/folders.rs splits a folder only if its requests differ in `_since`, or if the very same text
was asked at two times. It would be right to keep dated exports of the same results apart however they were asked for.

With `control`, the two folders are named one by one."""

import sys
from urllib.parse import quote

from fhir_series import export, load, person, pulse
from fhir_stay import at
from harness import Cluster, need, run


def check() -> str:
    c, types = Cluster(1), "$export?_type=Patient,Encounter,Observation"
    requests = [types, f"{types},Location"]
    if "until" in sys.argv:
        requests = [f"$export?_until={quote(at(hour))}" for hour in (24, 48)]
    elif "group" in sys.argv:
        requests = [f"Group/{name}/$export" for name in ("icu-1", "icu-2")]
    resources = [*person("anna"), pulse("anna", 0.5)]
    old = export(c, "exports/1", 24, requests[0], resources)
    new = export(c, "exports/2", 48, requests[1], [*resources, pulse("anna", 30)])
    paths = [old, new] if "control" in sys.argv else [old.parent]
    need(load(c, *paths, anna="")[:2] == (0, 2), "set-up: the series did not load")
    code, records, _ = load(c, old, "--fhir-replace", anna="")
    need(records == 2, f"BUG: an older export removed a newer record, and the load exited with {code}")
    return "ok"


run(check)

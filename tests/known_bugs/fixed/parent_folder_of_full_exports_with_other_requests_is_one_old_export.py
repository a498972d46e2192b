"""Two full exports whose requests differ are loaded by their parent folder. By promise 126, the first must then remove no
newer record under `--fhir-replace`. They differ in their types, with `until` in `_until`, and with `group` in their Group.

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

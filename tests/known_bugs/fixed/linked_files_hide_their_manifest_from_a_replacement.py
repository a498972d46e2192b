"""An old export's file is a symbolic link, and is named without its manifest. By promise 126, it must remove no newer record under `--fhir-replace`.

With `control`, the file is no link."""

import sys

from fhir_series import export, load, person, pulse
from harness import Cluster, need, run


def check() -> str:
    c, resources = Cluster(1), [*person("anna"), pulse("anna", 0.5)]
    file = export(c, "old", 24, "$export", resources) / "all.ndjson"
    new = export(c, "new", 48, "$export", [*resources, pulse("anna", 30)])
    if "control" not in sys.argv:
        (store := c.dir.parent / "store").mkdir()
        file.symlink_to(file.rename(store / "5d41402a"))
    need(load(c, new, anna="")[:2] == (0, 2), "set-up: the newer export did not load")
    code, records, _ = load(c, file, "--fhir-replace", anna="")
    need(records == 2, f"BUG: an older export removed a newer record, and the load exited with {code}")
    return "ok"


run(check)

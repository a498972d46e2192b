"""An old export has its files in `data`, a symbolic link beside its manifest. By promise 126, it must remove no newer record
when it is named as `data/` under `--fhir-replace`. With `file`, a file in that folder is named.

With `control`, the folder is no link."""

import sys

from fhir_series import export, load, person, pulse
from harness import Cluster, need, run


def check() -> str:
    c, resources = Cluster(1), [*person("anna"), pulse("anna", 0.5)]
    old = export(c, "old", 24, "$export", resources)
    new = export(c, "new", 48, "$export", [*resources, pulse("anna", 30)])
    (data := old / "data").mkdir()
    (old / "all.ndjson").rename(data / "all.ndjson")
    if "control" not in sys.argv:
        data.symlink_to(data.rename(c.dir.parent / "store"))
    need(load(c, new, anna="")[:2] == (0, 2), "set-up: the newer export did not load")
    named = f"{data}/all.ndjson" if "file" in sys.argv else f"{data}/"
    code, records, _ = load(c, named, "--fhir-replace", anna="")
    need(records == 2, f"BUG: an older export removed a newer record, and the load exited with {code}")
    return "ok"


run(check)

"""An export of Patients alone corrects Anna's sex. By promise 126, the earlier full export must not undo that, even with `--fhir-replace`.

With `control`, the later export is a full one."""

import json
import sys

from common import cli, say
from fhir_stay import SERVER, at, stay, written
from harness import Cluster, need, run


def check() -> str:
    c, is_control = Cluster(1, 1), "control" in sys.argv
    full, (verb, site, _, *flags) = written(c, "anna", stay("anna", gender="male"))
    later, _ = written(c, "later", stay("anna", gender="female")[: 3 if is_control else 1])
    for folder, hour, query in [(full, 1, ""), (later, 2, "" if is_control else "?_type=Patient")]:
        files = [{"type": file.stem, "url": file.name} for file in folder.glob("*.ndjson")]
        manifest = {"transactionTime": at(hour), "request": f"{SERVER}/$export{query}", "output": files}
        (folder / "manifest.json").write_text(json.dumps(manifest))
    need(cli(verb, site, full, later, *flags)[0] == 0, "set-up: the series was refused")
    code, said = cli(verb, site, full, "--fhir-replace", *flags)
    say(said)
    need(code != 0, "BUG: an older export undid a corrected sex")
    return "ok"


run(check)

"""Two Groups are exported up to the same time, and only the log of one has arrived. By promise 125, their parent folder must be refused.

With `control`, the same folders are named one by one."""

import json
import sys
from pathlib import Path
from urllib.parse import quote

from fhir_series import Resource, load, person, pulse
from fhir_stay import SERVER, at
from harness import Cluster, need, run


def download(parent: Path, group: str, hour: int, resources: list[Resource]) -> Path:
    (folder := parent / f"{hour}-{group}").mkdir(parents=True)
    request = f"{SERVER}/Group/{group}/$export?_until={quote(at(hour))}"
    request += f"&_since={quote(at(hour - 24))}" if hour > 24 else ""
    kinds = sorted({each["resourceType"] for each in resources})
    made = at(hour + (1 if group == "micu" else 2))
    events = [
        ("kickoff", {"exportUrl": request}),
        ("status_complete", {"transactionTime": made, "outputFileCount": len(kinds)}),
    ]
    for kind in kinds:
        lines = [json.dumps(each) + "\n" for each in resources if each["resourceType"] == kind]
        (folder / f"{kind}.ndjson").write_text("".join(lines))
        file = {"fileUrl": f"{SERVER}/{folder.name}/{kind}"}
        events.append(("download_request", file | {"itemType": "output", "resourceType": kind}))
        events.append(("download_complete", file | {"resourceCount": len(lines)}))
    events.append(("export_complete", {"files": len(kinds)}))
    with open(folder / "log.ndjson", "w") as log:
        for name, detail in events:
            event = {"exportId": folder.name, "timestamp": made, "eventId": name, "eventDetail": detail}
            print(json.dumps(event), file=log)
    return folder


def check() -> str:
    c = Cluster(1)
    parent = c.dir.parent / "exports"
    folders = [
        download(parent, "micu", 24, [*person("anna"), pulse("anna", 0.5)]),
        download(parent, "sicu", 24, [*person("bob"), pulse("bob", 0.5)]),
        download(parent, "micu", 48, [pulse("anna", 30)]),
        download(parent, "sicu", 48, [pulse("bob", 0.5, status="entered-in-error")]),
    ]
    (folders[-1] / "Observation.ndjson").unlink()
    code, held, _ = load(c, *(folders if "control" in sys.argv else [parent]))
    need(code != 0 and held == 0, f"BUG: the partial series was loaded, and the command exited with {code}")
    return "ok"


run(check)

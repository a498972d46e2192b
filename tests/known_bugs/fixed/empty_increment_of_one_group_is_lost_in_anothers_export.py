"""Two Groups are exported up to the same time each night, and one has a night without changes. By promises 125 and 126, the series must still load.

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
    c, folders = Cluster(1), []
    parent = c.dir.parent / "exports"
    nights = [
        (24, [*person("anna"), pulse("anna", 0.5)], [*person("bob"), pulse("bob", 0.5)], 2),
        (48, [pulse("anna", 30)], [], 3),
        (72, [pulse("anna", 50)], [pulse("bob", 50)], 5),
    ]
    for hour, medical, surgical, records in nights:
        folders += [download(parent, "micu", hour, medical), download(parent, "sicu", hour, surgical)]
        code, held, _ = load(c, *(folders if "control" in sys.argv else [parent]))
        need((code, held) == (0, records), f"BUG: the whole series up to hour {hour} was refused as partial")
    return "ok"


run(check)

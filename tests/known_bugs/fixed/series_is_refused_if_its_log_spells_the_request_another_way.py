"""A series must load although a log that lies apart from its manifests spells the request in another way (promise 126).

With `control`, the log quotes the manifest's very text."""

import json
import sys
from collections import Counter
from pathlib import Path

from fhir_series import Resource, export, load, person, pulse, since
from fhir_stay import SERVER, at
from harness import Cluster, need, run


def write_log(folder: Path, hour: int, request: str, resources: list[Resource]) -> None:
    counts = Counter(each["resourceType"] for each in resources)
    kickoff = {"exportUrl": f"{SERVER}/{request}"}
    if "_since" in request and "control" not in sys.argv:
        kickoff = {"exportUrl": f"{SERVER}/$export", "requestParameters": {"_since": at(24)}}
    events = [
        ("kickoff", kickoff),
        ("status_complete", {"transactionTime": at(hour), "outputFileCount": len(counts)}),
    ]
    for kind, count in counts.items():
        file = {"fileUrl": f"{SERVER}/exports/{hour}/{kind}"}
        events.append(("download_request", file | {"itemType": "output", "resourceType": kind}))
        events.append(("download_complete", file | {"resourceCount": count}))
    events.append(("export_complete", {"files": len(counts)}))
    folder.mkdir(exist_ok=True)
    with open(folder / "log.ndjson", "a") as log:
        for name, detail in events:
            event = {"exportId": str(hour), "timestamp": at(hour), "eventId": name, "eventDetail": detail}
            print(json.dumps(event), file=log)


def check() -> str:
    c = Cluster(1)
    first, added = [*person("anna"), pulse("anna", 0.5)], [pulse("anna", 30)]
    second = since(24), added
    for records, (request, resources) in enumerate([("$export", first), second], 1):
        hour = 24 * records
        folder = export(c, f"exports/{hour}", hour, request, resources)
        write_log(folder.parent, hour, request, resources)
        code, held, _ = load(c, folder.parent, anna="")
        need((code, held) == (0, records), f"BUG: the whole series of night {records} was refused as partial")
    return "ok"


run(check)

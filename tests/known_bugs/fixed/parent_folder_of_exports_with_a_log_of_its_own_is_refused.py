"""A series that is named by its parent folder must load although a log lies apart from the manifests (promise 126).

Each export has a folder with its manifest, and the download program appends to one `log.ndjson` beside those folders.
With `nested`, each export has its log in a folder `logs` of its own. With `full`, the second export is a full one.
With `control`, each log lies beside its manifest."""

import json
import sys
from collections import Counter
from pathlib import Path

from fhir_series import Resource, export, load, person, pulse, since
from fhir_stay import SERVER, at
from harness import Cluster, need, run


def write_log(folder: Path, hour: int, request: str, resources: list[Resource]) -> None:
    counts = Counter(each["resourceType"] for each in resources)
    events = [
        ("kickoff", {"exportUrl": f"{SERVER}/{request}"}),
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
    second = ("$export", first + added) if "full" in sys.argv else (since(24), added)
    for records, (request, resources) in enumerate([("$export", first), second], 1):
        hour = 24 * records
        folder = export(c, f"exports/{hour}", hour, request, resources)
        apart = folder / "logs" if "nested" in sys.argv else folder.parent
        write_log(folder if "control" in sys.argv else apart, hour, request, resources)
        code, held, _ = load(c, folder.parent, anna="")
        need((code, held) == (0, records), f"BUG: the whole series of night {records} was refused as partial")
    return "ok"


run(check)

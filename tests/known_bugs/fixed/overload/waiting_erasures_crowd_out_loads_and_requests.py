"""A holder is down, and 4,500 single requests for its patients wait with `?wait=complete` at another site.
That site must take loads, new requests and lookups meanwhile (promises 20 and 89).

It needs curl with HTTP/2. With `control`, 1,500 requests wait."""

import json
import subprocess
import time

from common import rows
from harness import Cluster, need, run, scratch, spawn
from heavy_use import HEADER, IS_CONTROL, DefaultCluster, batches, load_bystanders, load_patients, numbered
from lost_ledger_steps import within


def request_and_wait(c: Cluster, patients: list[str]) -> None:
    """Sends a request for each patient, as the streams of one connection."""
    options = {
        "url": c.nodes["site-1"]["url"].rstrip("/") + "/v1/erasures?wait=complete",
        "header": "Authorization: " + c.auth["site-1"]["Authorization"],
    }
    shared = "insecure\nhttp2\n" + "".join(f'{name} = "{value}"\n' for name, value in options.items())
    bodies = (json.dumps({"patient_ids": [patient]}) for patient in patients)
    config = scratch() / "requests"
    config.write_text("next\n".join(f"{shared}json = {json.dumps(body)}\n" for body in bodies))
    flags = ["--silent", "--parallel", "--parallel-max", len(patients), "--config", config]
    spawn(["curl", *flags], stdout=subprocess.DEVNULL)


def check() -> str:
    c, held = DefaultCluster(3), numbered("p", 1500 if IS_CONTROL else 4500)
    load_bystanders(c, "site-1")
    load_patients(c, "site-2", held)
    c.settle()
    c.kill("site-2")
    for patients in batches(held, 250):
        request_and_wait(c, patients)
        time.sleep(0.4)  # Requests that came all at once would be refused before they could wait.
    table = (HEADER + rows("newcomer", [1])).encode()
    others = [
        ("/v1/records", table, "text/csv"),
        ("/v1/erasures", {"patient_ids": ["nobody"]}),
        ("/v1/network",),
    ]

    def crowded_out() -> list[str]:
        return [request[0] for request in others if b"too many requests" in c.call("site-1", *request).body]

    refused = within(10, crowded_out)
    need(not refused, f"BUG: while {len(held)} requests wait for a holder, the site refuses {refused}")
    need(c.ask("site-3", "/v1/network")["backlog"]["open"] >= 1500, "set-up: too few requests were accepted")
    return "ok"


run(check)

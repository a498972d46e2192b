"""Gives a running federation the identifiers and standing requests of a whole country.

    python scripts/where-time-goes/fill.py DIR --identifiers 60_000_000 --requests 4_000_000

Each identifier is a patient with one record at one hospital. The requests name people whom nobody holds, as a
registry's do. All of it stays, so never name a federation that is in clinical use. `--skip` resumes a run.
"""

import argparse
import json
import random
import ssl
import sys
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

LOAD_PATIENTS = 50_000
LIST_IDS = 50_000
PATIENCE_S = 600


class Federation:
    def __init__(self, folder: Path) -> None:
        directory = json.loads((folder / "cluster.json").read_text())
        self.tls = ssl.create_default_context(cafile=folder / directory["ca"])
        self.sites = [
            (node["url"], (folder / node["token_file"]).read_text().strip())
            for node in directory["nodes"]
            if node["role"] == "site"
        ]

    def post(self, number: int, path: str, media_type: str, body: str) -> dict:
        """Asks the sites in turn, by `number`, and tries again while the site says to."""
        url, token = self.sites[number % len(self.sites)]
        headers = {"Authorization": f"Bearer {token}", "Content-Type": media_type}
        request = urllib.request.Request(url + path, body.encode(), headers)
        ends = time.monotonic() + PATIENCE_S
        while True:
            try:
                with urllib.request.urlopen(request, timeout=120, context=self.tls) as reply:
                    return json.load(reply)
            except OSError as error:
                is_reply = isinstance(error, urllib.error.HTTPError)
                print(url, error, error.read().decode() if is_reply else "", file=sys.stderr)
                if time.monotonic() > ends or (is_reply and error.code not in (429, 503)):
                    raise
                time.sleep(1)

    def load(self, number: int, patients: range) -> None:
        dice = random.Random(number)
        rows = (f"resident-{n:09},stay-1,0,{dice.randint(55, 125)},{int(n % 50 == 0)}\n" for n in patients)
        body = "patient_id,encounter_id,hour,HR,SepsisLabel\n" + "".join(rows)
        reply = self.post(number, "/v1/records?accept_implausible=true", "text/csv", body)
        if reply["stored"] + reply["unchanged"] != len(patients):
            raise RuntimeError(f"a load was not stored whole: {reply}")

    def erase(self, number: int, people: range) -> None:
        body = json.dumps({"patient_ids": [f"objector-{n:09}" for n in people]})
        path = "/v1/erasure-lists?wait=complete"
        while self.post(len(self.sites) - 1 - number, path, "application/json", body)["state"] != "complete":
            time.sleep(1)


def in_parts(name: str, count: int, size: int, at_once: int, skip: int, send: Callable) -> None:
    began = time.monotonic()
    parts = [range(first, min(count, first + size)) for first in range(0, count, size)]
    numbers = range(skip // size, len(parts))
    with ThreadPoolExecutor(at_once) as pool:
        for number, _ in zip(numbers, pool.map(lambda number: send(number, parts[number]), numbers)):
            if parts[number].stop % 500_000 == 0 or parts[number].stop == count:
                print(f"{parts[number].stop} {name} after {time.monotonic() - began:.0f} s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path, help="has cluster.json, ca.pem and the sites' tokens")
    parser.add_argument("--identifiers", type=int, default=0)
    parser.add_argument("--requests", type=int, default=0)
    parser.add_argument("--skip", type=int, default=0, help="identifiers that are loaded already")
    parser.add_argument("--at-once", type=int, default=24, help="loads under way")
    args = parser.parse_args()
    federation = Federation(args.folder)
    in_parts("requests", args.requests, LIST_IDS, 2, 0, federation.erase)
    in_parts("identifiers", args.identifiers, LOAD_PATIENTS, args.at_once, args.skip, federation.load)


if __name__ == "__main__":
    main()

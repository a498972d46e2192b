"""A series of FHIR exports that began twenty days ago, and the job that loads it."""

import datetime as dt
import json
import subprocess
from pathlib import Path
from typing import Any
from urllib.parse import quote

import fhir_stay
import harness
from common import Cluster, say
from fhir_stay import SERVER, at, reading, stay

Resource = dict[str, Any]

fhir_stay.START = (dt.datetime.now(dt.UTC) - dt.timedelta(days=20)).replace(
    hour=6, minute=0, second=0, microsecond=0
)


def pulse(who: str, hour: float, value: int = 80, **fields: Any) -> Resource:
    return reading(who, hour, "8867-4", value, "/min", **fields)


def person(who: str, start: float = 0) -> list[Resource]:
    patient, encounter, *_ = stay(who)
    return [patient, encounter | {"period": {"start": at(start)}}]


def since(hour: float) -> str:
    return "$export?_since=" + quote(at(hour))


def deletion(url: str) -> Resource:
    return {
        "resourceType": "Bundle",
        "type": "transaction",
        "entry": [{"request": {"method": "DELETE", "url": url}}],
    }


def export(c: Cluster, name: str, hour: float, request: str, resources: list[Resource]) -> Path:
    (folder := c.dir.parent / name).mkdir(parents=True)
    (folder / "all.ndjson").write_text("".join(json.dumps(each) + "\n" for each in resources))
    kinds = {each["resourceType"] for each in resources}
    files = [{"type": kind, "url": f"{SERVER}/{name}/{kind}"} for kind in kinds]
    manifest = {
        "transactionTime": at(hour),
        "request": f"{SERVER}/{request}",
        "output": [file for file in files if file["type"] != "Bundle"],
        "deleted": [file for file in files if file["type"] == "Bundle"],
    }
    (folder / "manifest.json").write_text(json.dumps(manifest))
    return folder


def load(c: Cluster, *words: Path | str, **onsets: str) -> tuple[int, int, int | None]:
    """The exit code, the site's records afterwards, and how many the load stored."""
    labels = c.dir.parent / "labels.csv"
    rows = [f"{who},e-{who},{onset}\n" for who, onset in (onsets or {"anna": "", "bob": ""}).items()]
    labels.write_text("patient_id,encounter_id,sepsis_onset\n" + "".join(rows))
    flags = ["--fhir-labels", labels, "--fhir-id-system", SERVER, "--json"]
    command = [harness.binary(), "load", c.dir / "site-1", *words, *flags]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    say(done.returncode, done.stdout.strip(), done.stderr.strip()[-500:])
    return done.returncode, c.total("records"), json.loads(done.stdout or "{}").get("stored")

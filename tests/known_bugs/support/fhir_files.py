"""Loads a FHIR export whose files are named one by one."""

import json
from collections.abc import Callable, Sequence

from common import cli, say
from fhir_stay import SERVER
from harness import Cluster

KINDS = ("Patient", "Encounter", "Observation")


def loader(c: Cluster) -> Callable[..., int]:
    def load(name: str, resources: list[dict], *flags: str, kinds: Sequence[str] = KINDS) -> int:
        (folder := c.dir.parent / name).mkdir(exist_ok=True)
        for kind in kinds:
            (folder / f"{kind}.ndjson").write_text(
                "".join(json.dumps(it) + "\n" for it in resources if it["resourceType"] == kind)
            )
        labels = c.dir.parent / "labels.csv"
        labels.write_text(
            "patient_id,encounter_id,sepsis_onset\n"
            + "".join(f"{it['id']},e-{it['id']},\n" for it in resources if it["resourceType"] == "Patient")
        )
        code, said = cli(
            "load",
            c.dir / "site-1",
            *(folder / f"{kind}.ndjson" for kind in kinds),
            *flags,
            "--fhir-labels",
            labels,
            "--fhir-id-system",
            SERVER,
        )
        say(name, *flags, "->", code, said[-600:])
        return code

    return load

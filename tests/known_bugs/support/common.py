"""What the reproductions share."""

import contextlib
import hashlib
import os
import subprocess

import pyarrow.parquet as pq
import records
from harness import Cluster, binary, need, scratch


def cli(*argv, timeout=120):
    done = subprocess.run(
        [str(binary()), *map(str, argv)], capture_output=True, text=True, timeout=timeout, check=False
    )
    return done.returncode, (done.stdout + done.stderr).strip()


def rows(patient, hours, encounter="e1", hr=80):
    return "".join(f"{patient},{encounter},{h},{hr + h % 7},0\n" for h in hours)


def put(c, site, body):
    return c.ask(
        site, "/v1/records", ("patient_id,encounter_id,hour,HR,SepsisLabel\n" + body).encode(), "text/csv"
    )


def erase(c, site, *ids, wait="complete"):
    return c.ask(
        site, "/v1/erasures" + (f"?wait={wait}" if wait else ""), {"patient_ids": list(ids)}, expect=202
    )["erasures"]


def loaded(sites, hubs=1, *flags, size=20000):
    c = Cluster(sites, hubs, *flags)
    people = records.People(c.sites, size)
    c.load(people.table)
    c.settle()
    return c, people


def say(*words, **options):
    print(*words, flush=True, **options)


STAY = {"hours": [{"hour": 1, "HR": 92.0}]}


def reboot(c, *nodes):
    """Takes from stopped nodes what a reboot would: their witnesses in memory."""
    for node in nodes:
        name = hashlib.sha256(bytes((c.dir / node).resolve())).hexdigest()[:32]
        for ending in ("", "-standby"):
            with contextlib.suppress(FileNotFoundError):
                os.unlink(f"/dev/shm/tamsin-node-{os.geteuid()}-{name}{ending}")


def synthetic(count):
    """About this many records from `tamsin synth`, as one table."""
    folder = scratch() / "records"
    code, said = cli("synth", folder, "--sites", 1, "--records", count, "--format", "parquet")
    need(code == 0, f"set-up: {said}")
    return pq.read_table(folder / "site-1.parquet")

"""Takes a Python learner through a site: trains it, erases patients, and audits the result. Exits with 0 if all agrees.

    python scripts/check-learner-at-site.py target/release/tamsin python/examples/gru.py

The learner trains on this machine's GPU if it asks for one, so this is the way to try a new kind of hardware.
"""

import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pyarrow.parquet

import tamsin

STAY = [{"hour": 1, "HR": 92.0}, {"hour": 2, "HR": 121.0, "Temp": 39.2}]
WAIT_SECONDS = 400


def check(program: Path, learner: Path, port: str, folder: Path) -> None:
    def run(*arguments: str) -> None:
        subprocess.run([program, *arguments], cwd=folder, check=True)

    worker = f"{sys.executable} -m tamsin.worker {learner}"
    run("synth", "records", "--sites", "1", "--records", "20k")
    run("init", "net", "--sites", "1", "--shards", "2", "--slices", "4", "--base-port", port, "--worker", worker)
    print((folder / "net/site-1/hardware.toml").read_text(), flush=True)
    records = pyarrow.parquet.read_table(folder / "records/site-1.parquet")
    with subprocess.Popen([program, "up", "net"], cwd=folder) as nodes:
        try:
            site = tamsin.Client.from_cluster(folder / "net", "site-1")
            began = time.monotonic()
            site.load(records)
            site.settle(timeout=WAIT_SECONDS)
            before = site.predict(STAY)
            print(f"Trained in {time.monotonic() - began:.1f} s: {before}", flush=True)

            began = time.monotonic()
            erasures = site.erase(sorted(set(records["patient_id"].to_pylist()))[:3], timeout=WAIT_SECONDS)
            site.settle(timeout=WAIT_SECONDS)
            after = site.predict(STAY)
            print(f"Erased in {time.monotonic() - began:.1f} s: {after}", flush=True)
            if after.model_version == before.model_version or after.shards_serving != after.shards_total:
                sys.exit("The erasure did not end in a new and whole model.")
            print(tamsin.verify(site.certificate(erasures[0].id), trust=folder / "net/trust.json", program=program))
            run("audit", "net/site-1", "--worker", worker)
        finally:
            nodes.terminate()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        port = sys.argv[3] if len(sys.argv) > 3 else "7100"
        check(Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve(), port, Path(scratch))

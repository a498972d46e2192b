"""Times a storm at one hospital that trains the example GRU on a Ray cluster.

    python scripts/ray-storm.py prepare target/release/tamsin FOLDER HEAD:6379 --pool many
    python scripts/ray-storm.py storm target/release/tamsin FOLDER HEAD:6379 --pool one --base-port 7200

`prepare` loads a hospital and trains it. Each `storm` erases the same patients from a copy of that, on the
nodes that were started with `--labels pool=POOL`, and prints the waits and the version that it ends with.
"""

import argparse
import contextlib
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import pyarrow.parquet

import tamsin

GRU = Path(__file__).resolve().parent.parent / "python/examples/gru.py"
PATIENCE_SECONDS = 3600
# A storm meets a site that has been up for a while. Any worker that it had is gone after this long.
QUIET_SECONDS = 20


def run(*words):
    subprocess.run([args.program, *map(str, words)], check=True)


@contextlib.contextmanager
def running(net):
    with open(net / "site-1/workers.toml", "a") as file:
        print(f'[ray]\naddress = "{args.address}"\nlabels = {{ pool = "{args.pool}" }}', file=file)
    with open(net / "log", "w") as log:
        nodes = [subprocess.Popen([args.program, "run", net / it], stderr=log) for it in ("hub-1", "site-1")]
    try:
        yield tamsin.Client.from_cluster(net)
    finally:
        for node in nodes:
            node.terminate()
            node.wait()


def prepare():
    args.folder.mkdir()
    net, learner = args.folder / "net", args.folder / "gru.py"
    learner.write_text(GRU.read_text().replace("EPOCHS = 4", f"EPOCHS = {args.epochs}"))
    run("synth", args.folder / "records", "--sites", 1, "--records", args.records)
    worker = f"{sys.executable} -m tamsin.worker {learner}"
    run("init", net, "--sites", 1, "--worker", worker, "--shards", args.shards, "--slices", args.slices)
    began = time.monotonic()
    with running(net) as site:
        run("load", net, args.folder / "records")
        site.settle(PATIENCE_SECONDS)
    print(f"loaded and trained in {time.monotonic() - began:.0f} s")


def storm():
    net = shutil.copytree(args.folder / "net", args.folder / f"net-{args.base_port}")
    for file in [
        net / it for it in ("cluster.json", "hub-1/hub.toml", "site-1/site.toml", "site-1/workers.toml")
    ]:
        text = file.read_text().partition("\n[ray]")[0] + "\n"
        for port in range(8):
            text = text.replace(f":{7100 + port}", f":{args.base_port + port}")
        file.write_text(text)
    ids = pyarrow.parquet.ParquetFile(args.folder / "records/site-1.parquet").read()["patient_id"]
    patients = sorted(set(ids.to_pylist()))[: args.patients]
    with running(net) as site:
        site.settle(PATIENCE_SECONDS)
        time.sleep(QUIET_SECONDS)
        print("the storm begins", flush=True)
        began = time.monotonic()
        site.erase(patients, timeout=PATIENCE_SECONDS)
        waited = time.monotonic() - began
        site.settle(PATIENCE_SECONDS)
        status = site.status()
    print(f"longest wait {waited:.1f} s, {status['rows_trained']} rows trained, {status['model_version']}")


parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
parser.add_argument("action", choices=["prepare", "storm"])
parser.add_argument("program", type=os.path.abspath)
parser.add_argument("folder", type=lambda path: Path(path).resolve())
parser.add_argument("address")
parser.add_argument("--pool", required=True)
for flag, default in {"records": 300_000, "epochs": 90, "shards": 40, "slices": 8, "patients": 125}.items():
    parser.add_argument(f"--{flag}", type=int, default=default)
parser.add_argument("--base-port", type=int, default=7200)
args = parser.parse_args()
{"prepare": prepare, "storm": storm}[args.action]()

"""Times the PyTorch example inside a site against the same training in a plain Python loop.

    target/venv/bin/python scripts/worker-overhead.py target/release/tamsin [--shards 4] [--slices 50]

A site with one training thread retrains from nothing, and so does the loop, on the very same slices.
The site's time has everything in it: reading records, features, Arrow, restoring, saving, exporting, the sample and the disk,
and a new trainer for each shard.
Starting the worker and importing PyTorch are left out on both sides.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pandas

import tamsin
from tamsin.shard import Shard
from tamsin.worker import receive

EXAMPLES = Path(__file__).resolve().parent.parent / "python/examples"
ROWS_A_SHARD, ROUNDS = 15_000, 3

sys.path.insert(0, str(EXAMPLES))
from sepsis_net import SepsisNet


def cpu_seconds(process):
    """Of a process and its descendants, those that have ended included."""
    listing = subprocess.run(["pgrep", "--parent", str(process)], capture_output=True, text=True, check=False).stdout
    try:
        stat = Path(f"/proc/{process}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return 0
    return sum(map(int, stat[11:15])) / os.sysconf("SC_CLK_TCK") + sum(map(cpu_seconds, listing.split()))


def in_site(site, process, propose):
    """Wall and CPU seconds a row, over the last nine tenths of a new candidate's training."""
    before = site.status()
    propose()
    samples = []
    # The candidate's base is trained too, and long before the first tenth of its members.
    for target in (before["records"] * 11 // 10, before["records"] * 2):
        while (rows := site.status()["rows_trained"] - before["rows_trained"]) < target:
            time.sleep(0.1)
        samples.append(np.array([time.monotonic(), cpu_seconds(process), rows]))
    wall, cpu, rows = samples[1] - samples[0]
    return np.array([wall, cpu]) / rows


def in_loop(requests):
    steps, shard = [], Shard()
    for request, _, arrow in requests:
        if request["do"] == "read":
            shard.append(arrow)
        elif request["do"] == "forget":
            shard = Shard()
        elif request["do"] == "train":
            steps.append((request, shard.inputs, shard.newest(request["slice"], request["slices"])))
    started = np.array([time.monotonic(), time.process_time()])
    for request, inputs, data in steps:
        if request["origin"] == "seed":
            learner = SepsisNet(inputs, request["start_seed"])
        learner.train(data, request["seed"])
    rows = sum(len(data.labels) - data.start for *_, data in steps)
    return (np.array([time.monotonic(), time.process_time()]) - started) / rows


def main(folder):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=os.path.abspath)
    parser.add_argument("--shards", type=int, default=4)
    parser.add_argument("--slices", default=50)
    parser.add_argument("--base-port", default=7100)
    args = parser.parse_args()

    def run(*words):
        subprocess.run([args.program, *map(str, words)], cwd=folder, check=True, capture_output=True)

    worker = f"{sys.executable} -m tamsin.worker {EXAMPLES}/sepsis_net.py"
    layout = ["--shards", args.shards, "--slices", args.slices]
    run("synth", "records", "--sites", 1, "--records", args.shards * ROWS_A_SHARD)
    run("init", "net", "--sites", 1, "--base-port", args.base_port, "--worker", worker, *layout)
    settings = folder / "net/site-1/site.toml"
    settings.write_text(settings.read_text().replace("# threads = 4", "threads = 1"))
    hub, node = (
        subprocess.Popen(
            [args.program, "run", folder / "net" / name], stderr=subprocess.DEVNULL, process_group=0
        )
        for name in ("hub-1", "site-1")
    )
    try:
        site, records = tamsin.Client.from_cluster(folder / "net"), pandas.read_parquet(folder / "records")
        site.load(records)
        site.settle()

        # One more training, overheard, gives the loop its slices.
        launches = folder / "net/site-1/workers.toml"
        usual = launches.read_text()
        launches.write_text(usual.replace("command = [", """command = ["sh", "-c", 'tee requests | "$@"', "sh", """))
        run("model", "propose", "net", "--seed", 0)
        run("model", "switch", "net", "--wait")
        launches.write_text(usual)
        with open(folder / "requests", "rb") as overheard:
            requests = list(iter(lambda: receive(overheard), None))
        in_loop(requests[:4])

        print(f"{ROWS_A_SHARD // int(args.slices)} rows a slice; microseconds a row in the site and in the loop")
        for seed in range(2, 2 + ROUNDS):
            ours = in_site(site, node.pid, lambda: run("model", "propose", "net", "--seed", seed))
            run("model", "abandon", "net")
            plain = in_loop(requests)
            for clock, a, b in zip(("wall", "CPU"), ours * 1e6, plain * 1e6):
                print(f"  {clock} {a:5.1f} / {b:5.1f} = {a / b - 1:+.0%}", end="")
                print(f" ({(a - b) * ROWS_A_SHARD / 1000:+.0f} ms a shard)", end="")
            print()
    finally:
        for process in (hub, node):
            process.kill()
            process.wait()


with tempfile.TemporaryDirectory() as scratch:
    main(Path(scratch))

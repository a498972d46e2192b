"""Times the PyTorch example inside a site against the same training in a plain Python loop.

    target/venv/bin/python scripts/worker-overhead.py target/release/tamsin [--slices 50]

A site with one training thread retrains from nothing, and so does the loop, on slices of the same sizes.
The site's time has everything in it: reading records, features, Arrow, restoring, saving, exporting and the disk.
Starting the worker and importing PyTorch are left out on both sides.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
import tomllib
from pathlib import Path

import numpy as np
import pandas
import tamsin

EXAMPLES = Path(__file__).resolve().parent.parent / "python/examples"
SHARDS, ROWS_A_SHARD, ROUNDS = 4, 15_000, 3

sys.path.insert(0, str(EXAMPLES))
from sepsis_net import SepsisNet


def cpu_seconds(group):
    """Of all the processes in a process group."""
    listing = subprocess.check_output(["pgrep", "--pgroup", str(group)], text=True)
    fields = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in listing.split()]
    return sum(int(stat[11]) + int(stat[12]) for stat in fields) / os.sysconf("SC_CLK_TCK")


def in_site(site, group, propose):
    """Wall and CPU seconds a row, over the last nine tenths of a new candidate's training."""
    before = site.status()
    propose()
    samples = []
    for target in (before["records"] // 10, before["records"]):
        while (rows := site.status()["rows_trained"] - before["rows_trained"]) < target:
            time.sleep(0.1)
        samples.append(np.array([time.monotonic(), cpu_seconds(group), rows]))
    wall, cpu, rows = samples[1] - samples[0]
    return np.array([wall, cpu]) / rows


def in_loop(shards, width):
    def made_up(rows):
        random = np.random.default_rng(rows)
        labels = np.float32(random.random(rows) < 0.02)
        return tamsin.Slice(
            random.standard_normal((rows, width), np.float32), labels, np.zeros(rows, np.uint32)
        )

    data = [[made_up(rows) for rows in sizes] for sizes in shards]
    started = np.array([time.monotonic(), time.process_time()])
    for slices in data:
        learner = SepsisNet(["input"] * width, seed=0)
        for seed, one in enumerate(slices):
            learner.train(one, seed)
    return (np.array([time.monotonic(), time.process_time()]) - started) / sum(map(sum, shards))


def main(folder):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=os.path.abspath)
    parser.add_argument("--slices", default=50)
    parser.add_argument("--base-port", default=7100)
    args = parser.parse_args()

    def run(*words):
        subprocess.run([args.program, *map(str, words)], cwd=folder, check=True, capture_output=True)

    worker = f"{sys.executable} -m tamsin.worker {EXAMPLES}/sepsis_net.py"
    layout = ["--shards", SHARDS, "--slices", args.slices]
    run("synth", "records", "--sites", 1, "--records", SHARDS * ROWS_A_SHARD)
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
        sizes = records.groupby("patient_id").size()
        slices = sizes.groupby([list(numbers) for numbers in zip(*site.placements(sizes.index))]).sum()
        shards = [list(sizes) for _, sizes in slices.groupby(level=0)]
        features = tomllib.loads((folder / "net/hub-1/features.toml").read_text())
        width = sum(len(signal.get("summaries", [])) for signal in features["signal"])
        in_loop(shards[:1], width)

        print(f"{slices.mean():.0f} rows a slice; microseconds a row in the site and in the loop")
        for seed in range(2, 2 + ROUNDS):
            ours = in_site(site, node.pid, lambda: run("model", "propose", "net", "--seed", seed))
            run("model", "abandon", "net")
            plain = in_loop(shards, width)
            for clock, a, b in zip(("wall", "CPU"), ours * 1e6, plain * 1e6):
                print(f"  {clock} {a:5.1f} / {b:5.1f} = {a / b - 1:+.0%}", end="")
            print()
    finally:
        for process in (hub, node):
            process.kill()
            process.wait()


with tempfile.TemporaryDirectory() as scratch:
    main(Path(scratch))

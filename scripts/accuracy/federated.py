"""Measures the default learner on real patients, in federations of 40 hospitals run as real processes.

    cargo build --release
    python scripts/accuracy/federated.py DATA OUT

DATA has icu-a.parquet and icu-b.parquet. OUT gets each evaluation's report, as HTML and as JSON.
"""

import argparse
import contextlib
import json
import os
import sys
import tempfile
from pathlib import Path

import cohort

os.environ.setdefault("TAMSIN", str(cohort.ROOT / "target/release/tamsin"))
sys.path.append(str(cohort.ROOT / "tests"))
from federation import Federation, tamsin

HOSPITALS = 40
LAYOUTS = {"default": [], "20x50": ["--shards", 20, "--slices", 50]}
ERASED_SHARE = 0.05


class Trial:
    """A loaded federation, and the patients that judge it."""

    def __init__(self, federation, held_out):
        self.federation, self.held_out = federation, held_out

    def erase(self, patients):
        tamsin("erase", self.federation.folder, "--timeout", "10min", *patients)

    def evaluate(self, report):
        self.federation.settle()
        flags = ["--retrain", "--html", report.with_suffix(".html"), "--json"]
        findings = tamsin("evaluate", self.federation.folder, *self.held_out, *flags)
        report.with_suffix(".json").write_text(findings)
        print(report.name)
        for model in json.loads(findings)["groups"][0]["models"]:
            values = (f"{name} {found['value']:.4f}" for name, found in model.items() if "value" in found)
            print(f"  {model['model']:10}", *values, sep="  ", flush=True)


@contextlib.contextmanager
def trial(training, test, flags=()):
    with tempfile.TemporaryDirectory() as scratch:
        scratch = Path(scratch)
        for number, hospital in enumerate(cohort.hospitals(training, HOSPITALS), 1):
            cohort.write(hospital, scratch / f"records/site-{number}.parquet")
        # Records that are named after a site are scored by it, so each source is judged at a hospital of its own kind.
        judges = cohort.largest_of_each_source(training, HOSPITALS)
        held_out = [
            cohort.write(records, scratch / f"{judges.get(source, source)}.parquet")
            for source, records in test.groupby("source")
        ]
        with contextlib.closing(Federation(scratch / "net", HOSPITALS, *flags)) as federation:
            federation.start()
            tamsin("load", federation.folder, scratch / "records")
            yield Trial(federation, held_out)


def main(data, out):
    out.mkdir(parents=True, exist_ok=True)
    records = cohort.read(data)
    is_test = records.fold.isin(cohort.TEST_FOLDS)
    training, test = records[~is_test], records[is_test]
    for name, flags in LAYOUTS.items():
        with trial(training, test, flags) as running:
            running.evaluate(out / name)
            running.erase(training.patient_id.drop_duplicates().sample(frac=ERASED_SHARE, random_state=1))
            running.evaluate(out / f"{name}-erased")
    for source, own in training.groupby("source"):
        with trial(own, test[test.source != source]) as running:
            running.evaluate(out / f"trained-on-{source}-tested-on-the-other")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("data", type=Path)
    parser.add_argument("out", type=Path)
    main(**vars(parser.parse_args()))

"""The PhysioNet 2019 patients, divided the same way for every measurement."""

import hashlib
from pathlib import Path

import numpy as np
import pandas as pd

ROOT = Path(__file__).resolve().parents[2]
SOURCES = ["icu-a", "icu-b"]
FOLDS = 8
# The other folds chose the learner's form and settings. These chose nothing.
TEST_FOLDS = [6, 7]


def read(folder):
    """All the records of icu-a.parquet and icu-b.parquet, with each one's `source` and `fold`."""
    records = pd.concat(pd.read_parquet(folder / f"{name}.parquet").assign(source=name) for name in SOURCES)
    folds = {patient: hashlib.sha256(patient.encode()).digest()[0] % FOLDS for patient in records.patient_id.unique()}
    return records.assign(fold=records.patient_id.map(folds)).sort_values(["patient_id", "hour"], ignore_index=True)


def write(records, path):
    path.parent.mkdir(parents=True, exist_ok=True)
    records.drop(columns=["source", "fold"]).to_parquet(path, index=False)
    return path


def largest_of_each_source(records, count):
    """Names the site that `hospitals` makes first of each source."""
    sources = sorted(records.source.unique())
    return {source: f"site-{1 + number * count // len(sources)}" for number, source in enumerate(sources)}


def hospitals(records, count):
    """Deals the patients to `count` hospitals. Each draws on one source, and sizes differ about 20-fold."""
    random = np.random.default_rng(1)
    for _, source in records.groupby("source"):
        sizes = np.geomspace(20, 1, count // records.source.nunique())
        patients = source.patient_id.unique()
        homes = dict(zip(patients, random.choice(len(sizes), len(patients), p=sizes / sizes.sum())))
        yield from (hospital for _, hospital in source.groupby(source.patient_id.map(homes)))

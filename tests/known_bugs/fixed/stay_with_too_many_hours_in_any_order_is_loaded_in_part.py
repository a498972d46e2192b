"""A stay of 21,000 hours must refuse a load before anything is stored, also if its newest hour comes first (promises 35 and 118).

With `control`, the stay's hours ascend."""

import sys

import pyarrow.parquet as pq
from common import cli, rows, synthetic
from harness import Cluster, need, run, scratch


def check() -> str:
    c, folder = Cluster(1, 1), scratch()
    pq.write_table(synthetic(100_000), folder / "a.parquet")
    hours = sorted(range(1, 21_001), reverse="control" not in sys.argv)
    (folder / "b.csv").write_text("patient_id,encounter_id,hour,HR,SepsisLabel\n" + rows("MRN-4711", hours))
    code, said = cli("load", c.dir / "site-1", folder)
    need(code == 1 and "20000 hours" in said, f"set-up: {said}")
    stored = c.total("records")
    need(not stored, f"BUG: a refused load has stored {stored} records")
    return "ok"


run(check)

"""Two hospitals serve `mlp` members with `--no-base`, and the second has no records and a narrow link. A storm at the first replaces every member.
All nodes are well, but the fence waits for the second site's whole lease, and that site then refuses predictions until a new member has arrived.

It breaks promise 20.
Cause: without a base the site has nothing clean to answer from, so `Leased::outlasting` (crates/site/src/serving/leased.rs) uses up the old version's lease.
Right: the fence is prompt and the site goes on answering.

With `control`, the model has a base, and the second site has `min_serving_share = 0`."""

import sys

import records
from common import STAY, erase
from harness import need, now, run
from narrow_links import NarrowCluster

MLP = ["--learner", "mlp", "--setting", "width=1024", "--setting", "epochs=1", "--shards", 2, "--slices", 1]


def check() -> str:
    c = NarrowCluster(2, 1, "--lease", "10s", *MLP, *([] if "control" in sys.argv else ["--no-base"]))
    c.kill("site-2")
    settings = c.dir / "site-2/site.toml"
    settings.write_text("min_serving_share = 0\n" + settings.read_text())
    c.start("site-2")
    people = records.People(["site-1"], 2_000)
    c.ask("site-1", "/v1/records", *records.parquet(people.table("site-1")))
    c.settle()
    c.into["site-2"].mbit = 0.08
    began = now()
    ids = [erasure["id"] for erasure in erase(c, "site-1", *list(people.rows)[::2], wait="accepted")]
    c.until(
        "the storm is fenced",
        lambda: all(c.ask("site-1", f"/v1/erasures/{id}")["state"] != "accepted" for id in ids),
    )
    need(
        c.call("site-2", "/v1/predict", STAY).status == 200,
        f"BUG: the fence took {now() - began:.0f} s, and site-2 then refuses predictions",
    )
    return "ok"


run(check)

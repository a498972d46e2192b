"""Four hospitals with `mlp` members on links of 10 Mbit/s each take a load, and one patient is erased while the new members are on their way.
That takes one member of 80 out, but every site refuses predictions until enough have arrived. Release d5d8d780 answers throughout.

It breaks promise 22, which allows the refusal only while too many members are being trained.
Cause: the erasure ends the installed version, and no fence waits for the default refusal (`Leased::outlasting` in crates/site/src/serving/leased.rs).
Right: the old members that never saw the patient serve until their successors have arrived.

With `control`, the sites have `min_serving_share = 0`."""

import sys

import records
from common import erase, say
from harness import need, now, run
from narrow_links import NarrowCluster, Predictions

MLP = ["--learner", "mlp", "--setting", "width=128", "--setting", "epochs=1"]


def check():
    c = NarrowCluster(4, 1, "--lease", "27s", "--shards", 20, "--slices", 1, *MLP)
    if "control" in sys.argv:
        c.kill(*c.sites)
        for site in c.sites:
            settings = c.dir / site / "site.toml"
            settings.write_text("min_serving_share = 0\n" + settings.read_text())
        c.start(*c.sites)
    people = records.People(c.sites, 60_000)
    tables = {site: people.table(site) for site in c.sites}
    c.load(lambda site: tables[site].slice(0, len(tables[site]) // 2))
    c.settle()
    for node in c.nodes:
        c.out[node].mbit = c.into[node].mbit = 10
    # However slowly the machine trains, the last site's members are still on their way at the erasure.
    c.into["site-4"].mbit = 0.25
    began, predictions = now(), Predictions(c, 0.1)
    c.load(lambda site: tables[site].slice(len(tables[site]) // 2))
    c.until(
        "the load is trained",
        lambda: all(it["state"] == "serving" for s in c.sites for it in c.ask(s, "/v1/shards")["shards"]),
    )
    erase(c, "site-1", next(id for id, held in people.rows.items() if list(held) == ["site-1"]))
    erased = now()
    c.until("site-4 is asked", lambda: any(at > erased and site == "site-4" for at, site, _ in predictions.log))
    c.into["site-4"].mbit = 10
    c.settle()
    refused = [(at, reply) for at, _, reply in list(predictions.log) if reply.status != 200]
    if refused:
        say(">", refused[0][1].body)
        need(
            False,
            f"BUG: after an ordinary load {len(refused)} of {predictions.since(began)[0]} predictions "
            f"were refused, over {refused[-1][0] - refused[0][0]:.1f} s",
        )
    return "ok"


run(check)

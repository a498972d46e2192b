"""Prints the AUROC that clients get from each settled hospital of a federation, for its own kind of new patients.

The arguments are a federation of those below, a seed, and the learners. `ridge` gives the base. Set TAMSIN to each
program that is to be compared, and TAMSIN_SYNTH to the one that makes the records for them all.
"""

import os
import sys

import records
from accuracy import figures, synth, thinned
from harness import Cluster, binary, run

# For each hospital: its records, whether its patients show a sign that the base misses, and of how many septic patients it keeps one.
FEDERATIONS = {
    "plain": [("300k", False, 1), ("120k", False, 1), ("40k", False, 1), ("15k", False, 1)],
    "sign": [("260k", True, 1), ("160k", True, 1), ("60k", True, 1), ("20k", True, 1)],
    "mixed": [("260k", True, 1), ("160k", True, 1), ("240k", False, 6), ("60k", False, 1)],
    "scarce": [("200k", False, 1), ("200k", False, 12), ("8k", False, 1)],
}


def check() -> str:
    name, seed, *learners = sys.argv[1:]
    program, os.environ["TAMSIN"] = os.environ["TAMSIN"], os.environ["TAMSIN_SYNTH"]
    own, new = {}, {}
    for place, (size, has_sign, one_in) in enumerate(FEDERATIONS[name], 1):
        site, sign = f"site-{place}", ("--sign", "pair") if has_sign else ()
        table, new[site] = synth(site, "--records", size, "--seed", 10 * int(seed) + place, *sign, held_out=5000)
        own[site] = thinned(table, True, one_in)
    os.environ["TAMSIN"] = program
    binary.cache_clear()
    for learner in learners:
        c = Cluster(len(own), 1, "--lease", "27s", "--learner", learner)
        c.load(own.get)
        c.settle(600)
        risks = {site: c.ask(site, "/v1/predict/batch", *records.parquet(new[site]))["risks"] for site in own}
        print(name, seed, learner, *(f"{figures(risks[site], new[site])[0]:.2f}" for site in own), flush=True)
        c.kill(*c.running)
    return "ok"


run(check)

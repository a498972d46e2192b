"""A patient's first load and her erasure arrive together, with no fault. The load replies `stored: 0`, all rows `suppressed`, and the site writes
no byte to its record files, as strace shows. Yet the erasure says `erased`, and its certificate says that this hospital held her and
"had deleted the patient's records" (promises 8 and 45).

Why: `note_written` (crates/site-rules/src/unenrolling.rs) takes a patient out of the never-stored when the hub lets the load through. The engine
then still prepares the rows, and leaves out whoever was erased meanwhile (crates/unlearn/src/load.rs), but does not tell the rules so.
The fix of tests/known_bugs/fixed/erasure_overtakes_a_first_load_and_says_erased.py covers only the time before that.

Right: `not_found`, and no holder. With `control`, each erasure is sent before or after the load."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from common import say
from harness import end, need, run, scratch, spawn
from heavy_use import HEADER, IS_CONTROL, DefaultCluster, load_bystanders


def check() -> str:
    c, rng, pool, rounds = DefaultCluster(3), random.Random(1), ThreadPoolExecutor(1), []
    load_bystanders(c, "site-2")
    c.settle()
    trace = scratch() / "trace"
    calls = "trace=write,pwrite64,writev,pwritev,pwritev2"
    tracer = spawn(["strace", "-qfy", "-ttt", "-s0", "-e", calls, "-o", trace, "-p", c.running["site-2"].pid])
    time.sleep(1)
    for number in range(60):
        id, start = f"anna{number}", time.time()
        rows = (f"{id},e{number}x{n},{h},{rng.uniform(60, 120):.2f},0\n" for n in range(100) for h in range(1, 100))
        table = (HEADER + "".join(rows)).encode()

        def erase(after_s: float) -> str:
            time.sleep(after_s)
            return c.ask("site-1", "/v1/erasures", {"patient_ids": [id]}, expect=202)["erasures"][0]["id"]

        erasure = None if IS_CONTROL and number % 2 else pool.submit(erase, rng.uniform(0, 0.15))
        if IS_CONTROL and erasure:
            erasure.result()
        stored = c.ask("site-2", "/v1/records?accept_implausible=true", table, "text/csv")["stored"]
        loaded = time.time()
        erasure = erasure.result() if erasure else erase(0)
        outcome = c.until("it is complete", lambda: c.ask("site-1", f"/v1/erasures/{erasure}")["outcome"])
        c.settle()
        rounds.append((start, loaded, stored, outcome))
    end(tracer)
    writes = [float(line.split()[1]) for line in trace.read_text().splitlines() if "/data/records" in line]
    rounds = [(stored, any(start <= at <= stop for at in writes), outcome) for start, stop, stored, outcome in rounds]
    say({kind: rounds.count(kind) for kind in set(rounds)})
    need(any(stored for stored, *_ in rounds), "set-up: no load came first")
    need(all(wrote for stored, wrote, _ in rounds if stored), "set-up: strace has missed a write")
    wrong = rounds.count((0, False, "erased"))
    need(not wrong, f"BUG: {wrong} of 60 erasures say `erased` of a patient of whom nothing was ever written")
    return "ok"


run(check)

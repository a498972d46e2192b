"""A site is killed while its first load of Anna waits. A copy of it on another machine stores her, and dies at once.
The site goes back to its old machine. Anna's erasure must not say `not_found`, since the other machine's disk has her records.

With `control`, the site stays on the other machine. Another path stands for that machine."""

import shutil
import struct
import subprocess
import sys
import threading

from common import erase, put, rows
from harness import Cluster, binary, end, need, run, scratch, spawn
from lost_ledger_steps import reaches, within
from stored_nothing import holds_anna

MARK = 345.671875  # It is exact in 32 bits, and in no other patient's records.
TABLE = f"patient_id,encounter_id,hour,HR,Fibrinogen,SepsisLabel\nanna,e1,1,81,{MARK},0\n".encode()


def check() -> str:
    c = Cluster(3, 1, "--lease", "1s")

    def load() -> bool:
        return c.call("site-1", "/v1/records", TABLE, "text/csv").status == 200

    put(c, "site-1", rows("bob", [1, 2]))
    c.settle()
    c.kill("site-2", "site-3")
    threading.Thread(target=load, daemon=True).start()
    c.until("the enrolment", lambda: holds_anna(c))
    c.kill("site-1")
    other = shutil.copytree(c.dir / "site-1", scratch() / "site-1")
    c.start("site-2", "site-3")
    process = spawn([binary(), "run", other], stdout=subprocess.DEVNULL)
    (feed := threading.Thread(target=within, args=(8, load), daemon=True)).start()

    def has_her_records() -> bool:
        return any(struct.pack("<f", MARK) in file.read_bytes() for file in other.glob("data/records/v*"))

    c.until("her records are on the other disk", has_her_records, 8, 0)
    end(process)
    feed.join()
    (erasure,) = erase(c, "site-2", "anna", wait="accepted")
    spawn([binary(), "run", other if "control" in sys.argv else c.dir / "site-1"], stdout=subprocess.DEVNULL)
    done = reaches(c, "site-2", erasure["id"], "complete", seconds=60)
    need(done, "set-up: the erasure did not complete")
    need(
        done["outcome"] != "not_found", "the erasure says not_found, and another machine has her records"
    )
    return "ok"


run(check)

"""A hub that has lost its disk, in a federation whose database is worth copying."""

import shutil
from contextlib import suppress
from itertools import count
from pathlib import Path

from federation import eventually

HUBS = ("hub-1", "hub-2", "hub-3")
LOAD_PATIENTS = 50_000
# Twice what is worth copying and one save more, since a merge or a save may be under way.
DATABASE_BYTES = 56 << 20


def database_bytes(hub: Path) -> int:
    total = 0
    for file in hub.glob("data/state/tables/*"):
        with suppress(FileNotFoundError):
            total += file.stat().st_size
    return total


def test_an_emptied_hub_copies_a_database_that_a_second_hub_vouches_for(federation):
    net = federation(2, "--hubs", 3, "--ids", "shared", "--lease", "30s").start()
    voting = lambda: net.call("site-1", "/v1/status").json().get("hubs_voting")
    leads = lambda hub: "tamsin_leading 1" in net.call(hub, "/metrics").text
    eventually(lambda: voting() == 3)
    net.load("site-1", ["early", "other"])
    net.load("site-2", ["early"])
    net.erase("site-1", ["early"], wait="complete")
    for first in count(step=LOAD_PATIENTS):
        if all(database_bytes(net.folder / hub) > DATABASE_BYTES for hub in HUBS):
            break
        rows = "".join(f"p-{n},1,1,70,{n % 2}\n" for n in range(first, first + LOAD_PATIENTS))
        table = "patient_id,encounter_id,hour,HR,SepsisLabel\n" + rows
        net.persist("site-1", "/v1/records", data=table, headers={"Content-Type": "text/csv"})
        net.erase("site-2", [f"p-{first}"])
    eventually(lambda: voting() == 3)

    # The second to be emptied needs the first one's copy, and what that has applied since.
    for emptied in [hub for hub in HUBS if not leads(hub)][:2]:
        net.kill(emptied)
        eventually(lambda: voting() == 2)
        shutil.rmtree(net.folder / emptied / "data")
        net.start(emptied)
        eventually(lambda: voting() == 3)
        assert "the copy is this hub's database now" in (net.folder / f"{emptied}.log").read_text()
        net.load("site-2", [f"after-{emptied}"])
        net.erase("site-1", [f"after-{emptied}"], wait="complete")

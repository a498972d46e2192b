"""A learner's state grows with its rows, and its `restore` unpacks that into its temporary folder, which is nearly full during an erasure.
That must not be put down to the records, so the member returns once there is room (promises 26 and 27).

With `control`, /dev/shm keeps its room."""

import os
import subprocess
import sys

from common import STAY, cli, erase, put
from harness import Cluster, need, run
from workers import quick, state_after, worker

RESTORE = """np.frombuffer(state, np.float32)[: len(self.weights)].copy()
        with tempfile.TemporaryDirectory() as folder:
            index = sqlite3.connect(folder + "/index")
            try:
                index.execute("create table neighbours as select ? as rows", [state])
            finally:
                index.close()"""


def resize(size: str) -> None:
    subprocess.run(["mount", "-o", f"remount,size={size}", "/dev/shm"], check=True)


def check() -> str:
    need(not os.listdir("/dev/shm"), "set-up: this needs a /dev/shm of its own")
    file = quick(extra="self.rows = data.inputs.tobytes()")
    text = file.read_text().replace("import os, time", "import os, sqlite3, tempfile")
    text = text.replace("self.weights.tobytes()", "self.weights.tobytes() + self.rows")
    file.write_text(text.replace("np.frombuffer(state, np.float32).copy()", RESTORE))
    c = Cluster(1, 1, "--worker", worker(file), "--shards", 1, "--slices", 2, "--no-base")
    hours = [(n, h) for n in range(5000) for h in range(1, 21)]
    put(
        c,
        "site-1",
        "".join(f"p{n},e1,{h},{80 + h + n % 9},{int(n % 14 == 0 and h > 12)}\n" for n, h in hours),
    )
    c.settle()
    places = c.placements("site-1", [f"p{n}" for n in range(50)])
    patient = next(patient for patient, place in places.items() if place[0]["slice"] == 1)
    if "control" not in sys.argv:
        resize("6m")
    (erasure,) = erase(c, "site-1", patient, wait="fenced")

    def has_met_the_shortage() -> bool:
        is_complete = c.ask("site-1", f"/v1/erasures/{erasure['id']}")["state"] == "complete"
        return is_complete or "OperationalError" in str(c.ask("site-1", "/v1/status").get("trouble"))

    c.until("the shard has been tried", has_met_the_shortage)
    resize("1g")
    need(state_after(c, "site-1", erasure, 180) == "complete", "set-up: the erasure is open")
    code, said = cli("audit", c.dir / "site-1", "--worker", worker(file))
    need(
        code == 0 and c.call("site-1", "/v1/predict", STAY).status == 200, f"BUG: the member is lost: {said}"
    )
    return "ok"


run(check)

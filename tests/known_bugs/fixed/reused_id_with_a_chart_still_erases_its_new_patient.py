"""Anna, whose chart has only a sex, is erased, and her id is given to Berta. Berta's chart has that sex and a date of birth.
An officer links the id to Berta's other one, and Berta is erased with no draft.

It breaks promise 38 (nobody else is erased).
The cause is that `traits_after_erasure` drops an added date without noting that the id is in dispute.
It would be right to open a draft. Release d5d8d780 has it too. With `control`, Anna's chart has a date of birth."""

import sys

from common import erase, put, rows
from harness import Cluster, need, run


def check() -> str:
    c = Cluster(1, 1, "--ids", "local")

    def chart(fields: dict[str, str]) -> None:
        c.ask("site-1", "/v1/charts", {"charts": [{"id": "100234", "sex": "female", **fields}]})

    put(c, "site-1", rows("100234", [1, 2]) + rows("berta", [1, 2]) + rows("carl", [1, 2]))
    chart({"birth_date": "1950-03-04"} if "control" in sys.argv else {})
    erase(c, "site-1", "100234")
    chart({"birth_date": "1990-05-05"})
    c.ask("site-1", "/v1/links", {"links": [["100234", "berta"]]})
    (preview,) = c.ask("site-1", "/v1/erasures/preview", {"patient_ids": ["berta"]})["patients"]
    need(not preview.get("erasure"), "BUG: the new patient of a reused id is erased with no draft")
    return "ok"


run(check)

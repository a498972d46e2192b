"""Anna is erased, and her hospital gives her record number to Bob. An officer then links that number to Bob's id at another hospital.
By promise 38, that link must not erase Bob.

With `control`, the hospital sends Bob's chart first.
"""

import sys

from common import erase, put, rows, say
from harness import Cluster, need, run


def check() -> str:
    c = Cluster(2, 1, "--ids", "local")
    put(c, "site-1", rows("100234", [1, 2]))
    put(c, "site-2", rows("bob", [1, 2]))
    erase(c, "site-1", "100234")
    if "control" in sys.argv:
        c.ask(
            "site-1", "/v1/charts", {"charts": [{"id": "100234", "birth_date": "1990-05-05", "sex": "male"}]}
        )
    say(c.ask("site-1", "/v1/links", {"links": [["100234", "site-2|bob"]]}))
    (bob,) = c.ask("site-2", "/v1/erasures/preview", {"patient_ids": ["bob"]})["patients"]
    need(not bob.get("erasure"), "BUG: a link of an id that was given to a new patient erases that patient")
    return "ok"


run(check)

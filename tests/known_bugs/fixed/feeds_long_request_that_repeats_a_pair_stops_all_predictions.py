"""A feed's long request of links must be answered, and must stop no predictions, although all its rows repeat one pair (promise 60).

It is tried with rows that are all alike too. With `control`, the request fits one call."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from common import STAY, loaded
from harness import need, now, run
from lost_ledger_steps import token


def check_rows(are_alike: bool) -> None:
    c, _ = loaded(2, size=4000)
    feed = token(c, "site-1", "feed", "load")
    c.until(
        "the token works",
        lambda: c.call("site-1", "/v1/links", {"links": [["one", "two"]]}, auth=feed).status == 200,
    )
    numbers = [0 if are_alike else n for n in range(8333 if "control" in sys.argv else 12500)]
    links = {"links": [["M0000042", "M0000043", f"b{n}x", f"c{n}x"] for n in numbers]}
    began, refused = now(), 0

    def send() -> int:
        reply = c.call("site-1", "/v1/links", links, auth=feed)
        c.until(
            "the hub answers",
            lambda: c.call("site-2", "/v1/erasures/preview", {"patient_ids": ["one"]}).status == 200,
            300,
        )
        return reply.status

    sent = ThreadPoolExecutor(1).submit(send)
    while not sent.done():
        refused += c.call("site-2", "/v1/predict", STAY).status != 200
        time.sleep(0.1)
    need(
        not refused and sent.result() == (200 if are_alike else 422),
        f"BUG: the request got {sent.result()}, the hub stalled for {now() - began:.0f} s, and site-2 refused {refused} predictions",
    )


def check() -> str:
    check_rows(are_alike=False)
    check_rows(are_alike=True)
    return "ok"


run(check)

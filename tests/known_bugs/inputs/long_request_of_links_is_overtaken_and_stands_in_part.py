"""A request of links with over 50,000 pairs is under way. Another call then makes its last row's person too large. The request is refused with 409, and its first rows stand.

It breaks promise 105.
The cause is that such a request is judged whole, but then takes several ledger writes (crates/site/src/persons.rs).
It would be right to apply all of it or none.

With `control`, the other call comes first."""

import re
import sys
from concurrent.futures import ThreadPoolExecutor

from federation import Federation, eventually
from harness import cleanup, need, run, scratch

from tamsin import Client

PERSONS = [[f"p{person}-{n}" for n in range(20)] for person in range(800)]


def check() -> str:
    net = Federation(scratch() / "net", 1)
    cleanup.callback(net.close)
    site = Client.from_cluster(net.start().folder)

    def is_linked(row: int) -> bool:
        return site.preview(PERSONS[row][:1])[0].identifiers > 1

    first, second = ([f"{group}-{n}" for n in range(40)] for group in "xy")
    site.link([first, second] if "control" in sys.argv else [first])
    links = {"links": [*PERSONS, ["x-1", "y-1"]]}
    sending = ThreadPoolExecutor().submit(net.call, "site-1", "/v1/links", json=links)
    eventually(lambda: sending.done() or is_linked(0))
    net.call("site-1", "/v1/links", json={"links": [second]})
    reply = sending.result()
    need(reply.status_code in (200, 409, 422), f"set-up: {reply.text}")
    if reply.status_code == 409:
        said = re.match(r"row 801: .* first (\d+) rows WERE applied", reply.json()["detail"])
        need(said and reply.json()["type"].endswith("partly-applied"), f"the refusal is unclear: {reply.text}")
        need(is_linked(int(said[1]) - 1) and not is_linked(int(said[1])), "the refusal miscounts its rows")
    need(reply.ok or not is_linked(0), f"BUG: the request got {reply.status_code}, and its first row stands")
    return "ok"


run(check)

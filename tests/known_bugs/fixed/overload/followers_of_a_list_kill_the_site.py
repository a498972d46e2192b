"""A site with 1 GiB of memory has taken a list of 50,000. It must stay up when 1,500 clients ask at once how far that list has come (promises 120 and 53).

With `control`, the list has 500 ids."""

from harness import need, run
from heavy_use import (
    IS_CONTROL,
    DefaultCluster,
    load_bystanders,
    numbered,
    prepare,
    restart_with_memory,
    runs_out_of_memory,
    send_at_once,
)


def check() -> str:
    c = DefaultCluster(3)
    load_bystanders(c, "site-1")
    restart_with_memory(c, "site-1", 1024)
    patients = numbered("p", 500 if IS_CONTROL else 50_000)
    taken = prepare(c, "site-1", "/v1/erasure-lists?wait=complete", {"patient_ids": patients})
    replies = send_at_once(c, "site-1", [(f"/v1/erasure-lists/{taken['id']}", None)] * 1500)
    need(not runs_out_of_memory(c, "site-1", 2), "BUG: 1,500 lookups of one list killed the site")
    need(any(reply.startswith(b"HTTP/1.1 200") for reply in replies), f"set-up: {replies[0][:150]}")
    return "ok"


run(check)

"""A holder is down, and `tamsin erase --file` waits for a list of 50,000.
Every other lookup of a long list with `?wait=complete` at that site must last until its state or its time, or get 503 (promise 81).

With `control`, no command runs."""

import subprocess

from harness import binary, need, now, run, scratch, spawn
from heavy_use import IS_CONTROL, DefaultCluster, load_bystanders, load_patients, numbered, prepare

WATCHED_S = 70


def check() -> str:
    c = DefaultCluster(3)
    commands_list, clients_list = numbered("p", 50_000), numbered("q", 20_000)
    load_bystanders(c, "site-1")
    load_patients(c, "site-2", commands_list[:100] + clients_list[:100])
    c.settle()
    c.kill("site-2")
    taken = prepare(c, "site-1", "/v1/erasure-lists?wait=fenced", {"patient_ids": clients_list})
    if not IS_CONTROL:
        file = scratch() / "list.txt"
        file.write_text("\n".join(commands_list))
        flags = ["--file", file, "--summary", "--yes", "--timeout", "5m"]
        spawn([binary(), "erase", c.dir / "site-1", *flags], stdout=subprocess.DEVNULL)

    deadline = now() + WATCHED_S
    while (asked := now()) < deadline:
        reply = c.call("site-1", f"/v1/erasure-lists/{taken['id']}?wait=complete")
        if reply.status != 503:
            need(reply.status == 200 and reply.json()["state"] != "complete", f"set-up: {reply.body[:150]}")
            need(now() - asked > 25, f"BUG: a wait for an open list was answered after {now() - asked:.1f} s")
    return "ok"


run(check)

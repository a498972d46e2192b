"""Six hospitals send new lists of 50,000 at ten times the rate that the leader can take, and do not wait for each other.
The federation must still complete 80% as many lists a minute as at its best, and refuse the others at once, with a
503 that has `Retry-After` (promises 60 and 168).

The best rate is that of three senders who each wait for their last list. With `control`, the lists come at half of it."""

import itertools
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from common import say
from harness import Reply, need, now, run
from heavy_use import (
    IS_CONTROL,
    LONGEST_LIST,
    DefaultCluster,
    Probe,
    accepts_a_request,
    load_bystanders,
    load_patients,
    numbered,
    prepare,
)

BEST_S, FLOOD_S = 6, 15
# Each of the first lists has so many patients whom a hospital holds.
HELD_EACH, LISTS_WITH_HELD = 100, 1000
QUICK_S = 2
UNHELD = ",".join(f'"{id}"' for id in numbered("#-", LONGEST_LIST - HELD_EACH)).encode()


@dataclass
class Sent:
    reply: Reply
    took_s: float


class Senders:
    def __init__(self, c: DefaultCluster, held: list[str]) -> None:
        self.c, self.held, self.numbers = c, held, itertools.count()

    def send(self, query: str = "") -> Sent:
        number = next(self.numbers)
        site = self.c.sites[number % len(self.c.sites)]
        held = "".join(f'"{id}",' for id in self.held[number * HELD_EACH :][:HELD_EACH])
        body = b'{"patient_ids":[%s%s]}' % (held.encode(), UNHELD.replace(b"#", b"%d" % number))
        began = now()
        return Sent(self.c.call(site, f"/v1/erasure-lists{query}", body), now() - began)

    def best_rate(self) -> float:
        """Lists a second."""
        began = now()

        def keep_sending(_: int) -> int:
            count = 0
            while now() < began + BEST_S:
                reply = self.send("?wait=complete").reply
                count += reply.status == 202 and reply.json()["state"] == "complete"
            return count

        with ThreadPoolExecutor(3) as pool:
            return sum(pool.map(keep_sending, range(3))) / (now() - began)

    def flood(self, rate: float) -> list[Sent]:
        began, sent, threads = now(), [], []
        while (due_s := len(threads) / rate) < FLOOD_S:
            time.sleep(max(0, began + due_s - now()))
            threads.append(threading.Thread(target=lambda: sent.append(self.send())))
            threads[-1].start()
        for thread in threads:
            thread.join()
        return sent


def raise_quotas(c: DefaultCluster) -> None:
    c.kill(*c.hubs)
    for hub in c.hubs:
        settings = c.dir / hub / "hub.toml"
        settings.write_text("site_quota_mib = 100000\n" + settings.read_text())
    c.start(*c.hubs)


def check() -> str:
    c = DefaultCluster(6, 3)
    raise_quotas(c)
    held = numbered("held", HELD_EACH * LISTS_WITH_HELD)
    for place, site in enumerate(c.sites[:4]):
        load_patients(c, site, held[place::4])
    load_bystanders(c, "site-5")
    c.settle()
    senders = Senders(c, held)
    best = senders.best_rate()
    say(f"at best {best:.2f} lists a second")
    probe, began = Probe(lambda: accepts_a_request(c, "site-6")), now()
    sent = senders.flood(best / 2 if IS_CONTROL else 10 * best)
    accepted = [each for each in sent if each.reply.status == 202]
    say(f"{len(accepted)} of {len(sent)} were accepted after {now() - began:.0f} s")
    outage_s = probe.stop().longest_outage_s
    c.until("all are complete", lambda: not prepare(c, "site-6", "/v1/network")["backlog"]["open"], every_s=0.2)
    share = len(accepted) / (now() - began) / best
    refused = [each for each in sent if each.reply.status != 202]
    waits_s = sorted(each.took_s for each in refused) or [0]
    slow_s = waits_s[len(waits_s) * 9 // 10]
    say({each.reply.body[:200] for each in refused})
    figures = (
        f"at best {60 * best:.0f} lists a minute; of {len(sent)}, {len(accepted)} were completed, at {share:.0%} of that; "
        f"a refusal took {statistics.median(waits_s):.2f} s, or {slow_s:.2f} s at p90; "
        f"single requests waited up to {outage_s:.1f} s"
    )
    is_told = all(each.reply.status == 503 and "Retry-After" in each.reply.headers for each in refused)
    need(is_told and slow_s < QUICK_S and (share >= 0.8 or not refused), f"BUG: {figures}")
    return f"ok: {figures}"


run(check)

"""The time of an admission is changed by twenty minutes, and changed back the next day. The labels never change, so by
promise 126 each night's series must load.

With `control`, the start moves by two hours."""

import sys

from fhir_series import export, load, person, pulse, since
from fhir_stay import at
from harness import Cluster, need, run

CONTROL = "control" in sys.argv


def check() -> str:
    c = Cluster(1)
    series = [
        export(
            c,
            "full",
            20,
            "$export",
            person("anna", 0.3) + [pulse("anna", hour, 70 + hour) for hour in range(1, 20)],
        )
    ]
    for day, start in enumerate([None, -1.7 if CONTROL else 0.63, 0.3]):
        if start:
            series.append(
                export(
                    c,
                    f"day-{day}",
                    20 + 24 * day,
                    since(24 * day - 4),
                    [person("anna", start)[1], pulse("anna", 24 * day)],
                )
            )
        code, held, _ = load(c, *series, anna=at(15.5))
    need(
        (code, held) == (0, 21),
        f"BUG: the whole series with unchanged labels is refused (exit {code}, {held} of 21 records)",
    )
    return "ok"


run(check)

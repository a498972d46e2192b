"""The time of an admission is changed by twenty minutes, and changed back the next day. The labels never
change. From then on each night's load refuses the stay as outdated, with all its new hours.

Promise 126 (only the newest version counts); cfde9ccc meant to let labels follow a start that moves.
Cause: readings that are charted hourly stay in their hours, and only the onset's hour moves.
`do_labels_follow_values` (store/src/intake/mod.rs) wants an hour in which both change, and `add_versions`
drops a version that differs only in its label.
Right: take the stay, as when the start moves by two hours, which is the `control`.

d5d8d780 has it too."""

from common import *
from fhir_series import export, load, person, pulse, since
from fhir_stay import at


def check():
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

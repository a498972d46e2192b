"""The judges of `tamsin backup` and `tamsin restore`, each with its lies for the self-test."""
from collections.abc import Iterator

from judge import History, promise
from judge_keepers import survivors
from plants import PLANTS, last, moved, told


@promise(220)
def backup_is_whole(h: History) -> Iterator:
    """A patient is staying if the site's files had them both before and after the backup."""
    for e in h.by_op["backed-up"]:
        yield e["exit"] == 0, e, f"the backup failed: {e['said']}"
        yield not e["lacks"], e, f"of {e['staying']} patients, the backup lacks {e['lacks'][:3]}"
        yield not e["leaks"], e, f"the backups of {e['long_lived']} have records or ids"
        serving = serving_before(h, e) if e["is_running"] else set()
        for asked in h.during("predict", [(e["t0"], e["t1"])]):
            if asked["site"] in serving and (e["site"] == asked["site"] or e["site"] in h.terms["hubs"]):
                yield asked["status"] == 200, asked, f"during the backup of {e['site']}, a prediction got {asked['status']}"


def serving_before(h: History, backup: dict) -> set[str]:
    """The sites whose last prediction before the backup was answered. A removed hospital's was not."""
    statuses = {e["site"]: e["status"] for e in h.during("predict", [(backup["t0"] - 2, backup["t0"])])}
    return {site for site, status in statuses.items() if status == 200}


@promise(221)
def restore_loses_nothing(h: History) -> Iterator:
    """The other judges go on through these scenes, so promises 1, 38, 54 and 61 cover all other patients."""
    for e in h.by_op["restored"]:
        yield e["exit"] == 0, e, f"the restore failed: {e['said']}"
    for scene in h.by_op["all-restored"]:
        yield from survivors(h, scene)
        yield from ((kept, e, seen) for kept, e, seen in h.served_after(h.fenced) if scene["t0"] < e["t0"] < scene["t1"])
    for e in h.by_op["came-back"]:
        lacks = [p for p in e["lacks"] if e["t1"] < h.may[p]]
        yield not lacks, e, f"of the {e['expected']} patients in its backup, it lacks {lacks[:3]}, whom nobody asked to erase"
    for e in h.by_op["trail-came-back"]:
        for asked in h.during("erase", [(e["since"], e["t0"])]):
            if asked["site"] == e["site"] and asked["status"] == 202 and asked.get("reference"):
                yield asked["reference"] in e["references"], e, f"its trail lacks the case {asked['reference']}"


def refused_during_a_backup(h: History) -> dict:
    backup = last(h, "backed-up", lambda e: e["site"] in serving_before(h, e) and e["is_running"])
    return moved(last(h, "predict"), backup["t0"] + 1e-4, site=backup["site"], status=503)


def never_erased(h: History) -> str:
    return next(p for p in h.id if h.may[p] > h.end)


def trail_without_its_cases(h: History) -> dict:
    has_cases = lambda e: any(a["site"] == e["site"] and a["status"] == 202 and a.get("reference") for a in h.during("erase", [(e["since"], e["t0"])]))
    return last(h, "trail-came-back", has_cases) | {"references": []}


PLANTS[220] = refused_during_a_backup
PLANTS[220, "a backup that lacks a patient"] = lambda h: last(h, "backed-up") | {"lacks": [never_erased(h)]}
PLANTS[220, "records in a trail's backup"] = lambda h: last(h, "backed-up") | {"leaks": 1}
PLANTS[221] = lambda h: told(h, last(h, "all-restored")["people"]["requested"])
PLANTS[221, "a link that was lost"] = lambda h: told(h, last(h, "all-restored")["people"]["alias"])
PLANTS[221, "a withdrawal that was lost"] = lambda h: told(h, last(h, "all-restored")["people"]["stranger"], state="accepted")
PLANTS[221, "records that stayed away"] = lambda h: last(h, "came-back") | {"lacks": [never_erased(h)]}
PLANTS[221, "a trail that lost its cases"] = trail_without_its_cases

"""The judge of answers that lack members, and of the default refusal, with its lies for the self-test."""
import re
from collections.abc import Iterator
from statistics import mean

from judge import History, promise
from judge_serving import refills
from plants import PLANTS, altered, last, moved

LEAST_TRAINED, LEAST_WITHOUT_WARNING = 0.9, 0.95


def is_for_training(e: dict) -> bool:
    return e["status"] == 503 and "while the rest are being trained" in e["got"].get("detail", "")


def trained_share(h: History, site: str, version: str, are_shared: bool) -> float | None:
    """The mean over the version's hospitals, without the other one that has least if that lowers it. Nothing if the record does not show it.
    Without a base the share goes by records, which no contribution counts."""
    slots = {each: name for each, name in h.slots.get(version, {}).items() if are_shared or each == site}
    shards = {each: h.parts.get(name, {}).get("shards") for each, name in slots.items()}
    if not (h.terms["has_base"] and site in shards and all(shards.values())):
        return None
    shares = {each: mean(shard["slices"] > 0 for shard in own) for each, own in shards.items()}
    return max(mean(shares.values()), mean([shares.pop(site), *sorted(shares.values())[1:]]))


def is_justified(e: dict) -> bool:
    """Whether the refusal itself says that a tenth of the members are lacking."""
    detail = e["got"]["detail"]
    serving = re.search(r"([0-9.]+)% of its members", detail)
    return serving is not None and float(serving[1]) <= 100 * LEAST_TRAINED


@promise(130)
def too_few_members(h: History) -> Iterator:
    """A hospital that is being filled may send no members at all, so the shares are not judged meanwhile.
    The run counts as a test only if the site with the default settings did refuse."""
    cases = list(judge_shares(h)) if h.applies(130) else []
    scenes = h.by_op["default-settings"]
    cases += [(e["has_answered"], e, "40 s after the faults and the erasures had ended, it still refused") for e in scenes]
    refusals = list(filter(is_for_training, h.by_op["predict"]))
    for e in refusals:
        has_default = any(scene["site"] == e["site"] and scene["t0"] < e["t1"] and e["t0"] < scene["t1"] for scene in scenes)
        cases.append((has_default, e, "it has min_serving_share = 0, and refused for want of members"))
        cases.append((is_justified(e), e, "it refused with over nine tenths of its members"))
    return (case for case in cases if refusals or not case[0])


def judge_shares(h: History) -> Iterator:
    unclear = {e["line"] for e in h.during("predict", refills(h))}
    answers = [e for e in h.ok("predict") if e["line"] not in unclear]
    are_shared = any(e["got"].get("shards_total", 0) > h.terms["layout"]["shards"] for e in answers)
    for e in answers:
        got = e["got"]
        if got.get("shards_serving", 0) < LEAST_WITHOUT_WARNING * got.get("shards_total", 0):
            yield any(warning["code"] == "partial_model" for warning in got.get("warnings", [])), e, f"it gave no warning: {got}"
        has_default = any(scene["site"] == e["site"] and scene["t0"] < e["t0"] and e["t1"] < scene["t1"] for scene in h.by_op["default-settings"])
        if has_default and (share := trained_share(h, e["site"], got["model_version"], are_shared)) is not None:
            yield round(share, 9) >= LEAST_TRAINED, e, f"it has the default settings, and answered with {share:.0%} of the members trained"


def answers_when_depleted(h: History) -> dict:
    """The site answers from the version with the fewest members, while it has the default settings."""
    scene = last(h, "default-settings")
    share = lambda name: max(trained_share(h, scene["site"], name, are_shared) or 1 for are_shared in (True, False))
    version = min(h.slots, key=share)
    answer = altered(last(h, "predict"), model_version=version)
    return moved(answer, int(scene["t1"]) - 1, site=scene["site"])


PLANTS[130] = lambda h: answers_when_depleted(h) if h.terms["has_base"] else last(h, "default-settings") | {"has_answered": False}
PLANTS[130, "a refusal that was turned off"] = lambda h: next(filter(is_for_training, h.by_op["predict"])) | {"site": "site-3"}
PLANTS[130, "a refusal for a few members"] = lambda h: altered(next(filter(is_for_training, h.by_op["predict"])), detail="95.0% of its members, while the rest are being trained")
PLANTS[130, "no warning"] = lambda h: altered(next(e for _, e, seen in judge_shares(h) if "warning" in seen), warnings=[])

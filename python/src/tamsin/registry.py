"""Following a registry that sends its whole list of opt-outs each time."""

from __future__ import annotations

import csv
import io
import os
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field, fields
from datetime import datetime
from pathlib import Path
from typing import Any
from urllib.parse import quote

import requests

from tamsin.arguments import listed, listed_ids
from tamsin.errors import ApprovalRequired, ListUnmatched, TamsinError
from tamsin.reach import ListReach

_MAX_IDS = 50_000
# A first list of millions takes minutes.
_LIST_TIMEOUT_SECONDS = 6 * 3600

RegistryList = str | os.PathLike[str] | bytes | Iterable[str]
"""The path of a registry's file, the file's bytes, or the patient ids themselves."""


@dataclass(frozen=True)
class ListDifference:
    """How a list differed from the registry's last one."""

    listed: int
    joined: int
    """How many are new. Unless it was a dry run, their erasures are accepted."""
    left: int
    """How many of the last list it lacks. Their erasures or drafts stand, and they wait for a decision."""
    needs_replace: bool
    """Whether it lacks so much of the last list that it is taken only with `replace`."""
    systems: dict[str, int] = field(default_factory=dict, hash=False)
    """Whose numbers the new ids were taken for: how many are in each identifier system."""
    unused_columns: list[str] = field(default_factory=list, hash=False)
    last_change: dict[str, Any] | None = field(default=None, compare=False)
    """`joined`, `left` and `at` of the last list that changed anything. After a lost reply, that is this one."""
    reach: ListReach = field(default_factory=ListReach, compare=False)
    """How many of the new ones are held, each hospital's share, and whether the list matches anybody."""
    review: str | None = field(default=None, compare=False)
    """Of a dry run: stands for all that it has shown. Pass it to `send` with the same list."""
    needs_approval: bool = False
    """Of a dry run: whether the new patients are more than you may erase alone."""


@dataclass(frozen=True)
class Departure:
    """A patient who has left a registry's list. `id` is that of the erasure."""

    id: str
    left_at: datetime
    patient_id: str | None = field(default=None, repr=False)
    not_erased: bool = False
    """Whether the patient's records are still held, as when their list waits in `draft`."""
    draft: str | None = None
    never_held: bool = False
    """Whether no hospital ever held the id. Nothing was erased then, and the id is only kept out of loads."""


class Registry:
    """One registry at one site. `Client.registry` makes it."""

    def __init__(self, name: str, call: Callable[..., requests.Response]) -> None:
        self._route = f"/v1/registries/{quote(name, safe='')}"
        self._call = call

    def send(
        self,
        whole_list: RegistryList,
        *,
        first: bool = False,
        dry_run: bool = False,
        replace: bool = False,
        review: str | None = None,
        allow_unmatched: bool = False,
        reference: str | None = None,
        ignore_columns: Sequence[str] = (),
    ) -> ListDifference:
        """Erases those who are new on the list, and returns once their erasures are accepted.

        Pass `first` to begin following the registry, and `replace` if the list rightly lacks most of the last one.
        Raises `ApprovalRequired`, once the list is taken, if some of its patients wait in drafts.
        A list that would erase over 500 patients of one hospital, and over a quarter of them, waits so unless
        you pass the `review` of a dry run. Raises `ListUnmatched`, once the list is taken, if no hospital has
        ever held any of its ids; pass `allow_unmatched` if you have checked them.
        After `Unavailable`, send the list again, which costs only what was left to do.
        """
        flags = {"first": first, "dry_run": dry_run, "replace": replace, "allow_unmatched": allow_unmatched}
        options = {name: "true" for name, is_set in flags.items() if is_set}
        reply = self._send_list(
            "list", whole_list, ignore_columns, reference=reference, review=review, **options
        )
        reach = ListReach.of_parts([reply])
        if reply["drafts"] and not dry_run:
            reason = (
                f"patients of this registry are not wholly erased, and wait in {len(reply['drafts'])} drafts"
            )
            reasons = filter(None, [reason, reply.get("why_drafted"), reach.trouble])
            raise ApprovalRequired("; ".join(reasons), reply["drafts"])
        if reach.trouble and not dry_run:
            raise ListUnmatched(reach.trouble)
        known = {**reply, **reply.get("forecast", {}), "reach": reach}
        return ListDifference(
            **{each.name: known[each.name] for each in fields(ListDifference) if each.name in known}
        )

    def departures(
        self, earlier_list: RegistryList | None = None, *, ignore_columns: Sequence[str] = ()
    ) -> list[Departure]:
        """All who have left the list and wait for a decision.

        The site keeps no patient ids. If you pass an `earlier_list`, up to 50,000 get their `patient_id` from it.
        """
        found: list[dict[str, Any]] = []
        while True:
            after = {"after": found[-1]["id"]} if found else {}
            page = self._call("GET", f"{self._route}/departures", params=after).json()["departures"]
            found += page
            if len(page) < _MAX_IDS:
                break
        patient_ids = {}
        if earlier_list is not None:
            named = self._send_list("departures/name", earlier_list, ignore_columns)["departures"]
            patient_ids = {departure["id"]: departure["patient_id"] for departure in named}
        return [
            Departure(
                one["id"],
                datetime.fromisoformat(one["left_at"]),
                patient_ids.get(one["id"]),
                one.get("not_erased", False),
                one.get("draft"),
                one.get("never_held", False),
            )
            for one in found
        ]

    def keep_erased(self, departures: Iterable[Departure | str]) -> int:
        """Decides that these patients stay erased. Returns how many of them were waiting.

        Raises `TamsinError`, once the others are decided, if some are not erased.
        """
        return self._decide("keep_erased", departures)

    def _decide(self, decision: str, departures: Iterable[Departure | str]) -> int:
        ids = [one.id if isinstance(one, Departure) else one for one in listed(departures, "departures")]
        decided = not_erased = 0
        for start in range(0, len(ids), _MAX_IDS):
            request = {"decision": decision, "ids": ids[start : start + _MAX_IDS]}
            reply = self._call("POST", f"{self._route}/decisions", json=request).json()
            decided += reply["decided"]
            not_erased += reply.get("not_erased", 0)
        if not_erased:
            raise TamsinError(f"{not_erased} of these patients are not erased, and go on waiting")
        return decided

    def _send_list(
        self, route: str, patients: RegistryList, ignore_columns: Sequence[str], **options: str | None
    ) -> Any:
        if isinstance(ignore_columns, str):
            raise TypeError("ignore_columns must be a list of headings, not one heading")
        ignore = ",".join(heading.replace(",", "") for heading in ignore_columns)
        return self._call(
            "POST",
            f"{self._route}/{route}",
            params={"ignore": ignore, **options},
            data=_file_bytes(patients),
            headers={"Content-Type": "text/csv"},
            timeout=_LIST_TIMEOUT_SECONDS,
        ).json()


def _file_bytes(patients: RegistryList) -> bytes:
    if isinstance(patients, bytes):
        return patients
    if isinstance(patients, str | os.PathLike):
        return Path(patients).read_bytes()
    text = io.StringIO()
    writer = csv.writer(text, lineterminator="\n")
    # A second column shows the site that a space is a part of an id, and does not follow a row number.
    writer.writerow(["patient_id", ""])
    writer.writerows([patient_id, ""] for patient_id in listed_ids(patients, "patients"))
    return text.getvalue().encode()

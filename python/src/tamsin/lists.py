"""A list of erasures as one object."""

from __future__ import annotations

from collections.abc import Mapping
from dataclasses import dataclass, field, fields
from datetime import datetime
from typing import Any, Literal

from tamsin.reach import ListReach

State = Literal["accepted", "fenced", "complete"]

STATES: list[State] = ["accepted", "fenced", "complete"]


@dataclass(frozen=True)
class ErasureList:
    """The progress of a whole list. The counts are of its rows, so a patient who is named twice counts twice."""

    id: str
    """The same whenever you send this site the same ids, in the same order and under the same reference."""
    state: State | None
    """The state that all its erasures have reached, or None while any is `not_requested`."""
    total: int
    states: dict[State, int] = field(hash=False)
    """How many are in each state."""
    not_requested: int
    """How many the ledger lacks. Unless the list waits as a `draft`, send it again."""
    erased: int
    not_found: int
    waiting_for: list[str] = field(hash=False)
    unsure_sites: list[str] = field(hash=False)
    """The hospitals that had lost records, and could not say whose."""
    drafts: list[str] = field(hash=False)
    """The first 256 drafts in which a linked identifier waits, and so is NOT erased."""
    with_drafts: int
    """How many erasures have such drafts."""
    undecided: int
    """How many of those are open only until their drafts are decided."""
    unfinished: int
    """How many complete ones have an open addendum, or a linked identifier that is still being erased."""
    addenda: dict[State, int] = field(hash=False)
    """How many of their addenda are in each state."""
    due_at: datetime | None
    fenced_at: datetime | None
    purged_at: datetime | None
    completed_at: datetime | None
    reference: str | None
    requested_by: str
    approved_by: str | None
    draft: str | None
    """The draft as which the list itself waits for a second person."""
    reach: ListReach | None
    """Whom it found when it was first sent `with_reach`."""

    @classmethod
    def of_reply(cls, reply: Mapping[str, Any]) -> ErasureList:
        """Reads a site's JSON."""
        given: dict[str, Any] = {each.name: reply.get(each.name) for each in fields(cls)}
        for name in ("due_at", "fenced_at", "purged_at", "completed_at"):
            given[name] = given[name] and datetime.fromisoformat(given[name])
        given["reach"] = given["reach"] and ListReach.of_parts([reply])
        return cls(**given)

    def has_reached(self, state: State) -> bool:
        """Whether all have reached `state`. For "complete", so have their linked identifiers and addenda."""
        if self.state is None or (state == "complete" and self.unfinished):
            return False
        return STATES.index(self.state) >= STATES.index(state)

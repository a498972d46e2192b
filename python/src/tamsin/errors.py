"""The ways in which a site refuses."""

from collections.abc import Mapping, Sequence


class TamsinError(Exception):
    """A refusal, with the site's reason."""

    applied: object = None
    """If a call went in parts and the earlier ones stand: what came of those, such as the ids of their erasures."""

    def note_applied(self, result: object) -> None:
        """Records that the parts before the failed one were carried out, with this `result`."""
        self.applied = result
        self.add_note("The rows before it were applied, and `applied` has what came of them.")


class Unavailable(TamsinError):
    """Not confirmed. The request may have been carried out all the same, and it is safe to send it again."""


class ApprovalRequired(TamsinError):
    """Not requested: the list waits in `drafts` until another person approves each of them.

    A list of over 50,000 goes in parts, each with a draft of its own, and `draft` is the first.
    `erasures` is empty, unless another request of yours used up your limit while the parts were sent.
    It then has the ids of those that had been requested by then.

    A wait for "complete" raises it too, if records that may be a patient's are in a link's draft. All of
    `erasures` were then requested, and some stay fenced until the `drafts` are approved or cancelled.
    """

    list_id: str | None = None
    """From `erase_list`: the id by which `wait_for_list` follows the list once it is approved."""

    def __init__(self, reason: str, drafts: Sequence[str], erasures: Sequence[str] = ()) -> None:
        super().__init__(reason)
        self.draft = drafts[0]
        self.drafts = list(drafts)
        self.erasures = list(erasures)

    def __reduce__(self) -> tuple[object, ...]:
        return type(self), (str(self), self.drafts), vars(self)


class ListUnmatched(TamsinError):
    """A registry's list was taken, but no hospital has ever held any of its ids. The message has the likely cause."""


class DraftsRefused(TamsinError):
    """Some drafts were not decided. `reasons` says why, by draft. `erasures` has the requests that the others made."""

    def __init__(self, reasons: Mapping[str, str], erasures: Sequence[str]) -> None:
        draft, reason = next(iter(reasons.items()))
        super().__init__(f"{len(reasons)} of the drafts could not be decided, such as {draft}: {reason}")
        self.reasons = dict(reasons)
        self.erasures = list(erasures)

    def __reduce__(self) -> tuple[object, ...]:
        return type(self), (self.reasons, self.erasures), vars(self)

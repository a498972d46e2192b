"""A site's HTTP interface, in terms of data frames."""

from __future__ import annotations

import io
import json
import math
import re
import subprocess
import time
import warnings
from collections.abc import Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from datetime import date, datetime, timedelta
from pathlib import Path
from typing import Any, Literal, Protocol
from urllib.parse import quote, urlencode

import requests

from tamsin.arguments import listed, listed_ids, parts, stated
from tamsin.connection import CHECK_ONLY, POLL_SECONDS, Connection
from tamsin.errors import ApprovalRequired, DraftsRefused, TamsinError, Unavailable
from tamsin.frames import refuse_conflicts, table_of, whole_patients
from tamsin.lists import STATES, ErasureList, State
from tamsin.reach import ListReach
from tamsin.registry import Registry

_PARQUET = "application/vnd.apache.parquet"
_MAX_DECISIONS = 500
_MAX_IDS = 50_000
_MAX_CERTIFICATES = 32
_CERTIFICATE_REQUESTS_AT_ONCE = 4
_RECORD_SEPARATOR = b"\x1e"
# Well within a site's 64 MiB even if nothing compresses.
_LOAD_ROWS = 100_000
_CHART_LISTS = ("numbers", "merged", "former")
# How long a call is retried, and how long one try may take, unless the client was given other times.
_PATIENCE_SECONDS, _TIMEOUT_SECONDS = 30, 300
# Somebody is waiting for a single prediction, and needs to hear soon that there is none.
_PREDICT_PATIENCE_SECONDS, _PREDICT_TIMEOUT_SECONDS = 1, 10
_INFINITIES = (float("inf"), float("-inf"))


class Frame(Protocol):
    """A pandas or Polars frame, or an Arrow table."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> Any: ...


@dataclass(frozen=True)
class Loaded:
    """What became of the rows. Those of erased patients and stays are suppressed.

    Rows are left out if the site has newer ones, or if a whole stay has removed or corrected them.
    `stays_left_out` has the first row, counted from 1, of each stay whose rows or date of admission were left out.
    `stays_needing_as_of` has those of them that would change what a load with `as_of` has sent. If your rows are
    newer, send them again with `as_of`.
    `under_another_patient` has those whose encounter another patient has, if the site's encounter ids are unique.
    `stays_duplicated` likewise has the stays that the site also has under another patient. Remove the wrong copy,
    since erasing one patient leaves the other's.
    """

    stored: int
    unchanged: int
    suppressed: int
    left_out: int = 0
    stays_left_out: list[int] = field(default_factory=list, repr=False, hash=False)
    stays_duplicated: list[int] = field(default_factory=list, repr=False, hash=False)
    stays_needing_as_of: list[int] = field(default_factory=list, repr=False, hash=False)
    under_another_patient: list[int] = field(default_factory=list, repr=False, hash=False)


@dataclass(frozen=True)
class RiskWarning:
    """A reason to doubt a risk. For a frame, `rows` has the first 1,000 of `row_count`, counted from 1.

    The code `standby_model` says that the risk is not from the federation's model, and is less accurate.
    """

    code: str
    detail: str
    column: str | None = None
    rows: list[int] = field(default_factory=list, repr=False)
    row_count: int | None = None


@dataclass(frozen=True)
class Prediction:
    risk: float
    model_version: str
    shards_serving: int
    shards_total: int
    warnings: list[RiskWarning] = field(default_factory=list)


@dataclass(frozen=True)
class Predictions:
    risks: list[float] = field(repr=False)
    model_version: str
    warnings: list[RiskWarning] = field(default_factory=list)


@dataclass(frozen=True)
class Addendum:
    """The work of a hospital that turned out to hold the patient after the erasure was complete."""

    site: str
    state: State
    accepted_at: datetime
    due_at: datetime
    completed_at: datetime | None


@dataclass(frozen=True)
class Erasure:
    """`outcome` is "not_found" if nobody held the id. Only the site that took the request knows who asked."""

    id: str
    state: State
    waiting_for: list[str]
    due_at: datetime
    purged_at: datetime | None
    outcome: Literal["erased", "not_found"] | None
    reference: str | None
    requested_by: str | None
    drafts: list[str]
    """Drafts in which a further identifier of the person waits, and so is not erased."""
    unfinished: list[str]
    """Later erasures of further identifiers of the person, which are not complete yet."""
    addenda: list[Addendum] = field(default_factory=list)
    """Holders that turned up after it was complete. They change neither its state nor its outcome."""
    unsure_sites: list[str] = field(default_factory=list)
    """Hospitals that had lost or unexplained records when it became complete, and could not say whose."""
    serve_while_retraining: timedelta | None = timedelta(0)
    """For how long after the request a member that saw the patient may serve. None if a lost ledger took that along."""
    is_stay: bool = False
    """Whether it erases one stay, and leaves the patient's others."""


@dataclass(frozen=True)
class StayPreview:
    """What erasing one stay would remove. `id` is that of its erasure."""

    id: str
    records: int
    admission_date: date | None
    already_requested: bool


@dataclass(frozen=True)
class RetentionPreview:
    """What keeping stays for `years` would erase today. No limit removes the `undated_records`."""

    years: int
    admitted_before: date
    stays: int
    records: int
    patients: int
    undated_records: int
    needs_approval: bool = False
    """Whether so many stays would wait for a second person."""
    review: str | None = field(default=None, repr=False)
    """Names these very stays, so that `set_retention` erases no others in their place."""


@dataclass(frozen=True)
class Forecast:
    """What erasing one patient would find, across the network."""

    forecast: Literal["found", "not_found", "already_requested"]
    identifiers: int
    hospitals: int
    linked: list[str] = field(default_factory=list, hash=False)
    """The ids of the other identifiers that would be erased. Pass them to `erase` as `reviewed`."""
    unknown_sites: list[str] = field(default_factory=list, hash=False)
    """Hospitals whose patients are not known just now. They may hold one who is not found."""


@dataclass(frozen=True)
class Linked:
    """What came of the links that were not simply made."""

    erasures: list[str]
    """The requests that links to erased people opened."""
    drafts: list[str]
    """The drafts in which other such links wait for the privacy office."""
    withdrawn: list[int]
    """The indexes of the lists that were not linked, because a link in them had been withdrawn."""


@dataclass(frozen=True)
class Chart:
    """All that one of this hospital's charts says now about who its patient is."""

    id: str
    """The id under which its records are loaded."""
    numbers: Sequence[str] = ()
    """The numbers that it carries, retired ones included."""
    merged: Sequence[str] = ()
    """The ids or numbers of the charts that the hospital has merged it with."""
    former: Sequence[str] = ()
    """Numbers and merges that it has lost, in case they were never sent. They only lead to drafts."""
    birth_date: date | str | None = None
    """A date, or text of the form `YYYY-MM-DD`, `YYYY-MM` or `YYYY`."""
    sex: str | None = None
    """`female` or `male`. Any other value contradicts nothing."""
    birth_order: int | None = None
    """The patient's place in a multiple birth."""
    updated_at: datetime | None = None
    """When the hospital last changed it, with a time zone. A chart older than the last one sent changes nothing."""

    def __post_init__(self) -> None:
        for name in _CHART_LISTS:
            if isinstance(getattr(self, name), str):
                raise TypeError(f"`{name}` must be a list of ids, not one id")


@dataclass(frozen=True)
class Charted:
    """What came of the charts that were not simply noted."""

    erasures: list[str]
    """The requests that charts of erased people opened."""
    drafts: list[str]
    """The drafts in which other charts wait that share a number with an erased person."""
    withdrawn: list[int]
    """The indexes of the charts with a number or a merge that does not count, because it was withdrawn."""
    crowded: list[int]
    """The indexes of the charts with a number that was left out, because too many charts carry it."""
    still_linked: list[int]
    """The indexes of the charts that a link from this hospital still joins to a former number."""


def _stay_names(stays: Iterable[tuple[str, str]]) -> list[dict[str, str]]:
    names = []
    for stay in listed(stays, "stays", "pair"):
        if isinstance(stay, str | set | frozenset) or len(pair := listed_ids(stay, "each stay")) != 2:
            raise TypeError("stays must be a list of (patient_id, encounter_id) pairs")
        if getattr(stay, "_fields", None) == ("encounter_id", "patient_id"):
            pair.reverse()
        names.append({"patient_id": pair[0], "encounter_id": pair[1]})
    return names


def _day(text: str | None) -> date | None:
    return date.fromisoformat(text) if text else None


def _chart_body(chart: Chart) -> dict[str, Any]:
    return {
        name: listed_ids(value, name) if name in _CHART_LISTS else stated(value)
        for name, value in vars(chart).items()
    }


def _link_parts(persons: Iterable[Sequence[str]]) -> dict[int, Any]:
    """The body of each request, by the index of its first person. A request is bounded in ids, and in pairs of them."""
    rows = [listed_ids(ids, "each person") for ids in listed(persons, "persons", "person")]
    weights = [max(1, len(ids), math.comb(len(ids), 2)) for ids in rows]
    return {part.start: {"links": rows[part]} for part in parts(weights, _MAX_IDS)}


class Client:
    """One site. Whatever the site says is safe to retry is retried for `patience` seconds.

    By default that is 30 seconds, and one try may take a `timeout` of 300. For `predict` they are 1 and 10.
    Threads may share a client. So may processes, by forking or pickling, and each then makes its own connections.
    """

    def __init__(
        self,
        url: str,
        *,
        token: str,
        ca: str | Path | None = None,
        patience: float | None = None,
        timeout: float | None = None,
    ) -> None:
        self._timeout = _TIMEOUT_SECONDS if timeout is None else timeout
        self._predict_patience = _PREDICT_PATIENCE_SECONDS if patience is None else patience
        self._predict_timeout = _PREDICT_TIMEOUT_SECONDS if timeout is None else timeout
        patience = _PATIENCE_SECONDS if patience is None else patience
        self._call = Connection(url, token, ca, patience, self._timeout).call

    @classmethod
    def from_cluster(cls, folder: str | Path, site: str = "site-1") -> Client:
        """A site of the federation that `tamsin init` made in `folder`, with its admin token."""
        folder = Path(folder)
        cluster = json.loads((folder / "cluster.json").read_text())
        node = {node["name"]: node for node in cluster["nodes"]}[site]
        return cls(
            node["url"], token=(folder / node["token_file"]).read_text().strip(), ca=folder / cluster["ca"]
        )

    def load(
        self, records: Frame, *, as_of: datetime | None = None, accept_implausible: bool = False
    ) -> Loaded:
        """Stores labelled records. One bad cell refuses the whole frame, however large it is.

        `as_of` is the time, with its zone, as of which the source knew the records. They then replace nothing
        that is newer, and nothing older replaces them. `accept_implausible` vouches for records whose units or
        labels look grossly wrong, which the site otherwise refuses.
        """
        if as_of is not None and as_of.utcoffset() is None:
            raise ValueError("as_of needs a time zone")
        query = {"as_of": as_of.isoformat()} if as_of else {}
        if accept_implausible:
            query["accept_implausible"] = "true"
        route = "/v1/records" + (f"?{urlencode(query)}" if query else "")
        table = table_of(records)
        if len(table) > _LOAD_ROWS:
            self._check_table(route, table)
            # The site has judged the whole stays. A slice of their rows can look implausible by itself.
            route = f"/v1/records?{urlencode(query | {'accept_implausible': 'true'})}"
        replies = []
        for start in range(0, len(table), _LOAD_ROWS):
            try:
                replies.append(self._send_table(route, table.slice(start, _LOAD_ROWS)).json())
            except (TamsinError, requests.RequestException) as error:
                if start:
                    error.add_note(f"Row 1 of that request was row {start + 1}. Those before it are loaded.")
                raise

        def first_rows(name: str) -> list[int]:
            return [
                piece * _LOAD_ROWS + row for piece, reply in enumerate(replies) for row in reply.get(name, [])
            ]

        return Loaded(
            stored=sum(reply["stored"] for reply in replies),
            unchanged=sum(reply["unchanged"] for reply in replies),
            suppressed=sum(reply["suppressed"] for reply in replies),
            left_out=sum(reply.get("left_out", 0) for reply in replies),
            stays_left_out=first_rows("stays_left_out"),
            stays_duplicated=first_rows("stays_duplicated"),
            stays_needing_as_of=first_rows("stays_needing_as_of"),
            under_another_patient=first_rows("under_another_patient"),
        )

    def predict(self, hours: Iterable[Mapping[str, float | None]]) -> Prediction:
        """The risk at the last of one stay's hours, such as `[{"hour": 1, "HR": 92.0}]`. NaN is missing."""
        # JSON has no infinity. As text, the site leaves it out and warns of it.
        given = [
            {name: stated(value) for name, value in hour.items()} for hour in listed(hours, "hours", "hour")
        ]
        known = [
            {
                name: "inf" if value in _INFINITIES else value
                for name, value in hour.items()
                if value is not None
            }
            for hour in given
        ]
        patience, timeout = self._predict_patience, self._predict_timeout
        reply = self._call(
            "POST", "/v1/predict", json={"hours": known}, patience=patience, timeout=timeout
        ).json()
        return Prediction(
            reply["risk"],
            reply["model_version"],
            reply["shards_serving"],
            reply["shards_total"],
            _warnings(reply),
        )

    def predict_frame(self, records: Frame) -> Predictions:
        """A risk for each row, from that stay's rows up to that hour, all by one version."""
        reply = self._send_table("/v1/predict/batch", table_of(records)).json()
        return Predictions(reply["risks"], reply["model_version"], _warnings(reply))

    def erase(
        self,
        patient_ids: Sequence[str],
        *,
        reference: str | None = None,
        reviewed: Iterable[str] | None = None,
        wait: State = "complete",
        timeout: float = 600,
    ) -> list[Erasure]:
        """Asks for patients to be erased, and waits. After a `TimeoutError` the requests still stand.

        After a `preview`, pass all the `linked` ids that it showed as `reviewed`, even if there were none.
        An identifier that was linked since then waits in a draft. Without `reviewed`, every link is followed.
        It warns if several ids are all `not_found`, since such a list is usually spelt wrongly; `reach` says how.
        """
        patients = listed_ids(patient_ids, "patient_ids")
        _require_state(wait)
        review = {} if reviewed is None else {"reviewed": listed_ids(reviewed, "reviewed")}
        # A preview checks ids and references as a request does. The first part is checked by being sent.
        for start in range(_MAX_IDS, len(patients), _MAX_IDS):
            question = {"patient_ids": patients[start : start + _MAX_IDS], "reference": reference}
            try:
                self._call("POST", "/v1/erasures/preview", json=question, params=CHECK_ONLY)
            except TamsinError as error:
                error.add_note(f"Row 1 of that request was patient_ids[{start}]. Nothing was erased.")
                raise
        ids: list[str] = []
        drafts: list[str] = []
        needs_approval = self._parts_need_approval(patients)
        for start in range(0, len(patients), _MAX_IDS):
            request = {"patient_ids": patients[start : start + _MAX_IDS], "reference": reference, **review}
            ruling = {"draft_only": True} if needs_approval or drafts else {}
            try:
                reply = self._call("POST", "/v1/erasures", json={**request, **ruling}).json()
                ids += [receipt["id"] for receipt in reply["erasures"]]
            except ApprovalRequired as waiting:
                drafts += waiting.drafts
            except (TamsinError, requests.RequestException) as error:
                error.add_note(f"Row 1 of that request was patient_ids[{start}]. No later request was sent.")
                if ids and isinstance(error, TamsinError):
                    error.note_applied(ids)
                raise
        if drafts:
            waiting_as = " and draft ".join(drafts)
            reason = f"{len(patients) - len(ids)} need a second person, and wait as draft {waiting_as}"
            raise ApprovalRequired(reason, drafts, ids)
        erasures = self.wait(ids, state=wait, timeout=timeout)
        if len(erasures) > 1 and all(each.outcome == "not_found" for each in erasures):
            warnings.warn(
                f"no hospital held any of these {len(ids)} ids; `reach` gives the likely cause", stacklevel=2
            )
        return erasures

    def erase_list(
        self,
        patient_ids: Sequence[str],
        *,
        reference: str | None = None,
        reviewed: Iterable[str] | None = None,
        with_reach: bool = False,
        wait: State = "complete",
        timeout: float = 600,
    ) -> ErasureList:
        """Like `erase` for up to 50,000 patients, but it fetches only the list's counts, which is much faster.

        Sending the same list again is harmless, and gives the same id. `with_reach` first counts whom it finds.
        """
        _require_state(wait)
        request = {"patient_ids": listed_ids(patient_ids, "patient_ids"), "reference": reference}
        review = {} if reviewed is None else {"reviewed": listed_ids(reviewed, "reviewed")}
        reply = self._call("POST", "/v1/erasure-lists", json={**request, **review, "with_reach": with_reach})
        sent = ErasureList.of_reply(reply.json())
        if not sent.has_reached(wait):
            sent = self.wait_for_list(sent.id, state=wait, timeout=timeout)
        if sent.not_found == sent.total > 1:
            warnings.warn(
                f"no hospital held any of these {sent.total} ids; `reach` gives the likely cause",
                stacklevel=2,
            )
        return sent

    def erasure_list(self, list_id: str) -> ErasureList:
        """Where a list stands that this site took."""
        return ErasureList.of_reply(self._call("GET", _list_route(list_id)).json())

    def wait_for_list(self, list_id: str, *, state: State = "complete", timeout: float = 600) -> ErasureList:
        """Like `wait`, for a whole list. It raises `ApprovalRequired` too while the list itself is a draft."""
        _require_state(state)
        deadline = time.monotonic() + timeout
        for _ in _polls(timeout):
            route, seconds = _list_route(list_id), max(deadline - time.monotonic(), POLL_SECONDS)
            try:
                # The site holds its reply for up to 30 seconds, which may be longer than is left.
                reply = self._call("GET", f"{route}?wait={state}", patience=0, timeout=min(seconds, 35))
                found = ErasureList.of_reply(reply.json())
            except Unavailable:
                found = self.erasure_list(list_id)
            if found.has_reached(state):
                return found
            if found.not_requested and not found.draft:
                raise TamsinError(
                    f"{found.not_requested} of {list_id} are not requested; send the list again"
                )
            is_undecided = found.undecided and found.states["complete"] + found.undecided == found.total
            if found.not_requested or (is_undecided and not found.unfinished):
                drafts = [found.draft] if found.not_requested and found.draft else found.drafts
                reason = f"{list_id} stays open until somebody decides draft {' and draft '.join(drafts)}"
                waiting = ApprovalRequired(reason, drafts)
                waiting.list_id = list_id
                raise waiting
        raise TimeoutError(f"{list_id} is not yet {state}; waiting for {', '.join(found.waiting_for)}")

    def erasures_of_list(self, list_id: str, offset: int = 0, limit: int = _MAX_IDS) -> list[Erasure | None]:
        """A list's erasures in the order sent, with None for one that is not requested."""
        reply = self._call(
            "GET", f"{_list_route(list_id)}/erasures", params={"offset": offset, "limit": limit}
        )
        return [found and _erasure(found) for found in reply.json()["erasures"]]

    def _parts_need_approval(self, patients: Sequence[str]) -> bool:
        """Whether a list goes in several parts, and needs a second person as a whole."""

        def allowances(some: Sequence[str]) -> list[dict[str, int]]:
            replies = self._send_ids("/v1/erasures/preview", "patient_ids", some)
            return [reply["allowance"] for reply in replies if "allowance" in reply]

        if len(patients) <= _MAX_IDS or not allowances(patients[:1]):
            return False
        parts = allowances(patients)
        needed = sum(part["needed"] for part in parts)
        return any(needed > part["left"] for part in parts)

    def preview(self, patient_ids: Sequence[str]) -> list[Forecast]:
        """What erasing each would find. It requests nothing, and goes in the site's audit trail."""
        return [
            Forecast(
                one["forecast"],
                one["identifiers"],
                one["hospitals"],
                [other["id"] for other in one.get("linked", [])],
                reply["unknown_sites"],
            )
            for reply in self._send_ids("/v1/erasures/preview", "patient_ids", patient_ids)
            for one in reply["patients"]
        ]

    def reach(self, patient_ids: Sequence[str]) -> ListReach:
        """How many of a list are held, each hospital's share, and the likely cause if it matches nobody.

        Like `preview`, it requests nothing, and goes in the site's audit trail.
        """
        return ListReach.of_parts(self._send_ids("/v1/erasures/preview", "patient_ids", patient_ids))

    def erase_stays(
        self,
        stays: Iterable[tuple[str, str]],
        *,
        reference: str | None = None,
        wait: State = "complete",
        timeout: float = 600,
    ) -> list[Erasure]:
        """Erases up to 50,000 of this hospital's stays, each given as `(patient_id, encounter_id)`, and waits.

        The patients' other stays remain. If the hospital does not have one of the stays, none is erased.
        """
        _require_state(wait)
        request = {"stays": _stay_names(stays), "reference": reference}
        reply = self._call("POST", "/v1/erasures/stays", json=request).json()
        return self.wait([receipt["id"] for receipt in reply["erasures"]], state=wait, timeout=timeout)

    def preview_stays(self, stays: Iterable[tuple[str, str]]) -> list[StayPreview]:
        """What `erase_stays` would remove. It requests nothing, and goes in the site's audit trail."""
        reply = self._call("POST", "/v1/erasures/stays/preview", json={"stays": _stay_names(stays)}).json()
        return [
            StayPreview(one["id"], one["records"], _day(one["admission_date"]), one["already_requested"])
            for one in reply["stays"]
        ]

    def retention(self) -> dict[str, Any]:
        """This hospital's `limit` on the age of its stays, and the `batches` that have left, newest first."""
        return dict(self._call("GET", "/v1/retention").json())

    def preview_retention(self, years: int) -> RetentionPreview:
        """What keeping each stay for so many years after its admission would erase today. It changes nothing."""
        reply = self._call("POST", "/v1/retention/preview", json={"years": years}).json()
        counts = {name: reply[name] for name in ("stays", "records", "patients", "undated_records")}
        more = {name: reply[name] for name in ("needs_approval", "review") if name in reply}
        return RetentionPreview(years, date.fromisoformat(reply["admitted_before"]), **counts, **more)

    def set_retention(self, preview: RetentionPreview) -> None:
        """Sets the limit that `preview_retention` has shown. The site refuses if other stays would leave by now."""
        shown = {"stays_shown": preview.stays} | ({"review": preview.review} if preview.review else {})
        self._call("POST", "/v1/retention/limit", json={"years": preview.years, **shown})

    def lift_retention(self) -> None:
        """Keeps stays for any length of time again. Those that have left do not come back."""
        self._call("POST", "/v1/retention/limit", json={"years": None})

    def batch_certificate(self, reference: str) -> bytes:
        """The proof that a batch of `retention()` is erased, as one file to keep and to `verify`."""
        if all(batch["reference"] != reference for batch in self.retention()["batches"]):
            raise TamsinError("no batch has that reference")
        contents = self._call("GET", f"/v1/retention/batches/{reference}")
        parts = [contents.content, *self.certificates(contents.json()["erasures"])]
        return b"".join(_RECORD_SEPARATOR + part for part in parts)

    def drafts(self, *, review: bool = False) -> list[dict[str, Any]]:
        """What waits for approval at this site, oldest first.

        With `review`, each link's draft has every identifier that approving it would erase, and their `review`.
        """
        return list(self._call("GET", "/v1/drafts?review=true" if review else "/v1/drafts").json()["drafts"])

    def draft(self, draft: str) -> dict[str, Any]:
        """One draft, with every identifier that approving it would erase now, and their `review`."""
        return dict(self._call("GET", f"/v1/drafts/{draft}").json())

    def approve_draft(self, draft: str, review: str | None = None) -> list[str]:
        """Approves another person's draft. Returns the ids of its erasures, to `wait` for.

        Pass the `review` that you were shown. Without it, the site refuses if links have added to the draft.
        """
        query = f"?review={review}" if review else ""
        reply = self._call("POST", f"/v1/drafts/{draft}/approve{query}").json()
        return [one["id"] for one in reply["erasures"]]

    def cancel_draft(self, draft: str) -> None:
        """Drops a draft. Nobody in it is erased."""
        self._call("POST", f"/v1/drafts/{draft}/cancel")

    def approve_drafts(self, drafts: Iterable[str | Mapping[str, Any]]) -> list[str]:
        """Approves many drafts. Returns the ids of their erasures, to `wait` for.

        Pass each as `drafts(review=True)` or `draft` has shown it. An id alone approves only what the draft first named.
        Raises `DraftsRefused` if any is refused, once the others are approved.
        """
        return self._decide("/v1/drafts/approve", drafts)

    def cancel_drafts(self, drafts: Iterable[str | Mapping[str, Any]]) -> None:
        """Drops many drafts. Raises `DraftsRefused` if any is refused, once the others are dropped."""
        self._decide("/v1/drafts/cancel", drafts)

    def registry(self, name: str) -> Registry:
        """A registry that this site follows or is to follow, by your name for it, such as "national-opt-out"."""
        return Registry(name, self._call)

    def registries(self) -> list[dict[str, Any]]:
        """The registries that this site follows, each with what became of its last list."""
        return list(self._call("GET", "/v1/registries").json()["registries"])

    def link(self, persons: Iterable[Sequence[str]], *, restore: bool = False) -> Linked:
        """Says that each list of ids is one person, so that erasing any of them erases all.

        A link that was withdrawn stays withdrawn, unless you `restore` it.
        """
        linked = Linked([], [], [])
        route = "/v1/links?restore=true" if restore else "/v1/links"
        for start, reply in self._send_parts(route, "persons", _link_parts(persons), linked):
            linked.erasures.extend(receipt["id"] for receipt in reply["erasures"])
            linked.drafts.extend(reply["drafts"])
            linked.withdrawn.extend(start + row - 1 for row in reply["withdrawn"])
        return linked

    def withdraw_links(self, persons: Iterable[Sequence[str]]) -> list[int]:
        """Takes links back. Returns the indexes of the lists that other links still make one person."""
        still_linked: list[int] = []
        route, bodies = "/v1/links/withdraw", _link_parts(persons)
        doubted = {}
        for start, reply in self._send_parts(route, "persons", bodies, still_linked):
            still_linked.extend(start + row - 1 for row in reply["still_linked"])
            if reply["still_linked"]:
                doubted[start] = bodies[start]
        if len(bodies) == 1:
            return still_linked
        # The other links may have been in a later part.
        replies = self._send_parts(route, "persons", doubted, still_linked)
        return [start + row - 1 for start, reply in replies for row in reply["still_linked"]]

    def assert_charts(self, charts: Iterable[Chart]) -> Charted:
        """Says which numbers each chart carries now, in place of what this hospital last said of it.

        Unlike a link, a shared number erases no chart whose sex or date of birth contradicts the patient's.
        """
        rows = [_chart_body(chart) for chart in listed(charts, "charts", "chart")]
        widths = [1 + sum(len(row[name]) for name in _CHART_LISTS) for row in rows]
        bodies = {part.start: {"charts": rows[part]} for part in parts(widths, _MAX_IDS)}
        firsts: dict[str, int] = {}
        for index, row in enumerate(rows):
            if firsts.setdefault(row["id"], index) != index:
                raise TamsinError(
                    f"row {index + 1}: an earlier row is the same chart; send all its numbers in one row"
                )
        charted = Charted([], [], [], [], [])
        for start, reply in self._send_parts("/v1/charts", "charts", bodies, charted):
            charted.erasures.extend(receipt["id"] for receipt in reply["erasures"])
            charted.drafts.extend(reply["drafts"])
            for name in ("withdrawn", "crowded", "still_linked"):
                getattr(charted, name).extend(start + row - 1 for row in reply[name])
        return charted

    def erasures(self, ids: Sequence[str]) -> list[Erasure | None]:
        """Where each erasure stands, or None for an unknown id."""
        return [found and _erasure(found) for found in self._in_batches("/v1/erasures/lookup", "ids", ids)]

    def wait(self, ids: Sequence[str], *, state: State = "complete", timeout: float = 600) -> list[Erasure]:
        """Returns once every erasure has reached `state`. For "complete", so have its `unfinished` and `addenda`.

        Raises `ApprovalRequired` once the rest are fenced, and stay open only until their drafts are decided.
        """
        ids, deadline = listed_ids(ids, "ids"), time.monotonic() + timeout
        # The site waits for 30 seconds at most, and not for `unfinished` or `addenda`.
        for _ in _polls(timeout):
            erasures = [erasure for erasure in self._await_state(ids, state, deadline) if erasure]
            if len(erasures) < len(ids):
                raise TamsinError("there is no such erasure")
            behind = [erasure for erasure in erasures if not _has_reached(erasure, state)]
            if not behind:
                return erasures
            if all(
                erasure.state == "fenced" and erasure.drafts and not erasure.waiting_for for erasure in behind
            ):
                drafts = sorted({draft for erasure in behind for draft in erasure.drafts})
                reason = f"{len(behind)} erasures stay open until somebody decides draft {' and draft '.join(drafts)}"
                raise ApprovalRequired(reason, drafts, ids)
        sites = sorted({site for erasure in behind for site in erasure.waiting_for})
        raise TimeoutError(f"{len(behind)} erasures are not yet {state}; waiting for {', '.join(sites)}")

    def certificate(self, erasure_id: str) -> bytes:
        """The proof of a complete erasure, to keep and to `verify`."""
        return self._call("GET", f"/v1/erasures/{erasure_id}/certificate").content

    def certificates(self, erasure_ids: Sequence[str]) -> list[bytes]:
        """The proofs of many complete erasures, in the order asked. This is far faster than one at a time."""
        ids = listed_ids(erasure_ids, "erasure_ids")

        def fetch(start: int) -> list[bytes]:
            request = {"ids": ids[start : start + _MAX_CERTIFICATES]}
            reply = self._call("POST", "/v1/erasures/certificates", json=request)
            return reply.content.split(_RECORD_SEPARATOR)[1:]

        with ThreadPoolExecutor(_CERTIFICATE_REQUESTS_AT_ONCE) as pool:
            parts = pool.map(fetch, range(0, len(ids), _MAX_CERTIFICATES))
            return [certificate for part in parts for certificate in part]

    def placements(self, patient_ids: Sequence[str]) -> list[tuple[int, int] | None]:
        """The shard and slice in which this site trains each patient, or None if it holds nothing of them."""
        found = self._in_batches("/v1/placements", "patient_ids", patient_ids, reply="placements")
        return [(places[0]["shard"], places[0]["slice"]) if places else None for places in found]

    def missing(self, patient_ids: Sequence[str]) -> list[bool]:
        """Whether the site has lost records of each patient, so that they must be loaded again."""
        return self._in_batches("/v1/records/missing", "patient_ids", patient_ids, reply="missing")

    def further_columns(self) -> list[str]:
        """The measurements that this federation's records may have besides the standard ones."""
        return list(self._call("GET", "/v1/columns").json()["further"])

    def status(self) -> dict[str, Any]:
        """The site's state. `trouble` says why a learner is failing."""
        return dict(self._call("GET", "/v1/status").json())

    def settle(self, timeout: float = 600) -> None:
        """Returns once this site has trained all its records and serves the result."""
        for _ in _polls(timeout):
            if (status := self.status())["settled"]:
                return
        raise TimeoutError(f"{status['site']} has not settled: {status['trouble'] or 'it is still training'}")

    def _await_state(self, ids: Sequence[str], state: State, deadline: float) -> list[Erasure | None]:
        """As `erasures`, but the site holds its reply until all have reached `state`, or until the deadline."""
        erasures: list[Erasure | None] = []
        with suppress(Unavailable):
            while len(erasures) < len(ids) and (seconds := deadline - time.monotonic()) > 0:
                request = {"ids": ids[len(erasures) : len(erasures) + _MAX_IDS]}
                timeout = (self._timeout, min(self._timeout, seconds))
                reply = self._call(
                    "POST", f"/v1/erasures/lookup?wait={state}", json=request, timeout=timeout, patience=0
                )
                erasures += [found and _erasure(found) for found in reply.json()["erasures"]]
        return erasures + self.erasures(ids[len(erasures) :])

    def _in_batches(self, route: str, key: str, ids: Sequence[str], reply: str = "erasures") -> list[Any]:
        return [item for batch in self._send_ids(route, key, ids) for item in batch[reply]]

    def _send_ids(self, route: str, key: str, ids: Sequence[str]) -> Iterator[Any]:
        """Each batch's reply."""
        ids = listed_ids(ids, key)
        for start in range(0, len(ids), _MAX_IDS):
            yield self._call("POST", route, json={key: ids[start : start + _MAX_IDS]}).json()

    def _decide(self, route: str, drafts: Iterable[str | Mapping[str, Any]]) -> list[str]:
        if isinstance(drafts, (str, Mapping)):
            raise TypeError("pass a list of drafts, not one draft")
        chosen = [
            {"id": draft} if isinstance(draft, str) else {"id": draft["id"], "review": draft.get("review")}
            for draft in listed(drafts, "drafts", "draft")
        ]
        decisions = []
        for start in range(0, len(chosen), _MAX_DECISIONS):
            request = {"drafts": chosen[start : start + _MAX_DECISIONS]}
            decisions += self._call("POST", route, json=request).json()["decisions"]
        erasures = [receipt["id"] for decision in decisions for receipt in decision["erasures"]]
        if reasons := {each["id"]: each["problem"]["detail"] for each in decisions if each["problem"]}:
            raise DraftsRefused(reasons, erasures)
        return erasures

    def _send_parts(
        self, route: str, name: str, bodies: Mapping[int, Any], result: object
    ) -> Iterator[tuple[int, Any]]:
        """Has the site check all `bodies`, and then yields each one's reply. Each is keyed by its place in `name`.

        The caller adds each reply to `result`, which goes with any failure after the first part.
        """
        for is_check in (True, False) if len(bodies) > 1 else (False,):
            for start, body in bodies.items():
                try:
                    reply = self._call("POST", route, json=body, params=CHECK_ONLY if is_check else None)
                except TamsinError as error:
                    error.add_note(f"Row 1 of that request was {name}[{start}].")
                    if start and not is_check:
                        error.note_applied(result)
                    raise
                if not is_check:
                    yield start, reply.json()

    def _check_table(self, route: str, table: Any) -> None:
        """Has the site judge a table that goes in pieces. It sees all rows of a patient together."""
        refuse_conflicts(table)
        for rows in whole_patients(table, _LOAD_ROWS):
            try:
                self._send_table(route, table.take(rows), params=CHECK_ONLY)
            except TamsinError as error:
                if place := re.match(r"row (\d+)", str(error)):
                    error.args = (f"row {rows[int(place[1]) - 1] + 1}{str(error)[place.end() :]}",)
                error.add_note("Nothing was loaded.")
                raise

    def _send_table(self, route: str, table: Any, **options: Any) -> requests.Response:
        import pyarrow.parquet

        body = io.BytesIO()
        pyarrow.parquet.write_table(table, body)
        return self._call("POST", route, data=body.getvalue(), headers={"Content-Type": _PARQUET}, **options)


def verify(certificate: bytes, trust: str | Path, *, program: str | Path = "tamsin") -> str:
    """Checks a certificate offline with `tamsin verify`, and returns its account of what it proves.

    Raises `TamsinError` unless the certificate is valid.
    """
    done = subprocess.run(
        [program, "verify", "/dev/stdin", "--trust", trust],
        input=certificate,
        capture_output=True,
        check=False,
    )
    if done.returncode != 0:
        raise TamsinError(done.stderr.decode().strip())
    return done.stdout.decode()


def _erasure(found: Any) -> Erasure:
    rule_ms = found.get("serve_while_retraining_ms", 0)
    return Erasure(
        found["id"],
        found["state"],
        found["waiting_for"],
        datetime.fromisoformat(found["due_at"]),
        found["purged_at"] and datetime.fromisoformat(found["purged_at"]),
        found["outcome"],
        found["reference"],
        found["requested_by"],
        found.get("drafts", []),
        found.get("unfinished", []),
        [
            Addendum(
                late["site"],
                late["state"],
                datetime.fromisoformat(late["accepted_at"]),
                datetime.fromisoformat(late["due_at"]),
                late["completed_at"] and datetime.fromisoformat(late["completed_at"]),
            )
            for late in found.get("addenda", [])
        ],
        found.get("unsure_sites", []),
        None if rule_ms is None else timedelta(milliseconds=rule_ms),
        found.get("is_stay", False),
    )


def _list_route(list_id: str) -> str:
    return f"/v1/erasure-lists/{quote(list_id, safe='')}"


def _require_state(state: str) -> None:
    if state not in STATES:
        raise ValueError(f"wait must be one of {', '.join(STATES)}; nothing was requested")


def _has_reached(erasure: Erasure, state: State) -> bool:
    has_open_addendum = any(addendum.state != "complete" for addendum in erasure.addenda)
    if state == "complete" and (erasure.unfinished or has_open_addendum):
        return False
    return STATES.index(erasure.state) >= STATES.index(state)


def _warnings(reply: Any) -> list[RiskWarning]:
    return [
        RiskWarning(one["code"], one["detail"], one.get("column"), one.get("rows", []), one.get("row_count"))
        for one in reply.get("warnings", [])
    ]


def _polls(seconds: float) -> Iterator[None]:
    """Yields at once, and then now and again until the time is up."""
    deadline = time.monotonic() + seconds
    yield
    while time.monotonic() < deadline:
        time.sleep(POLL_SECONDS)
        yield

"""Sends a request to a site, and sends it again while that is safe."""

import os
import ssl
import time
from pathlib import Path
from typing import Any

import requests

from tamsin.errors import ApprovalRequired, TamsinError, Unavailable

CHECK_ONLY = {"check_only": "true"}
POLL_SECONDS = 0.2
_NO_REPLY = (requests.ConnectionError, requests.Timeout, requests.exceptions.ChunkedEncodingError)
_UNKNOWN = "The request may have been carried out, and it is safe to send it again"

# A process's id alone could be that of an ancestor, and this count alone would miss a fork from C.
_forks: list[None] = []
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=lambda: _forks.append(None))


class Connection:
    """The way to one site, from whichever process uses it."""

    def __init__(self, url: str, token: str, ca: str | Path | None, patience: float, timeout: float) -> None:
        self._url = url.rstrip("/")
        self._token = token
        self._ca = str(ca) if ca else True
        self._patience = patience
        self._timeout = timeout
        self._sessions: dict[tuple[int, int], requests.Session] = {}

    def __getstate__(self) -> dict[str, Any]:
        return vars(self) | {"_sessions": {}}

    def _session(self) -> requests.Session:
        """This process's own. Two processes that shared a socket would read each other's replies.

        An inherited session is not even closed, since another thread may have held its locks at the fork.
        """
        process = (os.getpid(), len(_forks))
        if process not in self._sessions:
            session = requests.Session()
            session.headers["Authorization"] = f"Bearer {self._token}"
            # Without an `auth`, a `.netrc` file's password would take the token's place.
            session.auth = lambda request: request
            self._sessions.setdefault(process, session)
        return self._sessions[process]

    def call(
        self, method: str, route: str, *, patience: float | None = None, **options: Any
    ) -> requests.Response:
        """The site's successful reply. The last try begins when the `patience` is over."""
        options = {"verify": self._ca, "timeout": self._timeout} | options
        # Every route is idempotent, so a request whose fate is unknown can be sent again too.
        deadline = time.monotonic() + (self._patience if patience is None else patience)
        reason, is_in_doubt, pause = "", False, POLL_SECONDS
        while True:
            if reason:
                if (left := deadline - time.monotonic()) <= 0:
                    raise Unavailable(reason)
                time.sleep(min(pause, left))
                pause = POLL_SECONDS
            try:
                reply = self._session().request(method, self._url + route, **options)
            except _NO_REPLY as error:
                if isinstance(error, requests.exceptions.SSLError) and not _is_broken_off(error):
                    raise
                reason = f"cannot reach {self._url}, or its reply was lost. {_UNKNOWN}"
                is_in_doubt |= not _is_unsent(error)
                continue
            if reply.ok and _is_from_site(reply, method):
                return reply
            if reply.ok:
                reason = f"a gateway answered with a page of its own. {_UNKNOWN}"
                is_in_doubt = True
                continue
            is_problem = reply.headers.get("Content-Type") == "application/problem+json"
            problem = reply.json() if is_problem else {}
            detail = problem.get("detail", f"HTTP {reply.status_code}")
            if "draft" in problem:
                waiting = ApprovalRequired(detail, [problem["draft"]])
                waiting.list_id = problem.get("list")
                raise waiting
            if reply.status_code < 500:
                refusal = TamsinError(detail)
                if is_in_doubt and method != "GET" and options.get("params") != CHECK_ONLY:
                    refusal.add_note("An earlier try was not confirmed, and may have been carried out.")
                raise refusal
            # Any such status but 503 is a gateway's, which may have passed the request on.
            reason = detail if is_problem and detail else f"{detail}. {_UNKNOWN}"
            is_in_doubt = True
            if (asked := reply.headers.get("Retry-After", "")).isdecimal():
                pause = max(pause, int(asked))


def _is_from_site(reply: requests.Response, method: str) -> bool:
    """Whether a success is a site's answer. A gateway may serve a page instead, or redirect to one."""
    is_empty = reply.status_code in (202, 204) and not reply.content
    is_json = reply.status_code < 300 and "json" in reply.headers.get("Content-Type", "")
    return reply.request.method == method and (is_empty or is_json)


def _is_broken_off(error: BaseException | None) -> bool:
    """Whether a failure of TLS is only a connection that ended early."""
    breaks = (ssl.SSLEOFError, ssl.SSLSyscallError, ssl.SSLZeroReturnError)
    return error is not None and (isinstance(error, breaks) or _is_broken_off(error.__context__))


def _is_unsent(error: Exception) -> bool:
    """Whether a request failed before it had a connection."""
    reason = getattr(error.args[0], "reason", None) if error.args else None
    return isinstance(error, requests.ConnectTimeout) or isinstance(
        getattr(reason, "__cause__", None), ConnectionRefusedError
    )

"""Watches a worker from a process of its own, which runs no learner's code and reads no record.

A thread inside the worker could not do this: it stands still while the learner holds Python's lock, or is frozen.
"""

import contextlib
import fcntl
import os
import select
import signal
import sys
import time
from pathlib import Path

from tamsin import machine
from tamsin.confinement import Scratch
from tamsin.wire import Replies

GLANCE_SECONDS = 0.5
# Libraries' own threads use a little of a processor even while the learner waits for ever.
WORKING_SECONDS = 0.005

_PR_SET_PDEATHSIG = 1
_PR_SET_CHILD_SUBREAPER = 36


def fork_trainer(replies: Replies, scratch: Scratch) -> None:
    """Returns in a new child process, the trainer. The caller's process supervises it, and never returns."""
    # Whatever the learner starts stays among the supervisor's descendants, even once its parent has ended.
    machine.prctl(_PR_SET_CHILD_SUBREAPER, 1)
    if (trainer := os.fork()) == 0:
        return machine.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    try:
        for number in (signal.SIGTERM, signal.SIGHUP):
            signal.signal(number, lambda *_: sys.exit())
        _watch(trainer, replies)
    finally:
        try:
            _end_descendants()
            scratch.remove()
        finally:
            os._exit(0)


def _watch(trainer: int, replies: Replies) -> None:
    """Sends pulses, until the site hangs up or the trainer has ended or is frozen."""
    # The system sends SIGCONT when the input stirs or ends. So a supervisor that was itself frozen wakes, and
    # ends its trainer, even if the site has died.
    fcntl.fcntl(sys.stdin, fcntl.F_SETOWN, os.getpid())
    fcntl.fcntl(sys.stdin, fcntl.F_SETSIG, signal.SIGCONT)
    fcntl.fcntl(sys.stdin, fcntl.F_SETFL, fcntl.fcntl(sys.stdin, fcntl.F_GETFL) | os.O_ASYNC)
    hangup = select.poll()
    hangup.register(sys.stdin, select.POLLHUP)
    used, was_frozen = 0.0, False
    while not hangup.poll(1000 * GLANCE_SECONDS):
        state = _stat(trainer)[0]
        # One glance may fall between the signals that wake a whole machine's processes.
        if state == "Z" or (state == "T" and was_frozen):
            return
        was_frozen = state == "T"
        before, used = used, sum(map(_processor_seconds, _descendants(os.getpid())))
        if used - before > WORKING_SECONDS:
            replies.pulse()


def _end_descendants() -> None:
    with contextlib.suppress(ChildProcessError):
        while True:
            for process in _descendants(os.getpid()):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(process, signal.SIGKILL)
            os.wait()


def _descendants(parent: int) -> list[int]:
    children: list[int] = []
    with contextlib.suppress(OSError):
        for thread in os.listdir(f"/proc/{parent}/task"):
            with contextlib.suppress(OSError):
                children += map(int, Path(f"/proc/{parent}/task/{thread}/children").read_text().split())
    return children + [process for child in children for process in _descendants(child)]


def _processor_seconds(process: int) -> float:
    """What a process has used, with those of its children that have ended. Nothing if it has gone."""
    try:
        # This is the clock that clock_getcpuclockid(3) names. /proc counts only in hundredths of a second.
        own = time.clock_gettime(~process << 3 | 2)
        return own + sum(map(int, _stat(process)[13:15])) / os.sysconf("SC_CLK_TCK")
    except OSError:
        return 0


def _stat(process: int) -> list[str]:
    """The fields of proc_pid_stat(5), from the state on."""
    return Path(f"/proc/{process}/stat").read_text(errors="replace").rpartition(")")[2].split()

"""Refuses the system calls that leave something behind where Landlock does not look.

A seccomp filter cannot read a path, so these rules hold in the scratch folder too.
"""

import ctypes
import errno
import os
import struct
import sys

from tamsin import machine

# Each call's number on x86-64 and on aarch64, from asm/unistd_64.h and asm-generic/unistd.h.
_Calls = dict[str, tuple[int, int | None]]

_REFUSED: _Calls = {
    "setxattr": (188, 5),
    "lsetxattr": (189, 6),
    "fsetxattr": (190, 7),
    "setxattrat": (463, 463),
    "removexattr": (197, 14),
    "lremovexattr": (198, 15),
    "fremovexattr": (199, 16),
    "removexattrat": (466, 466),
    "file_setattr": (469, 469),
    "shmget": (29, 194),
    "shmat": (30, 196),
    "msgget": (68, 186),
    "msgsnd": (69, 189),
    "semget": (64, 190),
    "semctl": (66, 191),
    "semop": (65, 193),
    "semtimedop": (220, 192),
    "mq_open": (240, 180),
    "add_key": (248, 217),
    "request_key": (249, 218),
    "keyctl": (250, 219),
    # A ring can set extended attributes without a system call that the filter would see.
    "io_uring_setup": (425, 425),
}
# `shutil.copy` and compilers make these calls on their temporary files. So they succeed, and change nothing.
_IGNORED: _Calls = {
    "chmod": (90, None),
    "fchmod": (91, 52),
    "fchmodat": (268, 53),
    "fchmodat2": (452, 452),
    "chown": (92, None),
    "lchown": (94, None),
    "fchown": (93, 55),
    "fchownat": (260, 54),
}
# These are ignored too, unless the argument with this index is null, which means the present time.
# `Path.touch` makes that call, and creates its file only if the call fails.
_IGNORED_WITH_TIMES: dict[int, _Calls] = {
    1: {"utime": (132, None), "utimes": (235, None)},
    2: {"futimesat": (261, None), "utimensat": (280, 88)},
}
# The column of the tables above, and the AUDIT_ARCH of linux/audit.h.
_ARCHITECTURES = {"x86_64": (0, 0xC000003E), "aarch64": (1, 0xC00000B7)}
_FIRST_X32_CALL = 1 << 30

# From linux/filter.h, linux/seccomp.h and linux/prctl.h.
_LOAD, _JUMP_IF_EQUAL, _JUMP_IF_AT_LEAST, _RETURN = 0x20, 0x15, 0x35, 0x06
_NUMBER_OFFSET, _ARCHITECTURE_OFFSET, _ARGUMENTS_OFFSET = 0, 4, 16
_ALLOW, _ERRNO = 0x7FFF0000, 0x50000
_PR_SET_SECCOMP, _MODE_FILTER = 22, 2


def filter_calls(advice: str) -> None:
    """Binds this thread and all that it starts. Exits with `advice` if the system has no such filters."""
    if os.uname().machine not in _ARCHITECTURES:
        sys.exit(f"a worker cannot filter system calls on {os.uname().machine}. {advice}")
    program = _program(*_ARCHITECTURES[os.uname().machine])
    code = ctypes.create_string_buffer(b"".join(program))
    description = struct.pack("HP", len(program), ctypes.addressof(code))
    try:
        machine.call("prctl", _PR_SET_SECCOMP, _MODE_FILTER, description, 0, 0)
    except OSError:
        sys.exit(f"this system has no seccomp filters. {advice}")


def _program(column: int, architecture: int) -> list[bytes]:
    # A 32-bit program has other numbers for its calls, so it may make none.
    unknown = _instruction(_RETURN, _ERRNO | errno.ENOSYS)
    program = [
        _instruction(_LOAD, _ARCHITECTURE_OFFSET),
        _instruction(_JUMP_IF_EQUAL, architecture, skip_if_true=1),
        unknown,
        _instruction(_LOAD, _NUMBER_OFFSET),
        _instruction(_JUMP_IF_AT_LEAST, _FIRST_X32_CALL, skip_if_false=1),
        unknown,
    ]
    rules = [(_REFUSED, [_instruction(_RETURN, _ERRNO | errno.EPERM)]), (_IGNORED, [_ignore()])]
    rules += [(calls, _ignore_unless_null(index)) for index, calls in _IGNORED_WITH_TIMES.items()]
    for calls, verdict in rules:
        for numbers in calls.values():
            if (number := numbers[column]) is not None:
                program += [_instruction(_JUMP_IF_EQUAL, number, skip_if_false=len(verdict)), *verdict]
    return [*program, _instruction(_RETURN, _ALLOW)]


def _ignore() -> bytes:
    """An error number of zero skips the call and reports success."""
    return _instruction(_RETURN, _ERRNO)


def _ignore_unless_null(argument: int) -> list[bytes]:
    """A filter loads 32 bits at a time, so it compares each half of the pointer."""
    offset = _ARGUMENTS_OFFSET + 8 * argument
    return [
        _instruction(_LOAD, offset),
        _instruction(_JUMP_IF_EQUAL, 0, skip_if_false=3),
        _instruction(_LOAD, offset + 4),
        _instruction(_JUMP_IF_EQUAL, 0, skip_if_false=1),
        _instruction(_RETURN, _ALLOW),
        _ignore(),
    ]


def _instruction(code: int, operand: int, skip_if_true: int = 0, skip_if_false: int = 0) -> bytes:
    return struct.pack("=HBBI", code, skip_if_true, skip_if_false, operand)

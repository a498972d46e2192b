"""The messages between a site and a worker. They are described in crates/worker/src/process.rs."""

import contextlib
import fcntl
import io
import json
import os
import struct
from collections.abc import Callable, Iterator
from typing import Any, BinaryIO, TypeVar, cast

T = TypeVar("T")

LENGTH = struct.Struct("<Q")
CHUNK_BYTES = 1 << 20


def encode(header: dict[str, Any], state: bytes = b"", payload: bytes = b"") -> bytes:
    fields = (json.dumps(header).encode(), state, payload)
    return b"".join(LENGTH.pack(len(field)) + field for field in fields)


WORKING = encode({"pulse": "working"})
ALIVE = encode({"pulse": "alive"})


def receive(stream: BinaryIO) -> tuple[dict[str, Any], bytes, bytearray] | None:
    """The next request, or None once the site has gone."""
    try:
        header, state, payload = [_read(stream, *LENGTH.unpack(_read(stream, LENGTH.size))) for _ in range(3)]
    except EOFError:
        return None
    return json.loads(header), bytes(state), payload


def _read(stream: BinaryIO, count: int) -> bytearray:
    """Exactly `count` bytes, even from a stream that has no buffer. They are read straight into their place."""
    field = bytearray(count)
    rest = memoryview(field)
    while rest:
        if not (filled := cast(io.RawIOBase, stream).readinto(rest)):
            raise EOFError
        rest = rest[filled:]
    return field


class Replies:
    """The output that a trainer and its supervisor share. Pulses pass only while a reply is owed."""

    def __init__(self, stream: BinaryIO) -> None:
        self.stream = stream
        # Both processes have this file. Its size says whether a reply is owed, and its lock who may write.
        self.owed = os.memfd_create("owed")
        self.owe()

    def owe(self) -> None:
        with self._turn():
            os.ftruncate(self.owed, 1)
            self._write(WORKING)

    def send(self, header: dict[str, Any], state: bytes = b"", payload: bytes = b"") -> None:
        with self._turn():
            os.ftruncate(self.owed, 0)
            self._write(encode(header, state, payload))

    def pulse(self) -> None:
        self.while_owed(lambda: self._write(WORKING))

    def while_owed(self, action: Callable[[], T]) -> T | None:
        """Does `action` if a reply is owed, and keeps the trainer from beginning that reply meanwhile.

        Never waits for the trainer, which may have been frozen in the middle of a reply.
        """
        with contextlib.suppress(BlockingIOError), self._turn(fcntl.LOCK_NB):
            if os.fstat(self.owed).st_size:
                return action()
        return None

    @contextlib.contextmanager
    def _turn(self, flags: int = 0) -> Iterator[None]:
        fcntl.lockf(self.owed, fcntl.LOCK_EX | flags)
        try:
            yield
        finally:
            fcntl.lockf(self.owed, fcntl.LOCK_UN)

    def _write(self, message: bytes) -> None:
        self.stream.write(message)
        self.stream.flush()

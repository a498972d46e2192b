"""The messages between a site and a worker. They are described in crates/worker/src/process.rs."""

import json
import struct
import threading
import time
from typing import Any, BinaryIO

LENGTH = struct.Struct("<Q")
PULSE_SECONDS = 0.5
# Libraries' own threads use a little of a processor even while the learner waits for ever.
WORKING_SECONDS = 0.005


def encode(header: dict[str, Any], state: bytes = b"", payload: bytes = b"") -> bytes:
    fields = (json.dumps(header).encode(), state, payload)
    return b"".join(LENGTH.pack(len(field)) + field for field in fields)


WORKING = encode({"pulse": "working"})
ALIVE = encode({"pulse": "alive"})


def receive(stream: BinaryIO) -> tuple[dict[str, Any], bytes, bytes] | None:
    """The next request, or None once the site has gone."""
    try:
        header, state, payload = [stream.read(*LENGTH.unpack(stream.read(LENGTH.size))) for _ in range(3)]
    except struct.error:
        return None
    return json.loads(header), state, payload


class Replies:
    """Sends replies, and pulses while one is owed and being worked on, so that slow is not taken for hung."""

    def __init__(self, stream: BinaryIO) -> None:
        self.stream = stream
        self.lock = threading.Lock()
        self.owe()
        threading.Thread(target=self._pulse, daemon=True).start()

    def owe(self) -> None:
        with self.lock:
            self.is_owed = True
            self._write(WORKING)

    def send(self, header: dict[str, Any], state: bytes = b"", payload: bytes = b"") -> None:
        with self.lock:
            self.is_owed = False
            self._write(encode(header, state, payload))

    def _pulse(self) -> None:
        used = 0.0
        while True:
            time.sleep(PULSE_SECONDS)
            before, used = used, time.process_time() - time.thread_time()
            with self.lock:
                if self.is_owed and used - before > WORKING_SECONDS:
                    self._write(WORKING)

    def _write(self, message: bytes) -> None:
        self.stream.write(message)
        self.stream.flush()

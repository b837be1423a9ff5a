"""One HTTP request with its answer, and the files that hold them."""

import json
import pickle
import threading
import zlib
from dataclasses import dataclass
from pathlib import Path


@dataclass(slots=True)
class Exchange:
    client: str
    node: str
    connection: str
    role: str  # The API key's name.
    method: str
    path: str
    key: str | None  # Idempotency-Key
    packed_body: bytes
    sent: float  # One machine's monotonic clock, as is `ended`.
    ended: float = 0.0
    status: int | None = None  # None if no answer began.
    packed_answer: bytes = zlib.compress(b"")
    whole: bool = False  # Whether the answer ended as HTTP says that a whole one does.

    @property
    def body(self) -> bytes:
        return zlib.decompress(self.packed_body)

    @property
    def answer(self) -> bytes:
        return zlib.decompress(self.packed_answer)

    @property
    def ok(self) -> bool:
        return self.status == 200 and self.whole

    @property
    def code(self) -> str:
        if not self.whole:
            return "cut" if self.status else "no_answer"
        return "ok" if self.status == 200 else self.json()["code"]

    def json(self) -> dict:
        return json.loads(self.answer)

    def lines(self) -> list[dict]:
        """An export's complete lines."""
        return json.loads(b"[" + b",".join(self.answer.split(b"\n")[:-1]) + b"]")


def pack(data: bytes) -> bytes:
    return zlib.compress(data, 1)


class Tape:
    """One process's part of a record."""

    def __init__(self, path: Path):
        self.file = path.open("wb")
        self.lock = threading.Lock()

    def add(self, exchange: Exchange) -> None:
        with self.lock:
            pickle.dump(exchange, self.file)
            self.file.flush()


def load(directory: Path) -> list[Exchange]:
    """Tapes are pickles: load only your own."""
    exchanges = []
    for path in directory.glob("*.tape"):
        with path.open("rb") as file:
            while file.peek(1):
                exchanges.append(pickle.load(file))
    return sorted(exchanges, key=lambda exchange: exchange.sent)

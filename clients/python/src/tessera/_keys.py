"""Idempotency keys, and their ages."""

import re
import time
import uuid

#: The cluster keeps a key for ten minutes. The rest is for a last try to reach the primary.
KEY_LIFE_SECONDS = 585
OWN_KEY = re.compile(r"tessera-(\d{1,18})-[0-9a-f-]{36}")
SENDABLE_KEY = re.compile(r"[!-~]([ -~]*[!-~])?")


def new_key() -> str:
    """It bears its time, so that any process can tell when the cluster may have forgotten it."""
    return f"tessera-{time.time_ns() // 1_000_000}-{uuid.uuid4()}"


def made_at(key: str) -> float | None:
    """None for a caller's key."""
    if not SENDABLE_KEY.fullmatch(key):
        raise ValueError("an idempotency key must be printable ASCII, unpadded")
    own = OWN_KEY.fullmatch(key)
    return int(own[1]) / 1000 if own else None


class Age:
    """The monotonic clock stands still while a machine sleeps, and the wall clock may go back."""

    def __init__(self, first_try: float) -> None:
        self._by_wall = first_try
        self._by_monotonic = time.monotonic() - max(0, time.time() - first_try)

    def seconds(self) -> float:
        return max(time.time() - self._by_wall, time.monotonic() - self._by_monotonic)

    def key_left(self) -> float:
        return KEY_LIFE_SECONDS - self.seconds()

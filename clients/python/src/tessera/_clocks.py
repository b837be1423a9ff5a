"""Puts the moment when a caller gives up in terms of the nodes' own clocks."""

import time
from typing import NamedTuple

from urllib3 import BaseHTTPResponse

#: Clocks run at slightly different rates.
TRUSTED_SECONDS = 60


class _Reading(NamedTuple):
    millis: int
    at: float
    address: str


class Clocks:
    """Threads replace the readings whole, so it needs no lock."""

    def __init__(self) -> None:
        self._readings: dict[str, _Reading] = {}

    def knows(self, address: str) -> bool:
        return any(each.address == address for each in self._trusted().values())

    def deadlines(self, give_up_at: float) -> dict[str, int]:
        """By the name of each clock."""
        return {name: each.millis + int((give_up_at - each.at) * 1000) for name, each in self._trusted().items()}

    def learn(self, address: str, response: BaseHTTPResponse) -> str | None:
        """Gives the name of the clock that answered."""
        name, _, millis = response.headers.get("Tessera-Clock", "").partition("=")
        if not millis.isdecimal():
            return None
        self._readings = self._trusted() | {name: _Reading(int(millis), time.monotonic(), address)}
        return name

    def _trusted(self) -> dict[str, _Reading]:
        return {name: each for name, each in self._readings.items() if time.monotonic() - each.at < TRUSTED_SECONDS}

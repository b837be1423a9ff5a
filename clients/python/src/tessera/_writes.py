"""Applies each batch once, and keeps a write of unknown outcome from landing on top of a later one."""

import re
import time
import uuid
from typing import NamedTuple

from tessera._cluster import Cluster
from tessera._errors import OutcomeUnknownError, RefusedError, TesseraError, UnavailableError
from tessera._transport import NoAnswerError, answer_of
from tessera._types import Written

#: The cluster keeps a key for ten minutes. The rest is for a last try to reach the primary.
KEY_LIFE_SECONDS = 585
#: A primary starts no try later than this after its deadline.
LATEST_START_SECONDS = 5
#: Clocks run at slightly different rates.
CLOCK_TRUSTED_SECONDS = 60
PATIENCE_SECONDS = 2
OWN_KEY = re.compile(r"tessera-(\d{1,18})-[0-9a-f-]{36}")
SENDABLE_KEY = re.compile(r"[!-~]([ -~]*[!-~])?")


class _Doubt(NamedTuple):
    #: By the wall clock.
    first_try: float
    #: By the monotonic clock. No try can start after it.
    lapses_at: float


class _Reading(NamedTuple):
    millis: int
    at: float


def new_key() -> str:
    """It bears its time, so that any process can tell when the cluster may have forgotten it."""
    return f"tessera-{time.time_ns() // 1_000_000}-{uuid.uuid4()}"


def _made_at(key: str) -> float | None:
    if not SENDABLE_KEY.fullmatch(key):
        raise ValueError("an idempotency key must be printable ASCII, unpadded")
    own = OWN_KEY.fullmatch(key)
    return int(own[1]) / 1000 if own else None


def _is_of_every_try(failure: BaseException) -> bool:
    return isinstance(failure, RefusedError) and (failure.code == "key_reused" or "remembered" in failure.problem)


class Writes:
    def __init__(self, cluster: Cluster, timeout: float) -> None:
        self._cluster = cluster
        self._timeout = timeout
        self._doubts: dict[str, _Doubt] = {}
        self._clocks: dict[str, _Reading] = {}

    def send(self, target: str, body: bytes, key: str) -> Written:
        earlier = self._doubts.get(key)
        first_try = earlier.first_try if earlier else _made_at(key) or time.time()
        key_left = first_try + KEY_LIFE_SECONDS - time.time()
        if key_left <= 0:
            raise OutcomeUnknownError(key)
        give_up_at = time.monotonic() + min(self._timeout, key_left)
        if not earlier:
            self._settle_doubts(give_up_at)
        in_doubt = earlier is not None

        def attempt(address: str, seconds: float) -> Written:
            nonlocal in_doubt
            was_in_doubt, in_doubt = in_doubt, True
            try:
                return self._try(address, target, body, key, seconds, give_up_at)
            except NoAnswerError as failure:
                in_doubt = was_in_doubt or failure.was_sent
                raise
            except RefusedError as refusal:
                # Of the statuses from 500, only a node's own 503 says that nothing was applied.
                in_doubt = was_in_doubt or (refusal.status >= 500 and not (refusal.status == 503 and refusal.code))
                raise

        try:
            written = self._cluster.call(attempt, give_up_at=give_up_at, patience=PATIENCE_SECONDS, to_primary=True)
        except BaseException as failure:  # An interrupt leaves a doubt too.
            if not in_doubt:
                raise
            self._doubts[key] = _Doubt(first_try, give_up_at + LATEST_START_SECONDS)
            if not isinstance(failure, TesseraError):
                raise
            if not _is_of_every_try(failure):
                raise OutcomeUnknownError(key) from failure
            # A recovery may have given up the key of a try that was applied. Only a settle tells of that.
            try:
                found = self.settle(key, first_try, give_up_at)
            except TesseraError as unsettled:
                raise OutcomeUnknownError(key) from unsettled
            if found is None or (isinstance(failure, RefusedError) and failure.code == "key_reused"):
                raise
            return found
        self._doubts.pop(key, None)
        return written

    def dry_run(self, body: bytes) -> Written:
        give_up_at = time.monotonic() + self._timeout
        return self._cluster.call(
            lambda address, seconds: self._try(address, "/v1/writes?dry_run=true", body, "dry", seconds, give_up_at),
            give_up_at=give_up_at,
            patience=PATIENCE_SECONDS,
            to_primary=True,
        )

    def settle(self, key: str, first_try: float | None = None, give_up_at: float | None = None) -> Written | None:
        doubt = self._doubts.get(key)
        since = _made_at(key) or first_try or (doubt.first_try if doubt else None)

        def attempt(address: str, seconds: float) -> Written:
            age = "" if since is None else f"?age_ms={max(0, round((time.time() + seconds - since) * 1000))}"
            target, headers = "/v1/writes/settle" + age, {"Idempotency-Key": key}
            written: Written = answer_of(address, self._cluster.transport.open(address, target, b"", seconds, headers))
            return written

        give_up_at = give_up_at or time.monotonic() + self._timeout
        try:
            found = self._cluster.call(attempt, give_up_at=give_up_at, patience=PATIENCE_SECONDS, to_primary=True)
        except UnavailableError as failure:
            raise OutcomeUnknownError(key) from failure
        except RefusedError as refusal:
            if not _is_of_every_try(refusal) and refusal.code != "write_lost":
                raise
            self._doubts.pop(key, None)
            if not refusal.problem.get("never_applied"):
                raise OutcomeUnknownError(key) from refusal
            return None
        self._doubts.pop(key, None)
        return found

    def _settle_doubts(self, give_up_at: float) -> None:
        """Writes take effect in the order in which they start, so one that can no longer start needs no settling."""
        for key, doubt in self._doubts.copy().items():
            try:
                self.settle(key, doubt.first_try, min(give_up_at, doubt.lapses_at))
            except TesseraError as failure:
                if key in self._doubts and time.monotonic() < doubt.lapses_at:
                    raise UnavailableError("not sent, since an earlier write could not be settled") from failure
                self._doubts.pop(key, None)

    def _try(self, address: str, target: str, body: bytes, key: str, seconds: float, give_up_at: float) -> Written:
        """The deadline is in the nodes' own clocks. A node whose clock it lacks refuses, and tells its time."""
        clocks = {
            name: each for name, each in self._clocks.items() if time.monotonic() - each.at < CLOCK_TRUSTED_SECONDS
        }
        deadlines = [f"{name}={each.millis + int((give_up_at - each.at) * 1000)}" for name, each in clocks.items()]
        headers = {"Idempotency-Key": key, "Tessera-Clock-Deadline": ",".join(deadlines) or "none=0"}
        response = self._cluster.transport.open(address, target, body, seconds, headers)
        name, _, millis = response.headers.get("Tessera-Clock", "").partition("=")
        is_news = millis.isdecimal() and name not in clocks
        if millis.isdecimal():
            self._clocks = {**clocks, name: _Reading(int(millis), time.monotonic())}
        try:
            written: Written = answer_of(address, response)
        except RefusedError as refusal:
            if is_news and "now_ms" in refusal.problem:
                return self._try(address, target, body, key, seconds, give_up_at)
            raise
        return written

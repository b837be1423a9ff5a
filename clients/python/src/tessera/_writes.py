"""Applies each batch once, and says that one was not applied only when that is known."""

import time
from collections.abc import Callable, Iterable, Mapping
from typing import Any, NamedTuple

from tessera._clocks import Clocks
from tessera._cluster import Cluster
from tessera._doubts import Doubt, Doubts
from tessera._errors import OutcomeUnknownError, RefusedError, TesseraError, UnavailableError
from tessera._json import encode
from tessera._keys import Age, made_at, new_key
from tessera._transport import LARGE_BODY_BYTES, NoAnswerError, Try
from tessera._types import Written

PATIENCE_SECONDS = 2
#: Those with which a node or a proxy refuses the batch itself.
STATUSES_OF_CONTENT = (400, 412, 413)


class Batch(NamedTuple):
    target: str
    body: bytes
    has_filter: bool


def batch_of(operations: Iterable[Mapping[str, Any]], target: str) -> Batch:
    lines, has_filter = [], False
    for operation in operations:
        lines.append(encode(operation))
        has_filter |= "delete_where" in operation or "patch_where" in operation
    return Batch(target, b"\n".join(lines), has_filter)


def _is_of_every_try(failure: BaseException) -> bool:
    return isinstance(failure, RefusedError) and (
        failure.code == "key_reused" or bool(failure.problem.get("remembered"))
    )


def _is_of_the_batch(failure: BaseException) -> bool:
    return _is_of_every_try(failure) or (isinstance(failure, RefusedError) and failure.status in STATUSES_OF_CONTENT)


class Writes:
    def __init__(self, cluster: Cluster, timeout: float) -> None:
        self._cluster = cluster
        self._timeout = timeout
        self._doubts = Doubts()
        self._clocks = Clocks()

    def send(self, batch: Batch, given_key: str | None, on_written: Callable[[Written], None]) -> Written:
        key = new_key() if given_key is None else given_key
        known_age = None if given_key is None else self._age_of(key)
        age = known_age or Age(time.time())
        give_up_at = time.monotonic() + min(self._timeout, age.key_left())
        # Whether a try of this call may have been applied, or may yet be.
        is_open = False

        def attempt(at: Try) -> Written:
            nonlocal is_open
            deadline = min(give_up_at, time.monotonic() + age.key_left())
            if deadline <= time.monotonic():
                raise UnavailableError("the write's time is up")
            self._read_clock_before(batch, at)
            was_open, is_open = is_open, True
            try:
                return self._try(at, batch, key, deadline)
            except NoAnswerError as failure:
                is_open = was_open or failure.was_sent
                raise
            except RefusedError as refusal:
                # Of the statuses from 500, only a node's own 503 says that nothing was applied.
                is_open = was_open or (refusal.status >= 500 and not (refusal.status == 503 and refusal.code))
                raise

        def settle(by: float) -> None:
            if found := self._settle(key, age, by):
                on_written(found)

        try:
            with self._doubts.sending(key, give_up_at):
                try:
                    written = self._call(attempt, give_up_at)
                except BaseException as failure:  # An interrupt leaves a doubt too.
                    if is_open:
                        awaits_repeat = batch.has_filter and isinstance(failure, TesseraError)
                        self._doubts.add(key, age, Doubt(settle, give_up_at, awaits_repeat))
                    raise
        except TesseraError as failure:
            if not is_open and not known_age:
                # Another call or process may have sent the batch under a caller's key.
                if given_key is None or _is_of_the_batch(failure):
                    raise
                raise OutcomeUnknownError(key) from failure
            written = self._after_doubt(key, age, failure, give_up_at)
        self._doubts.forget(key)
        on_written(written)
        return written

    def dry_run(self, batch: Batch) -> Written:
        give_up_at = time.monotonic() + self._timeout

        def attempt(at: Try) -> Written:
            self._read_clock_before(batch, at)
            return self._try(at, batch, "dry", give_up_at)

        return self._call(attempt, give_up_at)

    def settle(self, key: str, first_try: float | None) -> Written | None:
        # This client's first doubt of a caller's key is no proof of its age: another may have sent it long before.
        since = made_at(key) or first_try
        found = self._settle(key, Age(since) if since else None, time.monotonic() + self._timeout)
        self._doubts.forget(key)
        return found

    def _age_of(self, key: str) -> Age | None:
        """None unless the key is known to have been sent. One of a client's own form came from a doubtful write."""
        since = made_at(key)
        return self._doubts.age_of(key) or (Age(since) if since else None)

    def _after_doubt(self, key: str, age: Age, failure: TesseraError, give_up_at: float) -> Written:
        if not _is_of_every_try(failure):
            raise OutcomeUnknownError(key) from failure
        # A recovery may have given up the key of a try that was applied. Only a settle tells of that.
        found = self._settle(key, age, give_up_at)
        if found is None or (isinstance(failure, RefusedError) and failure.code == "key_reused"):
            self._doubts.forget(key)
            raise failure
        return found

    def _settle(self, key: str, age: Age | None, give_up_at: float) -> Written | None:
        def attempt(at: Try) -> Written:
            query = f"?age_ms={round((age.seconds() + at.patience) * 1000)}" if age else ""
            found: Written = self._cluster.transport.send(
                at, "/v1/writes/settle" + query, b"", {"Idempotency-Key": key}
            )
            return found

        try:
            found = self._call(attempt, give_up_at)
        except TesseraError as failure:
            if isinstance(failure, RefusedError) and (_is_of_every_try(failure) or failure.code == "write_lost"):
                self._doubts.close(key)
                if failure.problem.get("never_applied"):
                    return None
            raise OutcomeUnknownError(key) from failure
        self._doubts.close(key)
        return found

    def _call(self, attempt: Callable[[Try], Written], give_up_at: float) -> Written:
        return self._cluster.call(attempt, give_up_at=give_up_at, patience=PATIENCE_SECONDS, to_primary=True)

    def _read_clock_before(self, batch: Batch, at: Try) -> None:
        """A large batch is not sent just to learn a node's clock."""
        if len(batch.body) >= LARGE_BODY_BYTES and not self._clocks.knows(at.address):
            self._clocks.learn(at.address, self._cluster.transport.ping(at))

    def _try(self, at: Try, batch: Batch, key: str, give_up_at: float) -> Written:
        """A node whose clock the deadline lacks refuses, and tells its time."""
        deadlines = self._clocks.deadlines(give_up_at)
        listed = ",".join(f"{name}={millis}" for name, millis in deadlines.items())
        headers = {"Idempotency-Key": key, "Tessera-Clock-Deadline": listed or "none=0"}
        response = self._cluster.transport.open(at, batch.target, batch.body, headers)
        clock = self._clocks.learn(at.address, response)
        try:
            written: Written = self._cluster.transport.answer_of(at.address, response)
        except RefusedError as refusal:
            if clock and clock not in deadlines and "now_ms" in refusal.problem:
                return self._try(at, batch, key, give_up_at)
            raise
        return written

"""Keeps a write of unknown outcome from landing on top of a later one."""

import os
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from threading import Event, Lock, Thread, current_thread

from tessera._errors import TesseraError, UnavailableError
from tessera._keys import Age
from tessera._process import PerProcess

#: A primary starts no try later than this after its deadline.
LATEST_START_SECONDS = 5
#: The primary keeps the work on a filter for this long after its client has left.
TIME_TO_REPEAT_SECONDS = 5
#: For settling writes that can no longer start.
LAST_SETTLE_SECONDS = 2
#: A key's age is kept for as long again as the key, so that a late repeat is not taken for a new write.
REMEMBERED_SECONDS = 1200
NOT_SENT = "not sent, since an earlier write could not be settled"


@dataclass(eq=False)
class Doubt:
    #: Settles it, or raises by the monotonic time that it is given.
    settle: Callable[[float], None]
    #: The deadline of its last try, by the monotonic clock.
    deadline: float
    #: A write by filter may need longer than any timeout, so other threads let it be repeated, and then pass it.
    awaits_repeat: bool
    caller: Thread = field(default_factory=current_thread)
    left_at: float = field(default_factory=time.monotonic)
    #: The process in which its repeat runs.
    repeated_in: int | None = None
    repeat_began: PerProcess[Event] = field(default_factory=lambda: PerProcess(Event))

    def is_passed(self, give_up_at: float) -> bool:
        if self.awaits_repeat and self.caller is not current_thread():
            self.repeat_began.get().wait(min(self.left_at + TIME_TO_REPEAT_SECONDS, give_up_at) - time.monotonic())
        return self.awaits_repeat and self.repeated_in == os.getpid()


class Doubts:
    def __init__(self) -> None:
        self._open: dict[str, Doubt] = {}
        self._ages: dict[str, Age] = {}
        # Spares the cluster from every thread's asking about every key.
        self._settling = PerProcess(Lock)

    def age_of(self, key: str) -> Age | None:
        """Of a write that was in doubt. Settling or waiting it out may not have told its outcome."""
        age = self._ages.get(key)
        return age if age and (key in self._open or age.seconds() < REMEMBERED_SECONDS) else None

    def add(self, key: str, age: Age, doubt: Doubt) -> None:
        for old in list(self._ages):
            if self.age_of(old):
                break
            self._ages.pop(old, None)
        self._ages[key] = age
        self._open[key] = doubt

    def close(self, key: str) -> None:
        """No try will be applied from now on."""
        if doubt := self._open.pop(key, None):
            doubt.repeat_began.get().set()

    def forget(self, key: str) -> None:
        """Its caller knows the outcome."""
        self.close(key)
        self._ages.pop(key, None)

    @contextmanager
    def sending(self, key: str, give_up_at: float) -> Iterator[None]:
        """A new write waits until those in doubt are settled. A repeat does not."""
        doubt = self._open.get(key)
        if doubt is None:
            self._settle_all(give_up_at)
            yield
            return
        doubt.repeated_in = os.getpid()
        doubt.repeat_began.get().set()
        try:
            yield
        finally:
            doubt.repeated_in = None

    def _settle_all(self, give_up_at: float) -> None:
        """Writes take effect in the order in which they start, so one that can no longer start holds up none."""
        if not (earlier := list(self._open)):
            return
        settling = self._settling.get()
        if not settling.acquire(timeout=max(0, give_up_at - time.monotonic())):
            raise UnavailableError(NOT_SENT)
        try:
            soon = None
            for key in earlier:
                doubt = self._open.get(key)
                while doubt and not doubt.is_passed(give_up_at):
                    if self._open.get(key) is doubt:
                        soon = soon or time.monotonic() + LAST_SETTLE_SECONDS
                        self._settle(key, doubt, soon, give_up_at)
                    doubt = self._open.get(key)
        finally:
            settling.release()

    def _settle(self, key: str, doubt: Doubt, soon: float, give_up_at: float) -> None:
        lapses_at = doubt.deadline + LATEST_START_SECONDS
        try:
            doubt.settle(min(max(lapses_at, soon), give_up_at))
        except TesseraError as failure:
            if key in self._open and time.monotonic() < lapses_at:
                raise UnavailableError(NOT_SENT) from failure
        if self._open.get(key) is doubt:
            self.close(key)

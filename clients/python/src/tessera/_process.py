import os
from collections.abc import Callable
from typing import Generic, TypeVar

T = TypeVar("T")


class PerProcess(Generic[T]):
    """What a forked child must not share: a socket would give it others' answers, and a lock may be held for good.

    It goes by the process id, since servers that fork in C run no hook of Python's.
    """

    def __init__(self, make: Callable[[], T]) -> None:
        self._make = make
        # A parent's value is kept, since its finalizer may need such a lock.
        self._by_pid: dict[int, T] = {}

    def get(self) -> T:
        pid = os.getpid()
        return self._by_pid[pid] if pid in self._by_pid else self._by_pid.setdefault(pid, self._make())

from typing import Any


class TesseraError(Exception):
    """The base of all that the client raises for a request that failed."""


class RefusedError(TesseraError):
    """The cluster said no, and would say so again. A write was not applied."""

    def __init__(self, status: int, problem: dict[str, Any]) -> None:
        super().__init__(status, problem)
        self.status = status
        self.problem = problem
        #: Such as `invalid_request`. Empty if the answer came from a proxy.
        self.code: str = problem.get("code", "")
        self.detail: str = problem.get("detail", "the answer is not a Tessera node's")

    def __str__(self) -> str:
        return f"{self.status} {self.code}: {self.detail}"


class UnavailableError(TesseraError):
    """No node served the request in time. A write was not applied."""


class OutcomeUnknownError(TesseraError):
    """The write may have been applied. Within ten minutes, repeat it with `key`, or settle that."""

    def __init__(self, key: str) -> None:
        super().__init__(key)
        self.key = key

    def __str__(self) -> str:
        cause = f": {self.__cause__}" if self.__cause__ else ""
        return f"the write with the key {self.key} may or may not have been applied{cause}"

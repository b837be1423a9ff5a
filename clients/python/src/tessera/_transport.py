"""One try of one request at one node."""

import json
import re
from collections.abc import Mapping
from datetime import date, datetime
from decimal import Decimal
from os import PathLike, fspath
from typing import Any

import urllib3
from urllib3.exceptions import ConnectTimeoutError, HTTPError

from tessera._errors import RefusedError

CONNECTIONS_PER_NODE = 64
MOST_NODES = 1000
WORD = re.compile(r"[!-~]+")


class NoAnswerError(Exception):
    """The node failed, stayed silent, or said what no node says."""

    def __init__(self, address: str, cause: Exception) -> None:
        super().__init__(f"no answer from {address}: {cause}")
        self.was_sent = not isinstance(cause, ConnectTimeoutError)  # A refused connection is one too.
        self.timed_out = isinstance(cause, urllib3.exceptions.ReadTimeoutError)


def encode(value: object) -> bytes:
    return json.dumps(value, allow_nan=False, separators=(",", ":"), default=_plain).encode()


def _plain(value: object) -> object:
    if isinstance(value, Decimal):
        number = int(value) if value == value.to_integral_value() else float(value)
        if Decimal(repr(number)) != value:
            raise ValueError(f"{value} has more digits than a float holds")
        return number
    if isinstance(value, datetime) and value.utcoffset() is None:
        raise ValueError(f"{value} has no time zone")
    if isinstance(value, date):
        return value.isoformat()
    if isinstance(value, Mapping):
        return dict(value)
    if hasattr(value, "tolist"):  # An array, a tensor or a number of numpy's, as models give them.
        return value.tolist()
    raise TypeError(f"a {type(value).__name__} cannot be sent as JSON")


class Transport:
    def __init__(self, key: str | None, ca: str | PathLike[str] | None) -> None:
        if key is not None and not WORD.fullmatch(key):
            raise ValueError("an API key is one word of printable ASCII")
        # A key is only ever sent over TLS.
        self._scheme = "http" if key is None and ca is None else "https"
        self.headers = {"Content-Type": "application/json"} | ({"Authorization": f"Bearer {key}"} if key else {})
        self._pools = urllib3.PoolManager(MOST_NODES, maxsize=CONNECTIONS_PER_NODE, ca_certs=ca and fspath(ca))

    def open(
        self, address: str, target: str, body: bytes | None, seconds: float, headers: Mapping[str, str] | None = None
    ) -> urllib3.BaseHTTPResponse:
        """Gives the response with its body unread. A request with no body is a GET."""
        # An export is taken as whole only at its last line, and a GET has no body for a proxy to drop.
        hazard = {"Tessera-Proxy-Safe": "bodies" if body is None else "exports"}
        try:
            return self._pools.request(
                "GET" if body is None else "POST",
                f"{self._scheme}://{address}{target}",
                body=body,
                headers={**self.headers, **hazard, **(headers or {})},
                timeout=seconds,
                retries=False,
                preload_content=False,
            )
        except HTTPError as cause:
            raise NoAnswerError(address, cause) from cause

    def send(self, address: str, target: str, body: bytes | None, seconds: float) -> Any:
        return answer_of(address, self.open(address, target, body, seconds))

    def close(self) -> None:
        self._pools.clear()


def answer_of(address: str, response: urllib3.BaseHTTPResponse) -> Any:
    """Reads the whole body, and raises a refusal."""
    try:
        if response.status == 200:
            return response.json()
        is_problem = response.headers.get("Content-Type", "").startswith("application/problem+json")
        raise RefusedError(response.status, response.json() if is_problem else {})
    except (HTTPError, ValueError) as cause:
        raise NoAnswerError(address, cause) from cause
    finally:
        release(response)


def release(response: urllib3.BaseHTTPResponse) -> None:
    """A connection whose answer was read to its end is back in its pool already."""
    response.close()
    response.release_conn()

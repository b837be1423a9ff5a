"""JSON in which a number that a float would change is a `Decimal`."""

import json
import math
import uuid
from collections.abc import Mapping
from datetime import date, datetime
from decimal import Decimal, InvalidOperation
from typing import Any

#: A float keeps any number of so many digits.
FLOAT_DIGITS = 15
LONG_DIGITS = 19
#: `json` has no hook for a number's digits, so they pass through it as a string between two of these.
UNQUOTE = uuid.uuid4().hex


def encode(value: object) -> bytes:
    text = _ENCODER.encode(value).replace(f'"{UNQUOTE}', "").replace(f'{UNQUOTE}"', "")
    return text.encode(errors="backslashreplace")  # That is JSON's own escape for half a surrogate pair.


def decode(text: bytes) -> Any:
    return _DECODER.decode(text.decode())


def _fraction_of(digits: str) -> float | Decimal:
    number = float(digits)
    if (len(digits) <= FLOAT_DIGITS and "e" not in digits.lower()) or repr(number) == digits:
        return number
    try:
        exact = Decimal(digits)
    except InvalidOperation:
        return math.nan  # Its exponent has over 18 digits. This cannot be written back in its place.
    return number if Decimal(repr(number)) == exact else exact


def _plain(value: object) -> object:
    if isinstance(value, Decimal):
        if not value.is_finite():
            raise ValueError(f"{value} cannot be sent as JSON")
        is_integer = value.adjusted() < LONG_DIGITS and value == value.to_integral_value()  # As a version must be.
        return int(value) if is_integer else f"{UNQUOTE}{value}{UNQUOTE}"
    if isinstance(value, datetime) and value.utcoffset() is None:
        raise ValueError(f"{value} has no time zone")
    if isinstance(value, date):
        return value.isoformat()
    if isinstance(value, Mapping):
        return dict(value)
    if hasattr(value, "tolist"):  # An array, a tensor or a number of numpy's, as models give them.
        return value.tolist()
    raise TypeError(f"a {type(value).__name__} cannot be sent as JSON")


_ENCODER = json.JSONEncoder(ensure_ascii=False, allow_nan=False, separators=(",", ":"), default=_plain)
_DECODER = json.JSONDecoder(parse_float=_fraction_of)

"""A client for Tessera. Start with `connect`."""

from tessera._client import Client, Session, connect
from tessera._errors import OutcomeUnknownError, RefusedError, TesseraError, UnavailableError
from tessera._export import Export
from tessera._types import Bucket, Change, Listing, Page, Rejection, Suggestions, Total, Written

__all__ = [
    "Bucket",
    "Change",
    "Client",
    "Export",
    "Listing",
    "OutcomeUnknownError",
    "Page",
    "RefusedError",
    "Rejection",
    "Session",
    "Suggestions",
    "TesseraError",
    "Total",
    "UnavailableError",
    "Written",
    "connect",
]

from typing import Any, NamedTuple, NotRequired, TypedDict

Listing = dict[str, Any]


class Change(NamedTuple):
    id: str
    #: None if the listing is deleted, or no longer passes the filters.
    listing: Listing | None


class Total(TypedDict):
    value: int
    exact: bool


class Bucket(TypedDict):
    value: Any
    count: int


class Page(TypedDict):
    """A search's answer. The request decides which of the optional members it has."""

    snapshot: int
    token: str
    hits: list[Listing]
    total: Total
    next: NotRequired[str]
    fallback: NotRequired[bool]
    facets: NotRequired[dict[str, list[Bucket]]]
    facet_totals: NotRequired[dict[str, Total]]
    distinct_total: NotRequired[Total]
    members: NotRequired[list[list[Listing]]]
    highlights: NotRequired[list[dict[str, list[str]]]]
    scores: NotRequired[list[dict[str, float] | None]]
    explanations: NotRequired[list[dict[str, Any]]]
    corrected: NotRequired[str]
    suggestions: NotRequired[list[str]]
    profile: NotRequired[dict[str, dict[str, int]]]


class Suggestions(TypedDict):
    snapshot: int
    token: str
    corrected: NotRequired[str]
    suggestions: list[str]


class Rejection(TypedDict):
    line: int
    code: str
    detail: str


class Written(TypedDict):
    seq: int
    token: str
    missing: list[str]
    dry_run: NotRequired[bool]
    stale: NotRequired[list[str]]
    matched: NotRequired[list[int]]
    spared: NotRequired[list[int]]
    rejected: NotRequired[list[Rejection]]

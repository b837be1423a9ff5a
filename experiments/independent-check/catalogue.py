"""The listings after a prefix of the writes, as docs/api.md, docs/versions.md and docs/conditional-writes.md define them."""

from collections import defaultdict
from dataclasses import dataclass, field

import filters
from workload import ADDED_FIELDS

HEADLINE = ["title", "brand"]
SEARCHED = [*HEADLINE, "description"]
INDEXED = [*SEARCHED, *ADDED_FIELDS, "seller", "category"]


@dataclass
class Versions:
    whole: int = -1  # Of the last put or delete.
    patched: dict[str, int] = field(default_factory=dict)  # Of each field that a later patch named.
    last_seen: dict = field(default_factory=dict)  # The listing when it was deleted.


class Catalogue:
    def __init__(self, schema: dict):
        self.schema = schema
        self.listings: dict[str, dict] = {}
        self.versions: dict[str, Versions] = defaultdict(Versions)
        self.ids_with: dict[str, dict[str, set[str]]] = {name: defaultdict(set) for name in INDEXED}
        self.synonyms: list[dict] = []
        self.synonyms_since = 0

    @property
    def added_fields(self) -> list[str]:
        return [name for name in ADDED_FIELDS if name in self.schema["fields"]]

    @property
    def searched(self) -> list[str]:
        return SEARCHED + self.added_fields

    @property
    def analysis(self) -> int:
        return self.schema.get("analysis", 1)

    def candidates(self, entries: dict):
        """Some ids, among which are all that pass the filter."""
        for name in ("seller", "category"):
            if isinstance(entries.get(name), str):
                return self.ids_with[name][entries[name]]
        return self.listings.keys() & entries["id"] if "id" in entries else self.listings

    def apply(self, operations: list[dict]) -> dict:
        """Returns what the batch's answer should hold beside its seq and token. Preconditions are left to `refuses`."""
        missing, stale, matched = [], [], []
        for operation in operations:
            verb = next(iter(operation))
            given = operation[verb]
            if verb.endswith("_where"):
                ids = [each for each in self.candidates(given) if filters.passes(self.schema, self.listings[each], given)]
                matched.append(len(ids))
                for each in ids:
                    self._change(verb.removesuffix("_where"), operation.get("set", {}) | {"id": each}, operation)
                continue
            if verb != "put" and given["id"] not in self.listings:
                missing.append(given["id"])
            if not self._change(verb, given, operation):
                stale.append(given["id"])
        versioned = any("version" in operation for operation in operations)
        return {"missing": missing} | ({"stale": stale} if versioned else {}) | ({"matched": matched} if matched else {})

    def refuses(self, operations: list[dict]) -> bool:
        """No client gives a precondition to a listing that an earlier line of the batch changes."""
        return not all(filters.passes(self.schema, self.listings.get(next(iter(operation.values()))["id"], {}), operation["if"])
                       for operation in operations if "if" in operation)

    def _change(self, verb: str, given: dict, operation: dict) -> bool:
        old = self.listings.get(given["id"], {})
        sums = {name: round(old.get(name, 0) + amount, 2) for name, amount in operation.get("add", {}).items()}
        return getattr(self, "_" + verb)(given["id"], given | sums, operation.get("version"))

    # Each of the next three returns False if the operation is stale.

    def _put(self, listing_id: str, given: dict, version: int | None) -> bool:
        if version is not None:
            versions = self.versions[listing_id]
            if version <= versions.whole:
                return False
            old = self.listings.get(listing_id, versions.last_seen)
            given = given | {name: old.get(name) for name, patched in versions.patched.items() if patched >= version}
            versions.whole = version
        self._set(listing_id, given)
        return True

    def _patch(self, listing_id: str, given: dict, version: int | None) -> bool:
        old = self.listings.get(listing_id)
        if version is not None:
            versions = self.versions[listing_id]
            if version <= versions.whole:
                return False
            given = {name: value for name, value in given.items() if name != "id" and version > versions.patched.get(name, -1)}
            if not given:
                return False
            if old is not None:
                versions.patched |= dict.fromkeys(given, version)
        if old is not None:
            self._set(listing_id, old | given)
        return True

    def _delete(self, listing_id: str, _: dict, version: int | None) -> bool:
        if version is not None:
            if version <= self.versions[listing_id].whole:
                return False
            self.versions[listing_id].whole = version
        if listing_id in self.versions and listing_id in self.listings:
            self.versions[listing_id].last_seen = self.listings[listing_id]
        self._set(listing_id, {})
        return True

    def _set(self, listing_id: str, listing: dict) -> None:
        old = self.listings.pop(listing_id, {})
        for name, ids_with in self.ids_with.items():
            before, after = old.get(name), listing.get(name)
            if before != after:
                for word in (before or "").lower().split():
                    ids_with[word].discard(listing_id)
                for word in (after or "").lower().split():
                    ids_with[word].add(listing_id)
        if listing:
            self.listings[listing_id] = {name: value for name, value in listing.items() if value is not None}

"""Whether a filter holds for a listing, from docs/search.md and docs/schema.md."""

import operator

BOUNDS = {"gt": operator.gt, "gte": operator.ge, "lt": operator.lt, "lte": operator.le}


def _listed(value) -> list:
    return value if isinstance(value, list) else [value]


def values(schema: dict, listing: dict, name: str) -> list:
    """What is indexed under that name. A value that does not fit its field's type is stored only."""
    if name.startswith("specs"):
        specs = {attribute: value for attribute, value in listing.get("specs", {}).items() if value}
        return _listed(specs.get(name.removeprefix("specs."), [])) if "." in name else list(specs)
    found = _listed(listing.get(name, 0 if name == "popularity" else []))
    if name == "weight" and schema["fields"][name]["type"] == "integer":
        return [value for value in found if value == int(value)]
    return found


def holds(schema: dict, listing: dict, name: str, wanted) -> bool:
    if name == "$not":
        return not passes(schema, listing, wanted)
    if name in ("$and", "$or"):
        return (all if name == "$and" else any)(passes(schema, listing, each) for each in wanted)
    had = values(schema, listing, name) if listing else []
    if isinstance(wanted, dict) and "exists" in wanted:
        return bool(had) == wanted["exists"]
    if isinstance(wanted, dict) and "all" in wanted:
        return bool(wanted["all"]) and all(each in had for each in wanted["all"])
    return any(all(BOUNDS[bound](value, to) for bound, to in each.items()) if isinstance(each, dict) else value == each
               for value in had for each in _listed(wanted))


def passes(schema: dict, listing: dict, entries: dict) -> bool:
    """An empty `listing` is one that does not exist."""
    return all(holds(schema, listing, *entry) for entry in entries.items())


def admitted(schema: dict, listing: dict, request: dict) -> bool:
    return passes(schema, listing, request.get("filter", {})) and not any(
        holds(schema, listing, *entry) for entry in request.get("exclude", {}).items())

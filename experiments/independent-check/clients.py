"""What each kind of client does, one round at a time. None of them judges an answer."""

import json
import random
import time
import uuid
from collections import deque
from urllib.parse import urlencode

import ballast
import workload
from caller import Caller
from exchange import Exchange

NOT_APPLIED = {"overloaded", "unavailable"}
RETRYABLE = NOT_APPLIED | {"too_stale", "lagging", "outcome_unknown", "internal_error", "no_answer", "cut"}
LAST_EXPORT = {"exclude": {"seller": ballast.SELLER}, "fresh": True}

# Shared by the clients of one process.
acknowledged: deque[Exchange] = deque(maxlen=20_000)
snapshots: deque[int] = deque(maxlen=4_000)


def ndjson(operations) -> bytes:
    return "\n".join(json.dumps(operation) for operation in operations).encode()


def persist(attempt, seconds: float) -> Exchange:
    deadline = time.monotonic() + seconds
    while (exchange := attempt()).code in RETRYABLE and time.monotonic() < deadline:
        time.sleep(0.1)
    return exchange


def write(caller: Caller, method: str, path: str, body: bytes, may_give_up=True) -> Exchange:
    """Half of the batches that are refused outright are dropped, so that it shows if one was applied."""
    key = uuid.uuid4().hex
    exchange = caller.call("write", method, path, body, key=key)
    if exchange.code in NOT_APPLIED and may_give_up and random.random() < 0.5:
        return exchange
    if not exchange.ok and exchange.code != "precondition_failed":
        exchange = persist(lambda: caller.call("write", method, path, body, key=key, node=caller.target.any_node()), 400)
    if exchange.ok:
        acknowledged.append(exchange)
    return exchange


def terms() -> dict:
    """Which snapshot a read asks for."""
    draw = random.random()
    if draw < 0.2:
        return {"fresh": True}
    if draw < 0.45 and acknowledged:
        return {"token": acknowledged[-1].json()["token"]}
    if draw < 0.6 and snapshots:
        return {"at": snapshots[-1 - int(len(snapshots) * random.random() ** 3)]}
    if draw < 0.63 and acknowledged:
        return {"at": acknowledged[-1].json()["seq"]}
    return {}


def get(caller: Caller, listing_id: str, members: dict) -> None:
    parameters = urlencode({name: "true" if value is True else value for name, value in members.items()})
    exchange = caller.call("search", "GET", f"/v1/listings/{listing_id}?{parameters}")
    if exchange.ok and "at" not in members and random.random() < 0.2:
        snapshots.append(exchange.json()["snapshot"])


def load(caller: Caller, ids: range) -> None:
    write(caller, "POST", "/v1/writes", ndjson({"put": workload.listing(f"b{n}")} for n in ids), may_give_up=False)


def add_own_fields(caller: Caller) -> None:
    """Then puts the only listings whose weights have fractions, which a re-index to whole numbers must stop finding by them."""
    persist(lambda: caller.call("admin", "PATCH", "/v1/config/schema", {"fields": workload.OWN_FIELDS}), 400)
    while "weight" not in configuration(caller, "/v1/config")["schema"]["fields"]:
        time.sleep(0.1)
    listings = (workload.listing(f"w{n}") | {"weight": n % 80 / 2} for n in range(2_000))
    write(caller, "POST", "/v1/writes", ndjson({"put": listing} for listing in listings), may_give_up=False)


def feed(caller: Caller, listings: int, size: int) -> None:
    write(caller, "POST", "/v1/writes", ndjson(workload.operation(workload.cold_id(listings)) for _ in range(size)))


def flood(caller: Caller, listings: int) -> None:
    write(caller, "POST", "/v1/writes", ballast.batch(listings))


def seller(caller: Caller) -> None:
    """Changes hot listings, in a batch or alone, and at once reads one of them on some node."""
    listing_id = workload.hot_id()
    first = workload.operation(listing_id)
    if random.random() < 0.3 and "add" not in first:
        verb = next(iter(first))
        path = f"/v1/listings/{listing_id}" + (f"?version={first['version']}" if "version" in first else "")
        exchange = write(caller, verb.upper(), path, b"" if verb == "delete" else json.dumps(first[verb]).encode())
    else:
        rest = [workload.operation(workload.hot_id()) for _ in range(random.randrange(12))]
        exchange = write(caller, "POST", "/v1/writes", ndjson([first, *rest]))
    if exchange.ok:
        get(caller, listing_id, random.choice([{"token": exchange.json()["token"]}, {"fresh": True}]))


def careless_seller(caller: Caller) -> None:
    """Writes once, with no key. Only the last exports read these receipts, and so tell which were applied."""
    caller.call("write", "POST", "/v1/writes", ndjson([{"put": {"id": "r" + uuid.uuid4().hex, "seller": workload.RECEIPT}}]))


def repeater(caller: Caller) -> None:
    """Repeats a batch of the last eight minutes, reuses its key, or sends a batch with one bad line."""
    old = acknowledged[random.randrange(len(acknowledged))] if acknowledged else None
    draw, other = random.random(), workload.operation(workload.hot_id())
    if draw < 0.1 or not old or old.sent < time.monotonic() - 480:
        bad = {"put": {"id": "invalid", "price": "free"}}
        caller.call("write", "POST", "/v1/writes", ndjson([other, bad]), key=uuid.uuid4().hex)
    elif draw < 0.3:
        caller.call("write", "POST", "/v1/writes", ndjson([other, {"put": workload.listing("reused")}]), key=old.key)
    else:
        caller.call("write", old.method, old.path, old.body, key=old.key)


def buyer(caller: Caller, listings: int) -> None:
    get(caller, workload.hot_id() if random.random() < 0.6 else workload.cold_id(listings), terms())


def basket(caller: Caller, listings: int) -> None:
    ids = [random.choice([workload.hot_id(), workload.cold_id(listings), f"l{random.randrange(4_000)}"]) for _ in range(random.randint(1, 60))]
    caller.call("search", "POST", "/v1/gets", {"ids": ids} | random.choice([{}, {"fields": ["price", "stock"]}]) | terms())


def shopper(caller: Caller) -> None:
    """Searches, and may turn pages on other nodes, now and then after a long wait."""
    request, first_terms = workload.search(), terms()
    if "q" in request and not (workload.either_release and "match" in request) and random.random() < 0.05:
        request["filter"][random.choice(workload.ADDED_FIELDS)] = workload.WORDS[:300]
    exchange = caller.call("search", "POST", "/v1/search", request | first_terms)
    while exchange.ok and "next" in exchange.json() and random.random() < 0.5:
        time.sleep(random.uniform(5, 25) if random.random() < 0.004 else 0.02)
        newest = random.random() < 0.2 and request.get("sort") != "relevance"  # Where that goes on in another window is not promised.
        page = request | {"after": exchange.json()["next"]} | ({"newest": True} if newest else {})
        exchange = persist(lambda: caller.call("search", "POST", "/v1/search", page), 1)


def typist(caller: Caller) -> None:
    """Searches at each letter of a last word."""
    before, last = random.choice(["", workload.word() + " "]), workload.word()
    request = {"prefix": True, "typos": random.random() < 0.3, "limit": 8, "fields": ["title"]}
    for length in range(2, len(last) + (last + " " != before)):
        caller.call("search", "POST", "/v1/search", request | {"q": before + last[:length]})


def page_of_searches(caller: Caller) -> None:
    """Sends several searches at once, and then turns all their pages at once on some node."""
    searches = [workload.search() for _ in range(random.randint(1, 5))]
    exchange = caller.call("search", "POST", "/v1/searches", {"searches": searches} | terms())
    results = exchange.json()["results"] if exchange.ok else []
    if pages := [search | {"after": result["next"]} for search, result in zip(searches, results) if "next" in result]:
        persist(lambda: caller.call("search", "POST", "/v1/searches", {"searches": pages}), 1)


def export(caller: Caller, request: dict, pace: int | None) -> None:
    """Goes on from the last cursor on any node, whether the node failed or the client hung up."""
    for _ in range(40):
        hang_up_after = random.randrange(100_000, 4_000_000) if random.random() < 0.3 else None
        exchange = caller.call("export", "POST", "/v1/export", request, pace=pace, hang_up_after=hang_up_after)
        if exchange.code not in RETRYABLE:
            return
        if cursors := [line["cursor"] for line in exchange.lines() if "cursor" in line]:
            request = request | {"after": cursors[-1]}
        time.sleep(0.2)


def exporter(caller: Caller) -> None:
    """Exports a query's matches, or one category in three parts at one snapshot."""
    if random.random() < 0.8 or not snapshots:
        return export(caller, workload.query() | terms(), None)
    request = {"filter": {"category": workload.VALUES["category"]()}, "fields": ["price", "stock"], "at": snapshots[-1]}
    for part in range(3):
        export(caller, request | {"part": [part, 3]}, None)


def slow_exporter(caller: Caller, listings: int) -> None:
    """Takes about 30 s over the whole catalogue."""
    export(caller, {"exclude": workload.UNCHECKED}, listings * 10)


def configuration(caller: Caller, path: str) -> dict | None:
    exchange = persist(lambda: caller.call("search", "GET", path + "?fresh=true"), 400)
    return exchange.json() if exchange.ok else None


def synonym_editor(caller: Caller) -> None:
    """`if_since` keeps a try that was held up from landing after later rules. The read after it learns the seq."""
    if current := configuration(caller, "/v1/config/synonyms"):
        change = {"synonyms": workload.synonyms(), "if_since": current["since"]}
        persist(lambda: caller.call("admin", "PUT", "/v1/config/synonyms", change), 400)
        configuration(caller, "/v1/config/synonyms")


def schema_editor(caller: Caller, fields: int) -> None:
    """Adds the next field, once the last is in force."""
    current = configuration(caller, "/v1/config")
    if current and not current["adding"]:
        if left := [name for name in workload.ADDED_FIELDS[:fields] if name not in current["schema"]["fields"]]:
            change = {"fields": {left[0]: {"type": "keyword", "searched": True}}}
            persist(lambda: caller.call("admin", "PATCH", "/v1/config/schema", change), 400)


def reindexer(caller: Caller) -> None:
    """Gives `weight` its other type under analysis 2, or goes back to analysis 1, once the last re-index is in force."""
    current = configuration(caller, "/v1/config")
    if current and not current["reindex"]:
        whole = current["schema"]["fields"]["weight"]["type"] == "integer"
        change = {"fields": {"weight": workload.OWN_FIELDS["weight"] if whole else {"type": "integer"}}}
        change = random.choice([change, change | {"analysis": 2}, {"analysis": 1}])
        persist(lambda: caller.call("admin", "POST", "/v1/config/reindex", change), 400)


def intruder(caller: Caller) -> None:
    """Asks for more than its key allows."""
    too_low = ["", "not-a-key", "search", "export", "write"]
    roles, method, path, body = random.choice([
        (too_low[:2], "GET", "/v1/listings/p1", b""),
        (too_low[:2], "POST", "/v1/search", {}),
        (too_low[:2], "GET", "/metrics", b""),
        (too_low[:3], "POST", "/v1/export", {}),
        (too_low[:3], "POST", "/v1/backup", {}),
        (too_low[:4], "POST", "/v1/writes", {"put": {"id": "intruder"}}),
        (too_low[:4], "DELETE", "/v1/listings/p1", b""),
        (too_low, "PUT", "/v1/config/synonyms", {"synonyms": []}),
        (too_low, "POST", "/v1/cluster/handover", {}),
    ])
    caller.call(random.choice(roles), method, path, body)


def watcher(caller: Caller) -> None:
    caller.call("search", "GET", "/v1/status")
    caller.call("search", "GET", "/v1/storage")
    path = random.choice(["/v1/config", "/v1/config/synonyms"])
    caller.call("search", "GET", path + (f"?at={snapshots[-1]}" if snapshots and random.random() < 0.5 else ""))


def auditor(caller: Caller) -> None:
    """Ends the record with the configuration, and the whole catalogue from every node."""
    for path in ("/v1/config", "/v1/config/synonyms"):
        configuration(caller, path)
    for node in caller.target.nodes:
        persist(lambda: caller.call("export", "POST", "/v1/export", LAST_EXPORT, node=node), 90)
    configuration(caller, "/v1/config")

"""The clients whose writes depend on what the listings hold: sums, preconditions and writes by filter."""

import random
import time
import uuid

import workload
from caller import Caller
from clients import NOT_APPLIED, RETRYABLE, acknowledged, ndjson, terms, write
from workload import COUNTERS, COUNTER_STOCK, VALUES

LOT = 4_000  # Above the size from which a patch of text is indexed ahead.
ABSENT = {"id": {"exists": False}}


def _batch(caller: Caller, *operations: dict, may_give_up=True):
    return write(caller, "POST", "/v1/writes", ndjson(operations), may_give_up)


def load_counters(caller: Caller) -> None:
    """No other client's write selects these, since they have no category and a seller of their own."""
    _batch(caller, *({"put": {"id": each, "seller": "counter", "stock": COUNTER_STOCK, "price": 0}} for each in COUNTERS), may_give_up=False)


def trader(caller: Caller) -> None:
    """Moves stock from one counter to another, if the first has it.

    A 412 does not rule out that an unanswered try commits later, so a batch that had one is repeated until it commits.
    """
    (source, target), amount = random.sample(COUNTERS, 2), random.randint(1, COUNTER_STOCK)
    body = ndjson([{"patch": {"id": target}, "add": {"stock": amount}},
                   {"patch": {"id": source}, "add": {"stock": -amount}, "if": {"stock": {"gte": amount}}}])
    key, in_doubt, deadline = uuid.uuid4().hex, False, time.monotonic() + 400
    while not (exchange := caller.call("write", "POST", "/v1/writes", body, key=key)).ok and time.monotonic() < deadline:
        in_doubt |= exchange.code in RETRYABLE - NOT_APPLIED
        if not in_doubt:
            return
        if exchange.code == "precondition_failed":  # The other traders may have stopped, so this one gathers the stock itself.
            _gather(caller, source)
        time.sleep(0.1)
    acknowledged.append(exchange)


def _gather(caller: Caller, target: str) -> None:
    """Takes 1 from each other counter, which may leave it below 0."""
    others = [each for each in COUNTERS if each != target]
    _batch(caller, {"patch_where": {"id": others}, "add": {"stock": -1}}, {"patch": {"id": target}, "add": {"stock": len(others)}})


def repricer(caller: Caller) -> None:
    """Raises a counter's price if it is still what was read. Prices only rise, so a try that was held up cannot commit after a 412."""
    counter = random.choice(COUNTERS[:2])
    exchange = caller.call("search", "GET", f"/v1/listings/{counter}")
    if exchange.ok:
        price = exchange.json()["listing"]["price"]
        _batch(caller, {"patch": {"id": counter, "price": round(price + 0.01, 2)}, "if": {"price": price}})


def claimant(caller: Caller) -> None:
    """Races the others to create a listing, and only the winner's change by filter may show. Nobody deletes a claim."""
    claim = {"put": {"id": f"o{int(time.time() * 2)}", "seller": "counter", "note": caller.name}, "if": ABSENT}
    _batch(caller, _by_filter({"seller": VALUES["seller"]()}), claim)


def bookkeeper(caller: Caller) -> None:
    caller.call("search", "POST", "/v1/gets", {"ids": COUNTERS} | terms())


def _by_filter(selected: dict) -> dict:
    draw = random.random()
    if draw < 0.15:
        operation = {"delete_where": selected | {"stock": {"lte": 1}}}
    elif draw < 0.4:
        operation = {"patch_where": selected, "add": workload.amounts()}
    else:
        operation = {"patch_where": selected, "set": {name: value for name, value in workload.changes("").items() if name != "id"}}
    return operation | ({"version": workload.version()} if random.random() < 0.2 else {})


def shopkeeper(caller: Caller) -> None:
    """Changes a seller's listings or some hot ones by filter, between lines whose effect the filter must see."""
    ids = [workload.hot_id() for _ in range(20)]
    lines = [workload.operation(random.choice(ids)) for _ in range(random.randrange(4))]
    for _ in range(random.randint(1, 2)):
        lines.append(_by_filter(workload.entries(1) | random.choice([{"seller": VALUES["seller"]()}, {"id": ids}])))
    _batch(caller, *random.sample(lines, len(lines)))


def wholesaler(caller: Caller) -> None:
    """Lists a lot, changes it and some whole categories while the feeds go on changing those, and deletes it. One change must get a 412."""
    lot = {"seller": "lot"}
    for first in range(0, LOT, 1_000):
        _batch(caller, *({"put": workload.listing(f"l{n}") | lot} for n in range(first, first + 1_000)))
    categories = {"category": [VALUES["category"]() for _ in range(4)]}
    _batch(caller, {"patch_where": lot, "set": {"brand": VALUES["brand"]()}, "add": {"stock": 1}})
    _batch(caller, {"patch_where": lot, "set": {"title": VALUES["title"]()}}, {"delete": {"id": COUNTERS[0]}, "if": ABSENT})
    _batch(caller, {"patch_where": categories, "add": workload.amounts()})
    name = random.choice(["tags", "specs"])
    _batch(caller, {"patch_where": categories, "set": {name: VALUES[name]()}}, workload.operation(workload.hot_id()))
    _batch(caller, {"delete_where": lot} | ({"version": workload.version()} if random.random() < 0.3 else {}))

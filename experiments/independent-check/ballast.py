"""Updates at a rate that the checker could not replay. Each batch must take one seq, but no read finds its listings."""

import json
import random
from functools import cache

BATCH, SHELVES = 1000, 100
SELLER = "ballast"
LETTERS = str.maketrans("0123456789", "cfhjqvwxyz")  # No checked word has any of these.
STAND_IN = b"ballast"  # What the record has in place of a batch.


def _text(least: int, most: int) -> str:
    return " ".join(str(100 + int(50_000 ** random.random())).translate(LETTERS) for _ in range(random.randint(least, most)))


def _put(listing_id: str) -> dict:
    return {"put": {"id": listing_id, "title": _text(4, 10), "description": _text(15, 45), "brand": _text(1, 1), "seller": SELLER,
                    "category": _text(1, 1), "price": random.randrange(20_000) / 100, "stock": random.randrange(50),
                    "popularity": random.uniform(0, 750)}}


def _operation(listing_id: str) -> dict:
    draw = random.random()
    if draw < 0.7:
        return {"patch": {"id": listing_id, **random.choice([{"price": random.randrange(20_000) / 100}, {"stock": random.randrange(50)}])}}
    return _put(listing_id) if draw < 0.98 else {"delete": {"id": listing_id}}


def _template(make, numbers) -> bytes:
    return "\n".join(json.dumps(make(f"x{number}-@")) for number in numbers).encode()


def first_load(listings: int):
    for first in range(0, listings // SHELVES, BATCH):
        template = _template(_put, range(first, first + BATCH))
        yield from (template.replace(b"@", b"%d" % shelf) for shelf in range(SHELVES))


@cache
def templates(listings: int) -> list[bytes]:
    return [_template(_operation, random.choices(range(listings // SHELVES), k=BATCH)) for _ in range(200)]


def batch(listings: int) -> bytes:
    return random.choice(templates(listings)).replace(b"@", b"%d" % random.randrange(SHELVES))

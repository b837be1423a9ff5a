"""manual.py RELEASE DIR BASE_PORT: runs the requests and commands of 0.5.0's manual, and prints what they give.

Run it for two releases, and compare the output. Tokens, cursors and times are blanked.
"""

import json
import os
import pathlib
import random
import re
import subprocess
import sys

from rig import ENV, call, run, write

RELEASE, DIRECTORY, BASE = sys.argv[1], pathlib.Path(sys.argv[2]), int(sys.argv[3])
MANUAL = pathlib.Path(__file__).resolve().parents[2] / "journal/manual-0.5.0"
PAGES = "search matching ranking conditional-writes api versions monitoring".split()
COMMANDS = """
tessera import products.csv --to $NODE --map sku=id --map manufacturer=brand
tessera search red kettle --to $NODE --filter 'price<50' --facets brand
tessera search kettle --to $NODE --sort price:asc --limit 3 --facets brand,tags --count --json
tessera import ranks.csv --patch --to $NODE
tessera export catalogue.ndjson.gz --to $NODE && zcat catalogue.ndjson.gz | sort | sha256sum
tessera export --to $NODE -q kettle --parts 2 | sort | sha256sum
tessera import catalogue.ndjson.gz --to $NODE
tessera schema add colour --type keyword --searched --to $NODE
tessera schema add grams --type integer --to $NODE
tessera export --misfits grams --to $NODE | sed 's/"heavy"/900/' | tessera import - --patch --to $NODE
tessera reindex --to $NODE
tessera reindex --schema changes.json --to $NODE
tessera schema show --to $NODE
tessera schema cancel --to $NODE
tessera synonyms show --to $NODE | tee rules.json && tessera synonyms set rules.json --to $NODE
tessera set --to $NODE --pin-lease 20s --max-lag 6s --max-pin-age 6m --max-pinned-bytes auto --keep-deletes 48h
tessera status --json --wait 1m --to $NODE >/dev/null
tessera handover --to $NODE >/dev/null
tessera remove nobody --to $NODE
tessera recover --accept-data-loss --to $NODE
tessera backup take --to $NODE --dir backups --keep 7 --max-rate 100MiB
tessera backup verify --dir backups
tessera export --to $NODE | sort | sha256sum
tessera cluster down --dir shop
tessera secrets create secrets && tessera secrets ca secrets > ca.pem
tessera secrets add secrets web --role search --origin https://shop.example --rate 500 --scope '{"stock": {"gt": 0}}' --fields title,description,brand,category,tags,price,popularity,colour
tessera secrets add secrets shop-2027 --role search && tessera secrets revoke secrets search
tessera cluster up --dir restored --from backups --base-port ${NODE#*:} --secrets secrets >/dev/null
tessera export --to $NODE --secrets secrets | sort | sha256sum
curl --cacert ca.pem -H "Authorization: Bearer $(tessera secrets key secrets web)" "https://$NODE/v1/search?q=kettle&limit=2"
""".strip().splitlines()


def shell(script):
    more = {
        "NODE": f"localhost:{BASE}",
        "PATH": f"{RELEASE}/bin:{os.environ['PATH']}",
        "TRACEPARENT": f"00-{'1' * 32}-{'2' * 16}-01",
    }
    helpers = 'curl() { command curl -sS -w " <%{http_code}>\\n" "$@"; sleep 0.5; }; uuidgen() { echo $RANDOM$RANDOM; }\n'
    done = subprocess.run(
        ["bash", "-o", "pipefail", "-c", helpers + script],
        cwd=DIRECTORY,
        env=ENV | more,
        text=True,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
    )
    output = re.sub(r'"(token|next|cursor)": ?"[^"]*"', r'"\1":""', done.stdout)
    output = re.sub(r"in [\d.]+ m?s( \([^)]*\))?", "", output).replace("},{", "},\n{")
    print("$", script.strip(), f"\n{output}exit {done.returncode}", flush=True)


def listing(rng, i):
    kinds = "kettle,kettlebell,denim shorts,accent chair,bicycle,sofa,tv stand".split(",")
    return {
        "id": f"a{i}",
        "title": f"{rng.choice(['Red', 'Blue', 'Stainless steel'])} {rng.choice(kinds)}",
        "brand": rng.choice(["Acme", "Bolt"]),
        "category": rng.choice(["kitchen", "home", "garden"]),
        "seller": rng.choice(["s7", "s42", "s1"]),
        "condition": rng.choice(["new", "used"]),
        "tags": rng.sample(["gift", "boxed", "sale"], 2),
        "price": rng.randrange(100, 6000) / 100,
        "stock": rng.randrange(5),
        "popularity": rng.randrange(1000),
        "created": f"2026-01-{rng.randrange(1, 29):02}T00:00:00Z",
        "specs": {"material": rng.choice(["leather", "steel"])},
        "place": [52 + rng.randrange(100) / 100, 13.4],
        "free_shipping": rng.random() < 0.5,
        "grams": rng.choice([100, 200, "heavy"]),
    }


DIRECTORY.mkdir()
(DIRECTORY / "products.csv").write_text("sku,title,manufacturer,price\np1,Red kettle,Acme,19.99\np2,Blue mug,Bolt,4.50\n")
(DIRECTORY / "ranks.csv").write_text("id,popularity\np1,5000\n")
(DIRECTORY / "changes.json").write_text(
    '{"fields": {"title": {"type": "text", "headline": true, "language": "de"}, "price": {"type": "decimal", "places": 3}}}'
)
try:
    run(RELEASE, "cluster", "up", "--dir", DIRECTORY / "shop", "--base-port", BASE)
    fields = {"specs": {"type": "attributes"}, "place": {"type": "point"}, "free_shipping": {"type": "boolean"}}
    call(BASE, "PATCH", "/v1/config/schema", {"fields": fields})
    run(RELEASE, "schema", "add", "specs", "--type", "attributes", "--to", f"localhost:{BASE}")
    rng = random.Random(1)
    write([BASE], [{"put": listing(rng, i)} for i in range(600)] + [{"patch": {"id": "a1", "stock": 3}}])
    shell('curl "$NODE/v1/search?fresh=true&limit=0"')
    for page in PAGES:
        for block in re.findall(r"(?s)```\w*\n(.*?)```", (MANUAL / f"{page}.md").read_text()):
            if block.startswith("curl"):
                shell(block)
            elif block.startswith(('{"q"', '{"filter"')):
                shell(f"curl $NODE/v1/search -d '{block}'")
            elif block.startswith('{"restore"'):
                shell(f"curl $NODE/v1/writes --data-binary '{block}'")
    for line in (
        '{"patch": {"id": "a9", "sale": 7}}',
        *['{"patch": {"id": "a9", "sale": 8}, "add": {"stock": -1}, "if": {"$stored": {"sale": 7}}}'] * 2,
        '{"delete_where": {"id": ["a1", "a2"]}, "forget": true}\n{"put": {"id": "a1", "title": "Kettle"}}',
    ):
        shell(f"curl $NODE/v1/writes --data-binary '{line}'")
    for path in ("/v1/status", "/v1/cluster", "/v1/config", "/v1/storage", "/v1/config/synonyms"):
        print(path, *sorted(set(re.findall(r'"(\w+)":', json.dumps(call(BASE, "GET", path)[1])))), sep="\n")
    shell("curl $NODE/metrics | grep '^# TYPE' | sort")
    for command in COMMANDS:
        shell(command)
finally:
    for name in ("shop", "restored"):
        shell(f"tessera cluster down --dir {name}")

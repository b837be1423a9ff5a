#!/usr/bin/env python3
"""wands_variants.py RELEASE WANDS PORT: nDCG of WANDS as products, and cut into 1 to 12 variants each under `distinct`.

WANDS is a folder with product.csv.xz, query.csv.xz and label.csv.xz of github.com/wayfair/WANDS. See journal/variants.md.
"""
import collections, csv, http.client, json, lzma, math, os, random, subprocess, sys, tempfile

release, wands, port = sys.argv[1], sys.argv[2], int(sys.argv[3])
csv.field_size_limit(1 << 30)
GAIN = {"Exact": 2, "Partial": 1, "Irrelevant": 0}
SCHEMA = {"rank": "popularity", "fields": {
    "title": {"type": "text", "headline": True}, "description": {"type": "text"},
    "product": {"type": "keyword"}, "shop": {"type": "keyword"}, "popularity": {"type": "number"}}}


def rows(name):
    return csv.DictReader(lzma.open(f"{wands}/{name}.csv.xz", "rt", encoding="utf-8", newline=""), delimiter="\t")


def ndcg(ids, known, depth):
    def dcg(gains):
        return sum(gain / math.log2(i + 2) for i, gain in enumerate(gains[:depth]))
    ideal = dcg(sorted(known.values(), reverse=True))
    return dcg([known.get(i, 0) for i in ids]) / ideal if ideal else 0.0


def post(path, body):
    connection.request("POST", path, body.encode())
    answer = connection.getresponse()
    data = json.load(answer)
    if answer.status != 200:
        raise RuntimeError(data)
    return data


labels = collections.defaultdict(dict)
for row in rows("label"):
    known = labels[row["query_id"]]
    known[row["product_id"]] = max(GAIN[row["label"]], known.get(row["product_id"], 0))
queries = {row["query_id"]: row["query"] for row in rows("query")}
draw, listings = random.Random(1), []
for row in rows("product"):
    product = {"product": row["product_id"], "title": row["product_name"], "description": row["product_description"],
               "popularity": float(row["rating_count"] or 0)}
    listings.append({**product, "id": row["product_id"] + "-", "shop": "products"})
    for variant in range(draw.choice([1, 1, 1, 1, 1, 2, 3, 4, 5, 6, 12])):
        listings.append({**product, "id": f"{row['product_id']}-{variant}", "shop": "variants"})

with tempfile.TemporaryDirectory() as work:
    with open(f"{work}/schema.json", "w") as out:
        json.dump(SCHEMA, out)
    cluster, env = [f"{release}/bin/tessera", "cluster"], {"TESSERA_JAVA_OPTS": "-Xmx1g", **os.environ}
    subprocess.run([*cluster, "up", "--dir", f"{work}/c", "--replicas", "1", "--base-port", str(port), "--schema", f"{work}/schema.json"],
                   check=True, env=env, stdout=subprocess.DEVNULL)
    try:
        connection = http.client.HTTPConnection("127.0.0.1", port)
        for start in range(0, len(listings), 2000):
            token = post("/v1/writes", "\n".join(json.dumps({"put": each}) for each in listings[start:start + 2000]))["token"]
        for shop, more in (("products", {}), ("variants", {"distinct": "product"})):
            search = {"preset": "shopper", "scope": {"shop": shop}, "limit": 48, "fields": ["product"], "token": token, "wait_ms": 10000, **more}
            found = {q: [hit["product"] for hit in post("/v1/search", json.dumps({"q": text, **search}))["hits"]] for q, text in queries.items()}
            means = [sum(ndcg(found[q], labels[q], depth) for q in queries) / len(queries) for depth in (10, 48)]
            print(f"{sum(each['shop'] == shop for each in listings)} {shop}: nDCG@10 {means[0]:.4f}, @48 {means[1]:.4f}")
    finally:
        subprocess.run([*cluster, "down", "--dir", f"{work}/c"], env=env, stdout=subprocess.DEVNULL)

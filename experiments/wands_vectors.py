#!/usr/bin/env python3
"""wands_vectors.py RELEASE WANDS PORT NAME=PRODUCTS,QUERIES...: nDCG@10 with and without vectors, through a cluster.

WANDS is a folder with product.csv.xz, query.csv.xz and label.csv.xz of github.com/wayfair/WANDS. Each model has two files of
384 little-endian floats for each product and for each query. Points are chosen on the even query ids, and figures are of the
odd ones. It needs numpy and the Python client. See journal/vectors.md.
"""
import base64, collections, csv, json, lzma, math, subprocess, sys, tempfile, time, urllib.request

import numpy as np
import tessera

release, wands, port = sys.argv[1:4]
MODELS = {name: [np.fromfile(file, "<f4").reshape(-1, 384) for file in files.split(",")]
          for name, files in (each.split("=") for each in sys.argv[4:])}
GAIN = {"Exact": 2, "Partial": 1, "Irrelevant": 0}
TEXT = {"type": "text", "language": "en"}
SCHEMA = {"rank": "popularity", "fields": {
    "title": {**TEXT, "headline": True}, "kind": {"type": "keyword", "headline": True}, "path": TEXT, "description": TEXT,
    "features": TEXT, "popularity": {"type": "number"}, **{name: {"type": "vector", "dimensions": 384} for name in MODELS}}}
csv.field_size_limit(1 << 30)


def rows(name):
    return list(csv.DictReader(lzma.open(f"{wands}/{name}.csv.xz", "rt", encoding="utf-8", newline=""), delimiter="\t"))


def ndcg(ids, known):
    def dcg(gains):
        return sum(gain / math.log2(i + 2) for i, gain in enumerate(gains[:10]))
    ideal = dcg(sorted(known.values(), reverse=True))
    return dcg([known.get(each, 0) for each in ids]) / ideal if ideal else 0


def listing(n, row):
    return {"id": row["product_id"], "title": row["product_name"], "description": row["product_description"],
            "kind": [kind for kind in row["product_class"].split("|") if kind], "path": row["category hierarchy"],
            "features": " ; ".join(dict.fromkeys(each.partition(":")[2].strip() for each in row["product_features"].split("|"))),
            "popularity": float(row["rating_count"] or 0),
            **{name: base64.b64encode(products[n]).decode() for name, (products, _) in MODELS.items()}}


def recalls():
    metrics = urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics").read().decode()
    return [line for line in metrics.splitlines() if line.startswith("tessera_vector_recall")]


queries, labels = rows("query"), collections.defaultdict(dict)
for row in rows("label"):
    known = labels[row["query_id"]]
    known[row["product_id"]] = max(GAIN[row["label"]], known.get(row["product_id"], 0))
odd = np.array([int(query["query_id"]) % 2 == 1 for query in queries])


def marks(shop, model=None, words=True, **similar):
    def ids(n, query):
        search = {"q": query["query"], "preset": "shopper"} if words else {"score": "similar"}
        if model:
            search["similar"] = {"field": model, "vector": MODELS[model][1][n], **similar}
        return [hit["id"] for hit in shop.search(limit=10, fields=[], **search)["hits"]]
    return np.array([ndcg(ids(n, query), labels[query["query_id"]]) for n, query in enumerate(queries)])


def report(name, found, base):
    gains = (found - base)[odd]
    low, high = np.percentile(np.random.default_rng(0).choice(gains, (4000, len(gains))).mean(1), [2.5, 97.5])
    print(f"{name:36} {found[odd].mean():.3f} {gains.mean():+.3f} ({low:+.3f} to {high:+.3f})", flush=True)


with tempfile.TemporaryDirectory() as work:
    with open(f"{work}/schema.json", "w") as file:
        json.dump(SCHEMA, file)
    cluster = [f"{release}/bin/tessera", "cluster"]
    subprocess.run([*cluster, "up", "--dir", f"{work}/c", "--replicas=1", "--base-port", port, "--schema", file.name], check=True)
    try:
        with tessera.connect(f"127.0.0.1:{port}") as shop:
            puts = [{"put": listing(n, row)} for n, row in enumerate(rows("product"))]
            for first in range(0, len(puts), 1000):
                shop.write(puts[first:first + 1000])
            while len(recalls()) < len(MODELS):  # Each has a codebook then.
                time.sleep(1)
            print(*recalls(), sep="\n")
            base = marks(shop)
            report("words alone", base, base)
            for model in MODELS:
                report(f"{model} alone", marks(shop, model, words=False), base)
                runs = {points: marks(shop, model, points=points) for points in (50, 100, 200, 400, 1000)}
                best = max(runs, key=lambda points: runs[points][~odd].mean())
                for points, found in runs.items():
                    report(f"{model} {points} points{', chosen' * (points == best)}", found, base)
                report(f"{model} {best} points, exact", marks(shop, model, points=best, effort="all"), base)
                report(f"{model} {best} points, limit 20", marks(shop, model, points=best, limit=20), base)
                report(f"{model} {best} points, limit 0", marks(shop, model, points=best, limit=0), base)
    finally:
        subprocess.run([*cluster, "down", "--dir", f"{work}/c"])

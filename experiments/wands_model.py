#!/usr/bin/env python3
"""wands_model.py RELEASE WANDS PORT OUT: trains on half of WANDS's queries, and measures the other half through a cluster.

WANDS is a folder with product.csv.xz, query.csv.xz and label.csv.xz of github.com/wayfair/WANDS. The models are left in OUT.
It needs numpy, lightgbm and xgboost. See journal/own-ranking.md.
"""
import collections, csv, http.client, json, lzma, math, os, random, subprocess, sys, tempfile, uuid

import lightgbm
import numpy as np
import xgboost

release, wands, port, out = sys.argv[1], sys.argv[2], int(sys.argv[3]), sys.argv[4]
csv.field_size_limit(1 << 30)
GAIN = {"Exact": 2, "Partial": 1, "Irrelevant": 0}
SCHEMA = {"rank": "popularity", "fields": {
    "title": {"type": "text", "headline": True}, "description": {"type": "text"}, "popularity": {"type": "number"},
    "rating": {"type": "number"}, "reviews": {"type": "integer"}, "title_words": {"type": "integer"}}}
PARTS = ["relevance", "words", "headline", "whole_word", "exact_form", "adjacent", "title_share", "rank"]
FIELDS = ["popularity", "rating", "reviews", "title_words"]
FEATURES = ", ".join([*PARTS, *FIELDS, "params.query_words"])


def rows(name):
    return csv.DictReader(lzma.open(f"{wands}/{name}.csv.xz", "rt", encoding="utf-8", newline=""), delimiter="\t")


def ndcg(ids, known):
    def dcg(gains):
        return sum(gain / math.log2(i + 2) for i, gain in enumerate(gains[:10]))
    ideal = dcg(sorted(known.values(), reverse=True))
    return dcg([known.get(i, 0) for i in ids]) / ideal if ideal else 0.0


def send(method, path, body):
    connection = http.client.HTTPConnection("127.0.0.1", port)
    connection.request(method, path, body.encode(), {"Idempotency-Key": str(uuid.uuid4())} if "config" in path else {})
    answer = connection.getresponse()
    data = json.load(answer)
    if answer.status != 200:
        raise RuntimeError(data)
    return data


def search(q, **more):
    return send("POST", "/v1/search", json.dumps({
        "q": queries[q], "params": {"query_words": len(queries[q].split())}, "scores": True, "fields": FIELDS,
        "fresh": True, "wait_ms": 10000, **more}))


def features(q, answer):
    """Each scored hit's id, score and features."""
    return [(hit["id"], score["score"], [score.get(part, score["score"]) for part in PARTS]
             + [hit.get(name, np.nan) for name in FIELDS] + [len(queries[q].split())])
            for hit, score in zip(answer["hits"], answer["scores"]) if score]


def fit(library, some, leaves=31, monotone=False, on_top=False, products=True):
    """200 trees. A product with no label counts as irrelevant. On top, they learn what to add to relevance / 100."""
    x = np.array([row for q in some for _, _, row in windows[q]], dtype=float)
    y = [labels[q].get(product, 0) for q in some for product, _, _ in windows[q]]
    groups = [len(windows[q]) for q in some if windows[q]]
    if not products:
        x[:, len(PARTS):] = 0
    if library == "xgboost":
        data = xgboost.DMatrix(x, y)
        data.set_group(groups)
        model = xgboost.train({"objective": "rank:ndcg", "ndcg_exp_gain": False, "eta": 0.03, "max_depth": 6, "seed": 1}, data, 200)
        return model, lambda x: model.predict(xgboost.DMatrix(x), output_margin=True)
    settings = {"objective": "lambdarank", "label_gain": [0, 1, 2], "learning_rate": 0.01 if on_top else 0.03, "num_leaves": leaves,
                "min_data_in_leaf": 100, "verbose": -1, "seed": 1}
    if monotone:
        settings["monotone_constraints"] = [1] * len(PARTS) + [0] * (len(FIELDS) + 1)
    model = lightgbm.train(settings, lightgbm.Dataset(x, y, group=groups, init_score=x[:, 0] / 100 if on_top else None), 200)
    return model, lambda x: model.predict(x, raw_score=True) + (x[:, 0] / 100 if on_top else 0)


def best_settings(half):
    """By three-fold cross-validation within the training half."""
    def quality(settings):
        total = 0
        for fold in range(3):
            _, predict = fit("lightgbm", [q for i, q in enumerate(half) if i % 3 != fold], **settings)
            for q in (q for q in half[fold::3] if windows[q]):
                scores = predict(np.array([row for _, _, row in windows[q]], dtype=float))
                total += ndcg([windows[q][i][0] for i in np.argsort(-scores, kind="stable")], labels[q])
        return total
    return max(({"leaves": 4, "monotone": True, "on_top": on_top, "products": products}
                for on_top in (False, True) for products in (False, True)), key=quality)


labels = collections.defaultdict(dict)
for row in rows("label"):
    known = labels[row["query_id"]]
    known[row["product_id"]] = max(GAIN[row["label"]], known.get(row["product_id"], 0))
queries = {row["query_id"]: row["query"] for row in rows("query")}
listings = [{"id": row["product_id"], "title": row["product_name"], "description": row["product_description"],
             "popularity": float(row["rating_count"] or 0), "title_words": len(row["product_name"].split()),
             "rating": float(row["average_rating"]) if row["average_rating"] else None,
             "reviews": int(float(row["review_count"])) if row["review_count"] else None} for row in rows("product")]
order = sorted(queries)
random.Random(1).shuffle(order)
halves = order[:len(order) // 2], order[len(order) // 2:]

with tempfile.TemporaryDirectory() as work:
    with open(f"{work}/schema.json", "w") as file:
        json.dump(SCHEMA, file)
    cluster, env = [f"{release}/bin/tessera", "cluster"], {"TESSERA_JAVA_OPTS": "-Xmx1g", **os.environ}
    subprocess.run([*cluster, "up", "--dir", f"{work}/c", "--replicas", "1", "--base-port", str(port), "--schema", f"{work}/schema.json"],
                   check=True, env=env, stdout=subprocess.DEVNULL)
    try:
        for start in range(0, len(listings), 2000):
            send("POST", "/v1/writes", "\n".join(json.dumps({"put": each}) for each in listings[start:start + 2000]))
        answers = {q: search(q, preset="shopper", limit=300) for q in queries}
        windows = {q: features(q, answers[q]) for q in queries}
        usual = {q: ndcg([hit["id"] for hit in answers[q]["hits"]], labels[q]) for q in queries}
        for name, library, suffix in (("lightgbm", "lightgbm", "txt"), ("xgboost", "xgboost", "json"), ("small", "lightgbm", "txt")):
            gains = []
            for n, (half, other) in enumerate((halves, halves[::-1])):
                path = f"{out}/{name}-{n}.{suffix}"
                settings = best_settings(half) if name == "small" else {}
                model, predict = fit(library, half, **settings)
                model.save_model(path)
                with open(path) as file:
                    send("PUT", "/v1/config/models?name=ltr", file.read())
                send("PATCH", "/v1/config/ranking", json.dumps({"presets": {"learnt": {
                    "preset": "shopper", "score": f"models.ltr({FEATURES})" + (" + relevance / 100" if settings.get("on_top") else ""),
                    "params": {"query_words": 2}}}}))
                found = {q: search(q, preset="learnt", limit=10) for q in other}
                scored = [hit for q in other for hit in features(q, found[q])]
                error = np.abs(predict(np.array([row for _, _, row in scored], dtype=float)) - [score for _, score, _ in scored]).max()
                own = {q: ndcg([hit["id"] for hit in found[q]["hits"]], labels[q]) for q in other}
                gains += [own[q] - usual[q] for q in other]
                print(f"{name} {settings}, {len(other)} held-out queries: nDCG@10 {np.mean(list(own.values())):.4f}, "
                      f"the preset's {np.mean([usual[q] for q in other]):.4f}; "
                      f"{len(scored)} scores differ from the library's by at most {error:.1e}", flush=True)
            print(f"{name}, both halves: gain {np.mean(gains):+.4f}, standard error {np.std(gains) / math.sqrt(len(gains)):.4f}", flush=True)
    finally:
        subprocess.run([*cluster, "down", "--dir", f"{work}/c"], env=env, stdout=subprocess.DEVNULL)

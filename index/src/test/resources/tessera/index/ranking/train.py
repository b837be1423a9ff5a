"""Trains the models beside this file, and records what their libraries predict.

Run it here, with numpy, scikit-learn, lightgbm and xgboost. The files are of LightGBM 4.7.0 and XGBoost 3.4.2.
"""
import json

import lightgbm
import numpy as np
import xgboost

random = np.random.default_rng(1)


def listings(count):
    """A share, a price, a count, a signed number and a time in seconds. Some lack two of them."""
    x = np.column_stack([
        random.integers(0, 1001, count) / 1000,
        random.integers(1, 20000, count) / 100,
        random.integers(0, 6, count),
        random.normal(0, 2, count).round(1),
        1.7e9 + random.integers(0, 4000, count),
    ])
    x[random.random(count) < 0.2, 1] = np.nan
    x[random.random(count) < 0.1, 2] = np.nan
    return x


x = listings(2000)
worth = (2 * x[:, 0] - np.nan_to_num(x[:, 1], nan=-40) / 150 + np.nan_to_num(x[:, 2], nan=-2) / 4
         + np.abs(x[:, 3]) / 2 + (x[:, 4] - 1.7e9) / 3000 + random.normal(0, 0.3, len(x)))
grades = np.digitize(worth, np.quantile(worth, [0.5, 0.8, 0.95]))
queries = [20] * 100

asked = listings(150)
asked[random.random(asked.shape) < 0.05] = np.nan  # Also where training met no missing value.

trained = {}
for name, objective, labels in [("ranker", "lambdarank", grades), ("regressor", "regression", worth)]:
    model = lightgbm.train({"objective": objective, "num_leaves": 12, "verbose": -1, "seed": 1},
                           lightgbm.Dataset(x, labels, group=queries), 8)
    model.save_model(f"lightgbm-{name}.txt")
    trained[f"lightgbm-{name}.txt"] = lambda rows, model=model: model.predict(rows, raw_score=True)
for name, objective, labels in [("ranker", "rank:ndcg", grades), ("regressor", "reg:squarederror", worth),
                                ("classifier", "binary:logistic", grades > 1)]:
    data = xgboost.DMatrix(x, labels)
    if name == "ranker":
        data.set_group(queries)
    model = xgboost.train({"objective": objective, "max_depth": 4, "seed": 1}, data, 6)
    model.save_model(f"xgboost-{name}.json")
    trained[f"xgboost-{name}.json"] = lambda rows, model=model: model.predict(xgboost.DMatrix(rows), output_margin=True)
# What the scikit-learn interface predicts once it has loaded the file. The second stops early, and has two trees a round.
# The third has splits at -Infinity.
for name, options in [("dropout", {"n_estimators": 6, "rate_drop": 0.4}),
                      ("stopped", {"n_estimators": 50, "early_stopping_rounds": 2, "num_parallel_tree": 2, "subsample": 0.7}),
                      ("monotone", {"n_estimators": 4, "max_depth": 5, "monotone_constraints": (1, 1, 1, -1, 1)})]:
    model = xgboost.XGBRegressor(**{"max_depth": 2, "random_state": 1, **options})
    model.fit(x, worth, eval_set=[(x, (worth + worth.mean()) / 2)], verbose=False).save_model(f"xgboost-{name}.json")
    model = xgboost.XGBRegressor()
    model.load_model(f"xgboost-{name}.json")
    trained[f"xgboost-{name}.json"] = lambda rows, model=model: model.predict(rows, output_margin=True)

with open("predictions.json", "w") as out:
    json.dump({"rows": [[None if np.isnan(value) else value for value in row] for row in asked.tolist()],
               "models": {name: predict(asked).tolist() for name, predict in trained.items()}},
              out, separators=(",", ":"))
    out.write("\n")

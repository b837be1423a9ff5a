// Drives a cluster through a client whose types are generated from the file that the cluster serves.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import createClient from "openapi-fetch";
import type { components, paths } from "./api.js";
import { Contract } from "./contract.js";

type Schemas = components["schemas"];

const baseUrl = process.env.TESSERA_URL;
const api = createClient<paths>({
  baseUrl,
  querySerializer: { array: { style: "form", explode: false } },
});
const contract = new Contract(await (await fetch(`${baseUrl}/openapi.yaml`)).text());
api.use(contract.checks);

const fresh = { fresh: true, wait_ms: 30_000 };

const newKey = () => ({ "Idempotency-Key": randomUUID() });

async function ok<T>(call: Promise<{ data?: T; error?: unknown }>): Promise<T> {
  const { data, error } = await call;
  assert(data !== undefined, JSON.stringify(error));
  return data;
}

function write(operations: Schemas["Operation"][], key: string) {
  return api.POST("/v1/writes", {
    params: { header: { "Idempotency-Key": key } },
    headers: { "Content-Type": "application/x-ndjson" },
    body: operations.map((operation) => JSON.stringify(operation)).join("\n"),
    bodySerializer: (lines) => lines,
  });
}

test("a batch is applied once", async () => {
  const batch = Array.from({ length: 1500 }, (_, n) => ({
    put: { id: n, title: "Red kettle", brand: n < 500 ? "Acme" : "Bolt", price: n },
  }));
  const first = await ok(write([...batch, { delete: { id: "absent" } }], "load"));
  assert.deepEqual(first.missing, ["absent"]);
  assert.deepEqual(await ok(write([...batch, { delete: { id: "absent" } }], "load")), first);
  assert.equal((await write([{ patch: { id: 1, stock: 1 } }], "load")).error?.code, "key_reused");
});

test("a key is settled", async () => {
  const settle = (key: string) => api.POST("/v1/writes/settle", { params: { header: { "Idempotency-Key": key } } });
  assert.deepEqual((await ok(settle("load"))).missing, ["absent"]);
  assert.equal((await settle("late")).error?.code, "settled");
  assert.equal((await write([{ delete: { id: 1 } }], "late")).error?.remembered, true);
});

test("a feed's offset only rises", async () => {
  const raise = (offset: number, leader_epoch: number) => ok(api.POST("/v1/offsets", { body: { offsets: [{ log: 7, offset, leader_epoch }] } }));
  await raise(30, 2);
  assert.deepEqual((await raise(0, 3)).offsets, [{ log: 7, offset: 30, leader_epoch: 2 }]);
});

test("one listing is put, patched, read and deleted", async () => {
  const path = { id: "mug/é 1" };
  await ok(api.PUT("/v1/listings/{id}", { params: { path, header: newKey() }, body: { ...path, title: "Mug", stock: 1 } }));
  const { token } = await ok(api.PATCH("/v1/listings/{id}", { params: { path }, body: { ...path, stock: 2 } }));
  const query = { token, wait_ms: 30_000, fields: ["stock", "price"] };
  const found = await ok(api.GET("/v1/listings/{id}", { params: { path, query } }));
  assert.deepEqual(found.listing, { id: path.id, stock: 2 });

  await ok(api.DELETE("/v1/listings/{id}", { params: { path, query: path, header: newKey() } }));
  const gone = await api.GET("/v1/listings/{id}", { params: { path, query: fresh } });
  assert.equal(gone.error?.code, "not_found");
});

test("what is typed is completed", async () => {
  const query = { q: "red ke", limit: 1, ...fresh };
  assert.deepEqual((await ok(api.POST("/v1/suggest", { body: query }))).suggestions, ["red kettle"]);
  assert.deepEqual((await ok(api.GET("/v1/suggest", { params: { query } }))).suggestions, ["red kettle"]);
  assert((await api.OPTIONS("/v1/suggest")).response.ok);
});

test("a listing is named by a parameter", async () => {
  const params = { query: { id: "shop//1" } };
  await ok(api.PUT("/v1/listings", { params: { ...params, header: newKey() }, body: { stock: 1 } }));
  await ok(api.PATCH("/v1/listings", { params, body: { stock: 2 } }));
  const found = await ok(api.GET("/v1/listings", { params: { query: { ...params.query, ...fresh } } }));
  assert.deepEqual(found.listing, { id: "shop//1", stock: 2 });
  assert.deepEqual((await ok(api.DELETE("/v1/listings", { params: { ...params, header: newKey() } }))).missing, []);
});

test("a search pages, counts and facets", async () => {
  const body: Schemas["SearchRequest"] = {
    q: "rad kettel",
    prefix: true,
    typos: true,
    match: "most",
    synonyms: false,
    filter: { brand: ["Acme"], price: { gte: 10 } },
    exclude: { id: 499 },
    sort: "price:desc",
    limit: 1,
    fields: ["price"],
    count_up_to: "all",
    facet_limit: 5,
    facets: [
      { field: "brand", ignore_own_filter: true },
      { field: "price", ranges: [{ lt: 100 }, 200] },
      "seller",
    ],
    ...fresh,
  };
  const page = await ok(api.POST("/v1/search", { body }));
  assert.deepEqual(page.hits, [{ id: "498", price: 498 }]);
  assert.deepEqual(page.total, { value: 489, exact: true });
  assert.deepEqual(page.facets?.price, [
    { value: { lt: 100 }, count: 90 },
    { value: 200, count: 1 },
  ]);
  const next = await ok(api.POST("/v1/search", { body: { ...body, after: page.next, newest: true } }));
  assert.equal(next.hits[0]?.id, "497");

  const query = { q: "kett", prefix: true, limit: 2, facets: ["brand"], at: page.snapshot };
  assert.equal((await ok(api.GET("/v1/search", { params: { query } }))).hits.length, 2);
  const cheap = { filter: JSON.stringify({ price: { lt: 10 } }), count_up_to: "all" as const, at: page.snapshot };
  assert.equal((await ok(api.GET("/v1/search", { params: { query: cheap } }))).total.value, 10);
  const refused = await api.POST("/v1/search", { body: { sort: "title:asc" } });
  assert.equal(refused.error?.code, "invalid_request");
});

test("several searches share a snapshot", async () => {
  const searches = [{ q: "kettle", limit: 1 }, { limit: 0, facets: ["brand"], count_up_to: 2000 }];
  const { results } = await ok(api.POST("/v1/searches", { body: { searches, ...fresh } }));
  assert.equal(results[0]?.hits.length, 1);
  assert.deepEqual(results[1]?.facets?.brand?.[0], { value: "Bolt", count: 1000 });
});

test("a page of results", async () => {
  const body = { sort: ["price:desc", "best_match"], distinct: "brand", count_distinct: true, offset: 1, ...fresh };
  assert.equal((await ok(api.POST("/v1/search", { body }))).hits.length, 1);
  const got = await ok(api.POST("/v1/gets", { body: { ids: ["498", "none", 497], ...fresh } }));
  assert.deepEqual([got.listings.map(({ id }) => id), got.missing], [["498", "497"], ["none"]]);
});

test("a ranking that is steered and shown", async () => {
  const boosts = [{ filter: { price: 7 }, points: 5 }];
  const scoring = { sort: "relevance", window: 10, weights: { rank: 0 }, boosts, scores: true };
  const body = { q: "kettle", ...scoring, pinned: ["9"], highlight: ["title"], explain: [9, "none"], ...fresh };
  const page = await ok(api.POST("/v1/search", { body }));
  assert.deepEqual([page.hits[0]?.id, page.scores?.[0], page.scores?.[1]?.words], ["9", null, 1]);
  assert.match(page.highlights?.[0]?.title?.[0] ?? "", /<mark>kettle<\/mark>/i);
  assert.deepEqual(page.explanations?.map(({ matches }) => matches), [true, false]);
});

test("an export goes on from its cursor", async () => {
  const lines = async (body: Schemas["ExportRequest"]): Promise<Schemas["ExportLine"][]> => {
    const text = await ok(api.POST("/v1/export", { body, parseAs: "text" }));
    return text.trim().split("\n").map((line) => JSON.parse(line));
  };
  const whole = await lines({ part: [0, 1], ...fresh });
  assert.deepEqual(whole.at(-1), { done: true, count: 1500 });
  const after = whole.flatMap((line) => ("cursor" in line ? [line.cursor] : []))[0];
  assert.deepEqual((await lines({ part: [0, 1], after })).at(-1), { done: true, count: 500 });
});

test("the configuration is read and changed", async () => {
  await ok(api.PATCH("/v1/config/limits", { body: { max_lag_ms: 7000 } }));
  const config = await ok(api.GET("/v1/config", { params: { query: fresh } }));
  assert.equal(config.limits.max_lag_ms, 7000);
  assert.equal(config.schema.fields.price?.type, "decimal");
  const fields = { price: { type: "decimal", places: 2 } };
  await ok(api.PATCH("/v1/config/schema", { body: { fields } }));
  await ok(api.DELETE("/v1/config/adding", { params: { header: newKey() } }));
  await ok(api.POST("/v1/config/reindex", { body: { fields } }));
  await ok(api.DELETE("/v1/config/reindex", { params: { header: newKey() } }));
  const { error } = await api.POST("/v1/config/codebooks", { body: { field: "price" } });
  assert.equal(error?.code, "invalid_request");
});

test("synonyms change at one snapshot", async () => {
  const before = await ok(api.GET("/v1/config/synonyms", { params: { query: fresh } }));
  const synonyms = [{ from: "boiler", to: "kettle" }];
  const { token } = await ok(api.PUT("/v1/config/synonyms", { body: { synonyms, if_since: before.since } }));
  const hits = async (terms: { token?: string; at?: number }) =>
    (await ok(api.POST("/v1/search", { body: { q: "boilers", limit: 1, ...terms } }))).hits.length;
  assert.equal(await hits({ token }), 1);
  assert.equal(await hits({ at: before.snapshot }), 0);
});

test("a shop stores its own ranking", async () => {
  const file = ["tree", "version=v4", "num_tree_per_iteration=1", "max_feature_idx=0", "Tree=0", "split_feature=0",
    "threshold=12", "decision_type=2", "left_child=-1", "right_child=-2", "leaf_value=7 3", "end of trees"];
  const model = { params: { query: { name: "cheap" }, header: newKey() }, headers: { "Content-Type": "text/plain" } };
  await ok(api.PUT("/v1/config/models", { ...model, body: file.join("\n"), bodySerializer: (text) => text }));
  const before = await ok(api.GET("/v1/config/ranking", { params: { query: fresh } }));
  assert.equal(before.models?.cheap?.features, 1);
  const body = {
    presets: { b: { preset: "shopper", score: "params.k * models.cheap(0)", params: { k: 1 }, scores: true } },
    rules: { sale: { contains: "kettles", pinned: [{ id: 499, position: 2 }] } },
    if_since: before.since,
  };
  const { token } = await ok(api.PATCH("/v1/config/ranking", { body }));
  const search: Schemas["SearchRequest"] = {
    q: "kettle",
    preset: "b",
    params: { k: 2 },
    boosts: [{ field: "brand", values: { Acme: 5 }, candidates: 3 }],
    candidates: [{ sort: "price:desc", positions: [3] }],
    spread: { field: "seller", max: 3 },
    limit: 4,
    token,
  };
  const page = await ok(api.POST("/v1/search", { body: search }));
  assert.deepEqual(page.scores?.map((each) => each?.score), [14, undefined, undefined, 14]);
  assert.equal(page.hits[1]?.id, "499");
  await ok(api.PATCH("/v1/config/ranking", { params: { header: newKey() }, body: { rules: { sale: null } } }));
});

test("a backup's files are read", async () => {
  const { id, files, listings } = await ok(api.POST("/v1/backup"));
  assert.equal(listings, 1500);
  const body = { id, file: files[0]!.name, offset: 0, length: 4 };
  const bytes = await ok(api.POST("/v1/backup/read", { body, parseAs: "arrayBuffer" }));
  assert.equal(bytes.byteLength, 4);
  await ok(api.POST("/v1/backup/end", { body: { id } }));
});

test("an operator watches the cluster and moves its primary", async () => {
  assert((await ok(api.GET("/health/live"))).live);
  assert((await ok(api.GET("/health/ready"))).ready);
  assert((await ok(api.OPTIONS("/"))).ready);
  assert((await api.OPTIONS("/v1/search")).response.ok);
  assert((await api.OPTIONS("/v1/searches")).response.ok);
  const { listings, partitions } = await ok(api.GET("/v1/status"));
  assert(partitions === 1 ? listings === 1500 : listings > 0 && listings < 1500);
  assert((await ok(api.GET("/v1/storage"))).segments.length > 0);
  assert.match(await ok(api.GET("/metrics", { parseAs: "text" })), /tessera_listings/);
  assert.match(await ok(api.GET("/openapi.yaml", { parseAs: "text" })), /^openapi/);

  assert.equal((await ok(api.POST("/v1/cluster/source"))).partitions, partitions);
  assert.equal((await ok(api.POST("/v1/cluster/promote"))).promotions, 0);
  const needless = await api.POST("/v1/cluster/recover", { body: { accept_data_loss: true } });
  assert.equal(needless.error?.code, "invalid_request");
  const unknown = await api.POST("/v1/cluster/remove", { body: { name: "nobody" } });
  assert.equal(unknown.error?.code, "not_found");
  const { nodes } = await ok(api.GET("/v1/cluster"));
  const successor = nodes.find((node) => node.role === "standby")!.name;
  const moved = await ok(api.POST("/v1/cluster/handover", { body: { successor } }));
  assert.equal(moved.primary, successor);
});

test("every operation in the file was used", () => {
  assert.deepEqual(contract.unusedOperations(), []);
});

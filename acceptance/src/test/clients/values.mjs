// What the JavaScript client makes of values that a puppet's JSON cannot say. It needs no cluster.
import assert from "node:assert/strict";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { connect } from "tessera-client";

const sent = [];
let listings = "";
const client = await connect("node:1", {
  discover: false,
  fetch: async (_, request) => {
    sent.push(request.body);
    return new Response(`{"seq":1,"snapshot":1,"token":"written","listings":[${listings}]}`);
  },
});

class Money {
  #amount;
  constructor(amount) {
    this.#amount = amount;
  }
  valueOf() {
    return this.#amount;
  }
}
class Owned {
  #seller = "s1";
  stock = 0;
  get seller() {
    return this.#seller;
  }
}

for (const widened of [
  { delete_where: { seller: () => "s1", stock: 0 } },
  { delete_where: { seller: Symbol("s1"), stock: 0 } },
  { delete_where: { [Symbol("or")]: [{ seller: "s1" }], stock: 0 } },
  { delete_where: Object.assign(Object.create({ seller: "s1" }), { stock: 0 }) },
  { delete_where: Object.defineProperty({ stock: 0 }, "seller", { value: "s1" }) },
  { delete_where: new Owned() },
  { delete_where: { toJSON: () => ({ seller: undefined, stock: 0 }) } },
  { delete_where: { seller: { toJSON: () => undefined }, stock: 0 } },
  { delete_where: { $or: [Promise.resolve({ seller: "s1" })], stock: 0 } },
  { delete_where: { $not: { seller: new Array(1) }, stock: 0 } },
  { delete_where: { stock: 0 }, at_most: () => 1 },
  { delete: { id: "a" }, version: Date.now },
  { delete: { id: "a" }, if: new URLSearchParams("seller=s1") },
  Object.assign(Object.create({ if: { stock: 0 } }), { delete: { id: "a" } }),
  { put: { id: "a", price: () => 5 } },
  { patch: { id: "a", created: new Date(NaN) } },
  { patch: { id: "a", created: { toJSON: () => null } } },
  { patch: { id: "a", price: new Number(NaN) } },
  { patch: { id: "a", note: Promise.resolve("red") } },
  { patch: { id: "a", vector: new Float32Array([NaN]) } },
  { delete_where: { seller: "s1", price: new Money(3) } },
  { patch: { id: "a", price: 1 }, if: new Money(3) },
  { delete_where: { seller: undefined, stock: 0 } },
  { delete_where: { stock: 0 }, at_most: undefined },
  { delete_where: { stock: 0, id: new Set(["a"]) } },
  { patch_where: { $or: [{ price: { gte: 1, lt: undefined } }] }, set: { stock: 0 } },
  { delete: { id: "a" }, if: { seller: undefined, stock: 0 } },
  { delete: { id: "a" }, if: { $stored: { owner: undefined } } },
]) {
  await assert.rejects(client.write([widened]), TypeError);
  await assert.rejects(client.dryRun([widened]), TypeError);
}
for (const changes of [new Map([["stock", 1]]), Promise.resolve({ stock: 1 }), Object.create({ stock: 1 }), undefined]) {
  await assert.rejects(client.patch("a", changes), TypeError);
}
for (const filter of [{ seller: () => "s1" }, new Owned(), { [Symbol("or")]: [] }]) {
  await assert.rejects(client.search({ filter }), TypeError);
  await assert.rejects(client.export({ filter }), TypeError);
}
assert.deepEqual(sent, []);

class Product {
  id = "a";
  created = new Date(0);
  vector = new Float32Array([0.5]);
  describe = () => this.id;
}
await client.put(new Product());
assert.equal(sent.pop(), '{"put":{"id":"a","created":"1970-01-01T00:00:00.000Z","vector":[0.5]}}');
await client.patch("a", { toJSON: () => ({ stock: 1 }) });
assert.equal(sent.pop(), '{"patch":{"stock":1,"id":"a"}}');
await client.write([{ delete_where: runInNewContext("({ stock: { lt: 1 } })"), at_most: 5n }]);
assert.equal(sent.pop(), '{"delete_where":{"stock":{"lt":1}},"at_most":5}');

await client.write([{ patch: { id: "a", price: undefined }, version: undefined, if: undefined }]);
assert.equal(sent.pop(), '{"patch":{"id":"a"}}');

await client.search({ after: null });
await client.searchMany([{ after: null }]).catch(() => undefined);
await client.get("a", { at: null, token: null });
assert.deepEqual(
  sent.map((body) => JSON.parse(body).token),
  ["written", "written", "written"],
);

// A long decimal still counts as a number, and a number that a double keeps is a plain one.
listings = '{"id":"1.234567890123456789","price":1.234567890123456789,"score":0.30000000000000004,"big":1.0000000000000000E20}';
const { id, price, score, big } = await client.get("a");
assert.deepEqual([id, `${price}`, price.toFixed(2), score, big], [id, id, "1.23", 0.1 + 0.2, 1e20]);

// Text takes about its own size, also beside such a decimal.
setFlagsFromString("--expose-gc");
const collect = runInNewContext("gc");
listings = `{"id":"a","price":1.234567890123456789,"note":"${"kettle ".repeat(10_000)}"}`;
collect();
const before = process.memoryUsage().heapUsed;
const kept = [];
for (let i = 0; i < 100; i++) kept.push(await client.get("a"));
collect();
const bytesPerCharacter = (process.memoryUsage().heapUsed - before) / (kept.length * listings.length);
assert.ok(bytesPerCharacter < 3, `${bytesPerCharacter} bytes a character`);

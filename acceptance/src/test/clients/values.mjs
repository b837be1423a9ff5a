// What the JavaScript client makes of undefined and null, which a puppet's JSON cannot say. It needs no cluster.
import assert from "node:assert/strict";
import { connect } from "tessera-client";

const sent = [];
const client = await connect("node:1", {
  discover: false,
  fetch: async (_, request) => {
    sent.push(request.body);
    return Response.json({ seq: 1, snapshot: 1, token: "written", listings: [] });
  },
});

for (const widened of [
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
assert.deepEqual(sent, []);

await client.write([{ patch: { id: "a", price: undefined }, version: undefined, if: undefined }]);
assert.equal(sent.pop(), '{"patch":{"id":"a"}}');

await client.search({ after: null });
await client.searchMany([{ after: null }]).catch(() => undefined);
await client.get("a", { at: null, token: null });
assert.deepEqual(
  sent.map((body) => JSON.parse(body).token),
  ["written", "written", "written"],
);

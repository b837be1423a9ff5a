// The machine sleeps for ten minutes after a write's first try. Only its wall clock shows that.
import assert from "node:assert/strict";
import { OutcomeUnknownError, connect } from "tessera-client";

const woken = Date.now() + 600_000;
const shop = await connect(process.argv[2], {
  discover: false,
  async fetch(url, request) {
    const response = await fetch(url, request);
    if (response.status === 504) Date.now = () => woken;
    return response;
  },
});
await assert.rejects(shop.put({ id: "a" }), OutcomeUnknownError);

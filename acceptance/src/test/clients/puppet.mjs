// Has the JavaScript client do what each line of the input says. Puppet.java describes the lines.
import { createInterface } from "node:readline";
import { parse, stringify } from "lossless-json";
import { OutcomeUnknownError, RefusedError, UnavailableError, connect } from "tessera-client";

let client, listings;

const orders = {
  async connect({ address, key, write_timeout_s }) {
    client = await connect(address, { key, readTimeoutMs: 90_000, writeTimeoutMs: 1000 * write_timeout_s });
  },
  write: ({ operations, key }) => client.write(operations, { key }),
  dry_run: ({ operations }) => client.dryRun(operations),
  settle: ({ key }) => client.settle(key),
  get: ({ id, token }) => (token ? client.session(token) : client).get(id),
  async export({ since }) {
    const started = await (since ? client.changes(since) : client.export());
    listings = started[Symbol.asyncIterator]();
    return started.token;
  },
  async take({ count }) {
    const ids = [];
    while (ids.length < count) {
      const { done, value } = await listings.next();
      if (done) break;
      ids.push(value.id);
    }
    return ids;
  },
};

function describe(failure) {
  if (failure instanceof RefusedError) return { failure: failure.code };
  if (failure instanceof UnavailableError) return { failure: "unavailable" };
  if (failure instanceof OutcomeUnknownError) return { failure: "unknown", key: failure.key };
  throw failure;
}

for await (const line of createInterface({ input: process.stdin })) {
  const order = parse(line, null, (text) => (/^\d{16,}$/.test(text) ? BigInt(text) : Number(text)));
  console.log(stringify(await orders[order.do](order).then((result) => ({ result: result ?? null }), describe)));
}

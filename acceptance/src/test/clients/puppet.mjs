// Has the JavaScript client do what each line of the input says. Puppet.java describes the lines.
import { createInterface } from "node:readline";
import { OutcomeUnknownError, RefusedError, UnavailableError, connect } from "tessera-client";

let client, session, started, items;

function begin(exported) {
  started = exported;
  items = started[Symbol.asyncIterator]();
  return started.token;
}

const orders = {
  async connect({ addresses, key, discover, read_timeout_s = 90, write_timeout_s = 90 }) {
    const timeouts = { readTimeoutMs: 1000 * read_timeout_s, writeTimeoutMs: 1000 * write_timeout_s };
    client = session = await connect(addresses, { key, discover, ...timeouts });
  },
  close: async () => started?.close(),
  session: async ({ token }) => void (session = client.session(token)),
  token: async () => session.token,
  write: ({ operations, key }) => session.write(operations, { key }),
  dry_run: ({ operations }) => session.dryRun(operations),
  settle: ({ key, first_try_ms }) => session.settle(key, first_try_ms && new Date(first_try_ms)),
  get: ({ id, token }) => (token ? client.session(token) : session).get(id),
  put_back: async ({ id }) => session.put({ ...(await session.get(id)) }),
  search: async ({ request }) => (await session.search(request)).snapshot,
  export: ({ request }) => session.export(request).then(begin),
  changes: ({ since }) => session.changes(since).then(begin),
  async take({ count }) {
    const ids = [];
    while (ids.length < count) {
      const { done, value } = await items.next();
      if (done) break;
      ids.push(value.id);
    }
    return ids;
  },
};

function describe(failure) {
  if (failure instanceof RefusedError) return { failure: failure.code ?? "" };
  if (failure instanceof UnavailableError) return { failure: "unavailable" };
  if (failure instanceof OutcomeUnknownError) return { failure: "unknown", key: failure.key };
  return { failure: failure instanceof TypeError ? "misuse" : failure.stack };
}

// On their way through JSON, bigints are strings that end in n.
function parse(line) {
  const revive = (_, value) => (typeof value === "string" && /^\d+n$/.test(value) ? BigInt(value.slice(0, -1)) : value);
  return JSON.parse(line.replace(/(?<=":)\d{16,}/g, '"$&n"'), revive);
}

function stringify(answer) {
  const replace = (_, value) => (typeof value === "bigint" ? `${value}n` : value);
  return JSON.stringify(answer, replace).replace(/"(\d+)n"/g, "$1");
}

for await (const line of createInterface({ input: process.stdin })) {
  const order = parse(line);
  orders[order.do](order)
    .then((result) => ({ result: result ?? null }), describe)
    .then((outcome) => console.log(stringify({ ...outcome, number: order.number })));
}
process.exit();

import { type Cluster, NOTHING, isFinal } from "./cluster.js";
import { RefusedError, UnavailableError } from "./errors.js";
import { encode } from "./json.js";
import { type Exchange, NoAnswerError } from "./transport.js";
import type { Listing, Problem } from "./types.js";

const FIRST_SILENCE_MS = 2000;
const PIN_RENEWAL_MS = 1000;

export type Line =
  { snapshot: number; token: string } | Item | { cursor: string } | { done: true } | { error: Problem };
export type Item = { listing: Listing } | { deleted: string };

/** The part of an export that one node sends. */
interface Leg {
  snapshot: number;
  token: string;
  exchange: Exchange;
  lines: AsyncGenerator<Line, never>;
}

/**
 * Every match of one snapshot, each once. It is read once, and ends only when it is whole. When its node fails, it goes
 * on from another. Leaving its loop closes it.
 */
export class Export<T> implements AsyncIterable<T> {
  readonly snapshot: number;
  /** The `since` of the next changes, once all of this export has been applied. */
  readonly token: string;
  readonly #request: Record<string, unknown>;
  #leg: Leg;
  #isUsed = false;
  #isClosed = false;

  private constructor(
    private readonly cluster: Cluster,
    request: object,
    first: Leg,
    private readonly itemOf: (line: Item) => T,
  ) {
    this.snapshot = first.snapshot;
    this.token = first.token;
    this.#leg = first;
    this.#request = { ...request, fresh: undefined, token: undefined, at: first.token };
  }

  static async start<T>(cluster: Cluster, request: object, itemOf: (line: Item) => T): Promise<Export<T>> {
    return new Export(cluster, request, await open(cluster, request, FIRST_SILENCE_MS), itemOf);
  }

  async *[Symbol.asyncIterator](): AsyncGenerator<T, void> {
    if (this.#isUsed) throw new TypeError("an export is read once");
    this.#isUsed = true;
    // A slow reader may be minutes behind its socket, and so learn late that its node has died.
    let renewedAt = performance.now();
    try {
      for await (const page of this.#pages()) {
        for (const line of page) {
          this.#requireOpen();
          yield this.itemOf(line);
          if (performance.now() - renewedAt > PIN_RENEWAL_MS) {
            await this.cluster.read("/v1/search", { ...NOTHING, at: this.token }).catch(() => undefined);
            renewedAt = performance.now();
          }
        }
      }
    } finally {
      this.close();
    }
  }

  /** Lets the cluster reclaim the snapshot. */
  close(): void {
    this.#isClosed = true;
    this.#leg.exchange.close();
  }

  #requireOpen(): void {
    if (this.#isClosed) throw new TypeError("the export was closed before its end");
  }

  /** Lines are held back until the next cursor, so that none comes twice. */
  async *#pages(): AsyncGenerator<Item[], void> {
    let silenceMs = FIRST_SILENCE_MS;
    let stalledAt: number | undefined;
    for (;;) {
      let page: Item[] = [];
      try {
        for await (const line of this.#leg.lines) {
          if ("error" in line) throw new RefusedError(line.error.status, line.error);
          if ("listing" in line || "deleted" in line) {
            page.push(line);
            continue;
          }
          yield page;
          if ("done" in line) return;
          if ("cursor" in line) this.#request.after = line.cursor;
          page = [];
          stalledAt = undefined;
        }
      } catch (failure) {
        this.#requireOpen();
        if (failure instanceof NoAnswerError) this.cluster.suspect(this.#leg.exchange.address);
        else if (!(failure instanceof RefusedError) || isFinal(failure)) throw failure;
        if (failure instanceof NoAnswerError && failure.timedOut) {
          // Nodes are also silent while they look for rare matches. The snapshot's age limit ends this.
          silenceMs *= stalledAt ? 2 : 1;
        } else if (stalledAt && performance.now() - stalledAt > this.cluster.readTimeoutMs) {
          throw new UnavailableError(`the export gets no further: ${failure.message}`, { cause: failure });
        }
        stalledAt ??= performance.now();
        this.#leg.exchange.close();
        this.#leg = await open(this.cluster, this.#request, silenceMs);
      }
    }
  }
}

function open(cluster: Cluster, request: object, silenceMs: number): Promise<Leg> {
  const body = encode(request);
  return cluster.call(async (address, ms) => {
    const exchange = await cluster.transport.open(address, "/v1/export", body, Math.max(ms, silenceMs));
    if (exchange.response.status !== 200) await exchange.answer();
    const lines = linesOf(exchange);
    const { value: opening } = await lines.next();
    if (!("token" in opening)) throw new NoAnswerError(address, new Error("the export lacks its first line"));
    return { snapshot: opening.snapshot, token: opening.token, exchange, lines };
  });
}

/** It never ends by itself, since a proxy may end a cut response as if it were whole. */
async function* linesOf(exchange: Exchange): AsyncGenerator<Line, never> {
  let rest = "";
  for await (const piece of exchange.pieces()) {
    const lines = (rest + piece).split("\n");
    rest = lines.pop() ?? "";
    for (const line of lines) yield exchange.decode<Line>(line);
  }
  throw new NoAnswerError(exchange.address, new Error("the export lacks its last line"));
}

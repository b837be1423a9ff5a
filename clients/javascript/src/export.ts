import { type Cluster, NOTHING, isFinal } from "./cluster.js";
import { encode } from "./encode.js";
import { RefusedError, UnavailableError } from "./errors.js";
import { type Exchange, NoAnswerError } from "./transport.js";
import type { Listing, Problem } from "./types.js";

const FIRST_SILENCE_MS = 2000;
const PIN_RENEWAL_MS = 1000;
/** An export is taken as whole only at its last line. */
const VOUCHER = { "Tessera-Proxy-Safe": "exports" };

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
    Export.#keepPinned(new WeakRef(this));
  }

  static async start<T>(cluster: Cluster, request: object, itemOf: (line: Item) => T): Promise<Export<T>> {
    return new Export(cluster, request, await open(cluster, request, FIRST_SILENCE_MS), itemOf);
  }

  /** A slow reader may be minutes behind its socket, and so learn late that its node has died. */
  static #keepPinned(held: WeakRef<Export<unknown>>): void {
    const timer: unknown = setTimeout(() => {
      const kept = held.deref();
      if (!kept || kept.#isClosed) return;
      kept.cluster.read("/v1/search", { ...NOTHING, at: kept.token }).then(
        () => Export.#keepPinned(held),
        (failure: unknown) => failure instanceof UnavailableError && Export.#keepPinned(held),
      );
    }, PIN_RENEWAL_MS);
    (timer as { unref?: () => void }).unref?.(); // Node.js need not stay for it.
  }

  async *[Symbol.asyncIterator](): AsyncGenerator<T, void> {
    if (this.#isUsed) throw new TypeError("an export is read once");
    this.#isUsed = true;
    try {
      for await (const item of this.#items()) {
        this.#requireOpen();
        yield this.itemOf(item);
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

  /** Another node starts at the last cursor, so what was given since then is passed over. */
  async *#items(): AsyncGenerator<Item, void> {
    const sinceCursor = new Set<string>();
    const toPass = new Set<string>();
    let silenceMs = FIRST_SILENCE_MS;
    let stalledAt: number | undefined;
    for (;;) {
      try {
        for await (const line of this.#leg.lines) {
          if ("error" in line) throw new RefusedError(line.error.status, line.error);
          if ("done" in line) return;
          if ("cursor" in line) {
            this.#request.after = line.cursor;
            sinceCursor.clear();
            stalledAt = undefined;
          } else if ("listing" in line || "deleted" in line) {
            const name = "listing" in line ? `+${line.listing.id}` : `-${line.deleted}`;
            sinceCursor.add(name);
            if (toPass.has(name)) continue;
            stalledAt = undefined;
            yield line;
          }
        }
      } catch (failure) {
        this.#requireOpen();
        if (failure instanceof NoAnswerError) this.cluster.suspect(failure);
        else if (!(failure instanceof RefusedError) || isFinal(failure)) throw failure;
        if (failure instanceof NoAnswerError && failure.timedOut) {
          // Nodes are also silent while they look for rare matches. The snapshot's age limit ends this.
          silenceMs *= stalledAt ? 2 : 1;
        } else if (stalledAt && performance.now() - stalledAt > this.cluster.readTimeoutMs) {
          throw new UnavailableError(`the export gets no further: ${failure.message}`, { cause: failure });
        }
        stalledAt ??= performance.now();
        for (const name of sinceCursor) toPass.add(name);
        this.#leg.exchange.close();
        this.#leg = await open(this.cluster, this.#request, silenceMs);
      }
    }
  }
}

function open(cluster: Cluster, request: object, silenceMs: number): Promise<Leg> {
  const body = encode(request);
  return cluster.call(async (at) => {
    const patient = { ...at, patienceMs: Math.max(at.patienceMs, silenceMs) };
    const exchange = await cluster.transport.open(patient, "/v1/export", body, VOUCHER);
    try {
      if (exchange.response.status !== 200) await exchange.body();
      const lines = linesOf(exchange);
      const opening = cluster.transport.admit(at.address, (await lines.next()).value);
      const { snapshot, token } = opening as { snapshot: number; token: string };
      return { snapshot, token, exchange, lines };
    } catch (failure) {
      exchange.close();
      throw failure;
    }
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
  throw new NoAnswerError(exchange.at.address, new Error("the export lacks its last line"));
}

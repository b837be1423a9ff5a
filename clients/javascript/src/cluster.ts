/** Knows the nodes, and tries a request at one after another. */
import type { components } from "./api.js";
import { RefusedError, UnavailableError } from "./errors.js";
import { encode } from "./json.js";
import { NoAnswerError, type Transport } from "./transport.js";

const REFRESH_MS = 5000;
const REFRESH_AFTER_FAILURE_MS = 500;
/** A node takes this long to describe a cluster that has lost a partition. */
const DESCRIBE_MS = 4000;
const CHECK_MS = 1000;
const FIRST_PATIENCE_MS = 1000;
const TRIES_PER_ROUND = 3;
const LONGEST_PAUSE_MS = 500;

/** A search that only names a snapshot. */
export const NOTHING = { limit: 0, count_up_to: 0 };

interface CallOptions {
  /** By `performance.now()`. */
  giveUpAt?: number;
  patienceMs?: number;
  toPrimary?: boolean;
  mostTries?: number;
}

/** An internal error may be one node's own. */
export function isFinal(refusal: RefusedError): boolean {
  return refusal.status < 500 && refusal.status !== 429 && !refusal.problem.retryable;
}

export class Cluster {
  #listed: string[] = [];
  /** Those that have passed a check, and not failed since. A firewall may hide all the others. */
  readonly #ready = new Set<string>();
  #primary: string | undefined;
  /** Without a first refresh, none is ever due. */
  #refreshedAt = Infinity;
  #isDoubted = false;

  constructor(
    private readonly seeds: readonly string[],
    readonly transport: Transport,
    readonly readTimeoutMs: number,
  ) {}

  async refresh(): Promise<void> {
    // No other starts meanwhile.
    this.#refreshedAt = Infinity;
    this.#isDoubted = false;
    try {
      const described = await this.call(
        (address, ms) => this.transport.send<components["schemas"]["Cluster"]>(address, "/v1/cluster", null, ms),
        { patienceMs: DESCRIBE_MS, mostTries: TRIES_PER_ROUND * (this.seeds.length + this.#listed.length) },
      );
      if (described.cluster_id) this.transport.headers["Tessera-Cluster"] ??= described.cluster_id;
      const nodes = described.nodes.filter((node) => node.serving && node.ready !== false);
      this.#primary = nodes.find((node) => node.name === described.primary)?.http;
      this.#listed = nodes.map((node) => node.http);
      // A node that is cut off may list too few, so the others are asked before they are forgotten.
      const known = new Set([...this.#listed, ...this.#ready]);
      const unsure = [...known].filter((address) => this.#listed.includes(address) !== this.#ready.has(address));
      await Promise.all(unsure.map((address) => this.#check(address)));
    } finally {
      this.#refreshedAt = performance.now();
    }
  }

  read<T>(target: string, request: unknown): Promise<T> {
    const body = encode(request);
    return this.call((address, ms) => this.transport.send<T>(address, target, body, ms));
  }

  /** Gives the first success. Each try that times out doubles the patience, since the request may be heavy. */
  async call<T>(attempt: (address: string, patienceMs: number) => Promise<T>, options: CallOptions = {}): Promise<T> {
    const { giveUpAt = performance.now() + this.readTimeoutMs, toPrimary = false, mostTries = Infinity } = options;
    let { patienceMs = FIRST_PATIENCE_MS } = options;
    const tried: string[] = [];
    let pauseMs = 10;
    let last: Error | undefined;
    while (performance.now() < giveUpAt && tried.length < mostTries) {
      this.#refreshIfDue();
      const address = this.#choose(tried, toPrimary);
      try {
        return await attempt(address, Math.min(patienceMs, giveUpAt - performance.now()));
      } catch (failure) {
        if (failure instanceof NoAnswerError) {
          patienceMs *= failure.timedOut ? 2 : 1;
          this.suspect(address);
        } else if (failure instanceof RefusedError) {
          // A listed address may have passed to another program.
          if (isFinal(failure) && (failure.code || this.seeds.includes(address))) throw failure;
          if (!failure.code || failure.code === "lagging" || failure.code === "wrong_cluster") this.suspect(address);
        } else {
          throw failure;
        }
        last = failure;
      }
      if (tried.push(address) % Math.min(TRIES_PER_ROUND, this.#ready.size || 1) === 0) {
        pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS);
        await new Promise((resolve) => setTimeout(resolve, (pauseMs * (1 + Math.random())) / 2));
      }
    }
    throw new UnavailableError(`no node served the request in time; the last try got: ${last?.message}`, {
      cause: last,
    });
  }

  suspect(address: string): void {
    this.#ready.delete(address);
    this.#isDoubted = true;
  }

  /** The ready nodes get two turns first. A seed may be a balancer, so it gets three before the rest get one. */
  #choose(tried: string[], toPrimary: boolean): string {
    const costs = [...new Set([...this.#ready, ...this.seeds, ...this.#listed])].map((address) => {
      const delay = this.#ready.has(address) ? 0 : this.seeds.includes(address) ? 1.5 : 4.25;
      const tieBreak = Number((address === this.#primary) !== toPrimary) + Math.random();
      return { address, cost: tried.filter((each) => each === address).length + delay + tieBreak / 10 };
    });
    return costs.reduce((best, each) => (each.cost < best.cost ? each : best)).address;
  }

  #refreshIfDue(): void {
    if (performance.now() - this.#refreshedAt > (this.#isDoubted ? REFRESH_AFTER_FAILURE_MS : REFRESH_MS)) {
      this.refresh().catch(() => (this.#isDoubted = true));
    }
  }

  async #check(address: string): Promise<void> {
    const exchange = await this.transport.open(address, "/health/ready", null, CHECK_MS).catch(() => undefined);
    exchange?.close();
    if (exchange?.response.ok) this.#ready.add(address);
    else this.#ready.delete(address);
  }
}

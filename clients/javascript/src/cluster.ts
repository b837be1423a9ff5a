/** Tries a request at one node after another, and keeps what is known of them current. */
import type { components } from "./api.js";
import { encode } from "./encode.js";
import { RefusedError, UnavailableError } from "./errors.js";
import { type Node, Nodes } from "./nodes.js";
import { NoAnswerError, type Transport, type Try, isDeposed } from "./transport.js";

const REFRESH_MS = 5000;
const REFRESH_AFTER_FAILURE_MS = 500;
/** A node takes this long to describe a cluster that has lost a partition. */
const DESCRIBE_MS = 4000;
const QUICK_CHECK_MS = 1000;
/** For a node that no request waits for, which may be far away. */
const CHECK_MS = 3000;
const FIRST_PATIENCE_MS = 1000;
/** After so many silences the nodes have been checked, so a read is taken to be heavy. */
const SILENCES_OF_HEAVY_READ = 2;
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

/** Whether the request met another program, or a node that wants TLS. */
function isUnread(refusal: RefusedError): boolean {
  return !refusal.code || refusal.problem.detail?.endsWith("speaks only https://") === true;
}

/** It has no timer: a request starts what is due. */
export class Cluster {
  readonly #nodes: Nodes;
  #refreshedAt = performance.now();
  #isDescribing = false;
  #isDoubted = false;

  constructor(
    seeds: readonly string[],
    readonly transport: Transport,
    readonly readTimeoutMs: number,
    private readonly discovers: boolean,
  ) {
    this.#nodes = new Nodes(seeds);
  }

  /** Learns from the seeds which cluster this is, and what nodes it has. */
  async meet(): Promise<void> {
    if (this.#nodes.all.length > 1) await this.#requireOneCluster();
    if (!this.discovers) return;
    await this.#describe();
    await this.#check(this.#nodes.unsure(), QUICK_CHECK_MS);
  }

  read<T>(target: string, request: object): Promise<T> {
    const body = encode(request);
    return this.call((at) => this.transport.send<T>(at, target, body));
  }

  /** Gives the first success. Each try that times out doubles the patience, since the request may be heavy. */
  async call<T>(attempt: (at: Try) => Promise<T>, options: CallOptions = {}): Promise<T> {
    const { giveUpAt = performance.now() + this.readTimeoutMs, toPrimary = false, mostTries = Infinity } = options;
    const { patienceMs = FIRST_PATIENCE_MS } = options;
    const tried: Node[] = [];
    let silences = 0;
    let pauseMs = 10;
    let last: NoAnswerError | RefusedError | undefined;
    for (let leftMs; (leftMs = giveUpAt - performance.now()) > 0 && tried.length < mostTries;) {
      this.#refreshIfDue();
      const node = this.#nodes.choose(tried, toPrimary);
      const isHeavy = silences >= SILENCES_OF_HEAVY_READ && !toPrimary && node.isDirect && node.isSound;
      try {
        const answer = await attempt({
          address: node.address,
          patienceMs: isHeavy ? leftMs : Math.min(patienceMs * 2 ** silences, leftMs),
          // A balancer shows life while the node behind it has none, so time is kept for a second try.
          uploadPatienceMs: node.isDirect || silences > 0 ? leftMs : leftMs / 2,
          isRetry: last !== undefined,
        });
        node.answered();
        return answer;
      } catch (failure) {
        last = this.#retryable(node, failure);
      }
      if (last instanceof NoAnswerError && last.timedOut) silences++;
      // Every node would pass the write to the same primary.
      const isShed = toPrimary && last instanceof RefusedError && last.code === "overloaded";
      this.#isDoubted ||= toPrimary && !isShed;
      if (isShed || tried.push(node) % Math.min(TRIES_PER_ROUND, this.#nodes.sound().length || 1) === 0) {
        pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS);
        await new Promise((resolve) => setTimeout(resolve, (pauseMs * (1 + Math.random())) / 2));
      }
    }
    throw new UnavailableError(`no node served the request in time; the last try got: ${last?.message}`, {
      cause: last,
    });
  }

  suspect(failure: NoAnswerError): void {
    const node = this.#nodes.all.find((each) => each.address === failure.address);
    if (node) this.#suspect(node, failure.timedOut);
  }

  /** Throws a failure that no other try would mend. */
  #retryable(node: Node, failure: unknown): NoAnswerError | RefusedError {
    if (failure instanceof NoAnswerError) {
      this.#suspect(node, failure.timedOut);
      return failure;
    }
    // A listed address may have passed to another program.
    if (!(failure instanceof RefusedError) || (isFinal(failure) && (node.isSeed || !isUnread(failure)))) throw failure;
    if (isUnread(failure) || failure.code === "lagging" || failure.code === "wrong_cluster") this.#suspect(node, false);
    return failure;
  }

  #suspect(node: Node, wasSilent: boolean): void {
    // A whole zone may be gone, and no request has the time to find that out one node after another.
    if (node.isSound && wasSilent) void this.#check(this.#nodes.all, QUICK_CHECK_MS);
    node.isSound = false;
    this.#isDoubted = true;
  }

  /** Otherwise the cluster would be that of whichever seed answered first. */
  async #requireOneCluster(): Promise<void> {
    const addresses = new Map<string, string>();
    const ask = async (seed: Node) => {
      try {
        const exchange = await this.transport.open({ address: seed.address, patienceMs: QUICK_CHECK_MS }, "/v1/status");
        const status = await exchange.body<{ cluster_id?: unknown }>();
        if (isDeposed(status)) seed.isSound = false;
        else if (typeof status.cluster_id === "string") addresses.set(status.cluster_id, seed.address);
      } catch (failure) {
        seed.isSound = failure instanceof RefusedError; // A restricted key may not ask.
      }
    };
    await Promise.all(this.#nodes.all.map(ask));
    if (addresses.size > 1) {
      throw new UnavailableError(`${[...addresses.values()].join(" and ")} belong to different clusters`);
    }
    for (const [cluster, address] of addresses) this.transport.admit(address, { cluster_id: cluster });
  }

  #refreshIfDue(): void {
    if (performance.now() - this.#refreshedAt <= (this.#isDoubted ? REFRESH_AFTER_FAILURE_MS : REFRESH_MS)) return;
    this.#refreshedAt = performance.now();
    this.#isDoubted = false;
    const check = () => this.#check(this.#nodes.unsure(), CHECK_MS);
    void check();
    if (this.discovers && !this.#isDescribing) this.#describe().then(check, () => undefined);
  }

  async #describe(): Promise<void> {
    this.#isDescribing = true;
    try {
      const described = await this.call(
        (at) => this.transport.send<components["schemas"]["Cluster"]>(at, "/v1/cluster"),
        { patienceMs: DESCRIBE_MS, mostTries: TRIES_PER_ROUND * this.#nodes.all.length },
      );
      const ready = described.nodes.filter((node) => node.serving && node.ready !== false);
      const primary = ready.find((node) => node.name === described.primary);
      if (described.cluster_id) this.#nodes.update(new Set(ready.map((node) => node.http)), primary?.http);
    } finally {
      this.#isDescribing = false;
    }
  }

  /** Each is asked beside the others, so a silent one holds up none. */
  async #check(nodes: Node[], patienceMs: number): Promise<void> {
    const check = async (node: Node) => {
      node.isBeingChecked = true;
      try {
        await (await this.transport.open({ address: node.address, patienceMs }, "/health/ready")).body();
        node.answered();
      } catch {
        node.isSound = false;
      }
      node.isBeingChecked = false;
    };
    await Promise.all(nodes.filter((node) => !node.isBeingChecked).map(check));
  }
}

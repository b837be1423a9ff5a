/** Applies each batch once, and keeps a write of unknown outcome from landing on top of a later one. */
import type { Cluster } from "./cluster.js";
import { OutcomeUnknownError, RefusedError, UnavailableError } from "./errors.js";
import { NoAnswerError } from "./transport.js";
import type { Written } from "./types.js";

/** The cluster keeps a key for ten minutes. The rest is for a last try to reach the primary. */
const KEY_LIFE_MS = 585_000;
/** A primary starts no try later than this after its deadline. */
const LATEST_START_MS = 5000;
/** Clocks run at slightly different rates. */
const CLOCK_TRUSTED_MS = 60_000;
const AT_THE_PRIMARY = { patienceMs: 2000, toPrimary: true };

interface Doubt {
  /** By `Date.now()`. */
  firstTry: number;
  /** By `performance.now()`. No try can start after it. */
  lapsesAt: number;
}

/** It bears its time, so that any process can tell when the cluster may have forgotten it. */
export function newKey(): string {
  return `tessera-${Date.now()}-${crypto.randomUUID()}`;
}

function madeAt(key: string): number | undefined {
  if (!/^[!-~]([ -~]*[!-~])?$/.test(key)) throw new TypeError("an idempotency key must be printable ASCII, unpadded");
  const own = /^tessera-(\d{1,18})-[0-9a-f-]{36}$/.exec(key);
  return own ? Number(own[1]) : undefined;
}

function isOfEveryTry(failure: unknown): failure is RefusedError {
  return failure instanceof RefusedError && (failure.code === "key_reused" || failure.problem.remembered === true);
}

/** Of the statuses from 500, only a node's own 503 says that nothing was applied. */
function leavesOutcomeOpen(failure: unknown): boolean {
  if (failure instanceof RefusedError) return failure.status >= 500 && !(failure.status === 503 && failure.code);
  return !(failure instanceof NoAnswerError) || failure.wasSent;
}

export class Writes {
  readonly #doubts = new Map<string, Doubt>();
  readonly #clocks = new Map<string, { millis: number; at: number }>();

  constructor(
    private readonly cluster: Cluster,
    private readonly timeoutMs: number,
  ) {}

  async send(target: string, body: string, key: string): Promise<Written> {
    const earlier = this.#doubts.get(key);
    const firstTry = earlier?.firstTry ?? madeAt(key) ?? Date.now();
    const keyLeftMs = firstTry + KEY_LIFE_MS - Date.now();
    if (keyLeftMs <= 0) throw new OutcomeUnknownError(key);
    const giveUpAt = performance.now() + Math.min(this.timeoutMs, keyLeftMs);
    if (!earlier && this.#doubts.size > 0) await this.#settleDoubts(giveUpAt);
    let inDoubt = earlier !== undefined;
    const attempt = (address: string, ms: number) =>
      this.#try(address, target, body, key, ms, giveUpAt).catch((failure: unknown) => {
        inDoubt ||= leavesOutcomeOpen(failure);
        throw failure;
      });
    try {
      const written = await this.cluster.call(attempt, { ...AT_THE_PRIMARY, giveUpAt });
      this.#doubts.delete(key);
      return written;
    } catch (failure) {
      if (!inDoubt) throw failure;
      this.#doubts.set(key, { firstTry, lapsesAt: giveUpAt + LATEST_START_MS });
      if (!isOfEveryTry(failure)) throw new OutcomeUnknownError(key, failure);
      // A recovery may have given up the key of a try that was applied. Only a settle tells of that.
      const found = await this.settle(key, firstTry, giveUpAt).catch((unsettled: unknown) => {
        throw new OutcomeUnknownError(key, unsettled);
      });
      if (!found || failure.code === "key_reused") throw failure;
      return found;
    }
  }

  dryRun(body: string): Promise<Written> {
    const giveUpAt = performance.now() + this.timeoutMs;
    const attempt = (address: string, ms: number) =>
      this.#try(address, "/v1/writes?dry_run=true", body, "dry", ms, giveUpAt);
    return this.cluster.call(attempt, { ...AT_THE_PRIMARY, giveUpAt });
  }

  async settle(key: string, firstTry?: number, giveUpAt = performance.now() + this.timeoutMs) {
    const since = madeAt(key) ?? firstTry ?? this.#doubts.get(key)?.firstTry;
    const attempt = (address: string, ms: number) => {
      const age = since === undefined ? "" : `?age_ms=${Math.max(0, Math.ceil(Date.now() + ms - since))}`;
      return this.cluster.transport.send<Written>(address, `/v1/writes/settle${age}`, "", ms, {
        "Idempotency-Key": key,
      });
    };
    try {
      const found = await this.cluster.call(attempt, { ...AT_THE_PRIMARY, giveUpAt });
      this.#doubts.delete(key);
      return found;
    } catch (failure) {
      if (!(failure instanceof RefusedError)) throw new OutcomeUnknownError(key, failure);
      const { code, problem } = failure;
      if (code !== "write_lost" && !isOfEveryTry(failure)) throw failure;
      this.#doubts.delete(key);
      if (!problem.never_applied) throw new OutcomeUnknownError(key, failure);
      return undefined;
    }
  }

  /** Writes take effect in the order in which they start, so one that can no longer start needs no settling. */
  async #settleDoubts(giveUpAt: number): Promise<void> {
    for (const [key, { firstTry, lapsesAt }] of [...this.#doubts]) {
      try {
        await this.settle(key, firstTry, Math.min(giveUpAt, lapsesAt));
      } catch (cause) {
        if (this.#doubts.has(key) && performance.now() < lapsesAt) {
          throw new UnavailableError("not sent, since an earlier write could not be settled", { cause });
        }
        this.#doubts.delete(key);
      }
    }
  }

  /** The deadline is in the nodes' own clocks. A node whose clock it lacks refuses, and tells its time. */
  async #try(
    address: string,
    target: string,
    body: string,
    key: string,
    ms: number,
    giveUpAt: number,
  ): Promise<Written> {
    for (const [name, { at }] of this.#clocks) {
      if (performance.now() - at > CLOCK_TRUSTED_MS) this.#clocks.delete(name);
    }
    const named = new Map(this.#clocks);
    const deadlines = [...named].map(([name, { millis, at }]) => `${name}=${Math.floor(millis + giveUpAt - at)}`);
    const headers = { "Idempotency-Key": key, "Tessera-Clock-Deadline": deadlines.join(",") || "none=0" };
    const exchange = await this.cluster.transport.open(address, target, body, ms, headers);
    const [, name, millis] = /^(\w+)=(\d+)$/.exec(exchange.response.headers.get("Tessera-Clock") ?? "") ?? [];
    if (name) this.#clocks.set(name, { millis: Number(millis), at: performance.now() });
    try {
      return await exchange.answer<Written>();
    } catch (failure) {
      if (name && !named.has(name) && failure instanceof RefusedError && failure.problem.now_ms !== undefined) {
        return this.#try(address, target, body, key, ms, giveUpAt);
      }
      throw failure;
    }
  }
}

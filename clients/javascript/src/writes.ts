/** Applies each batch once, and says that one was not applied only when that is known. */
import { Clocks } from "./clocks.js";
import type { Cluster } from "./cluster.js";
import { Doubt, Doubts } from "./doubts.js";
import { encodeOperation } from "./encode.js";
import { OutcomeUnknownError, RefusedError, UnavailableError } from "./errors.js";
import { Age, madeAt, newKey } from "./keys.js";
import { NoAnswerError, type Try, isLarge } from "./transport.js";
import type { Written } from "./types.js";

const PATIENCE_MS = 2000;
/** Those with which a node or a proxy refuses the batch itself. */
const STATUSES_OF_CONTENT = [400, 412, 413];

interface Batch {
  target: string;
  body: string;
  hasFilter: boolean;
}

export function batchOf(operations: object[], target: string): Batch {
  const body = operations.map(encodeOperation).join("\n");
  return { target, body, hasFilter: operations.some((each) => "delete_where" in each || "patch_where" in each) };
}

function isOfEveryTry(failure: unknown): boolean {
  return failure instanceof RefusedError && (failure.code === "key_reused" || failure.problem.remembered === true);
}

function isOfTheBatch(failure: unknown): boolean {
  return isOfEveryTry(failure) || (failure instanceof RefusedError && STATUSES_OF_CONTENT.includes(failure.status));
}

/** Of the statuses from 500, only a node's own 503 says that nothing was applied. */
function leavesOutcomeOpen(failure: unknown): boolean {
  if (failure instanceof RefusedError) return failure.status >= 500 && !(failure.status === 503 && failure.code);
  return !(failure instanceof NoAnswerError) || failure.wasSent;
}

export class Writes {
  readonly #doubts = new Doubts();
  readonly #clocks = new Clocks();

  constructor(
    private readonly cluster: Cluster,
    private readonly timeoutMs: number,
  ) {}

  async send(batch: Batch, givenKey: string | undefined, onWritten: (written: Written) => void): Promise<Written> {
    const key = givenKey ?? newKey();
    // One of a client's own form came from a doubtful write.
    const knownAge = givenKey === undefined ? undefined : (this.#doubts.ageOf(key) ?? Age.since(madeAt(key)));
    const age = knownAge ?? new Age(Date.now());
    const giveUpAt = performance.now() + Math.min(this.timeoutMs, age.keyLeftMs);
    // Whether a try of this call may have been applied, or may yet be.
    let isOpen = false;
    const attempt = async (at: Try) => {
      const deadline = Math.min(giveUpAt, performance.now() + age.keyLeftMs);
      if (deadline <= performance.now()) throw new UnavailableError("the write's time is up");
      await this.#readClockBefore(batch, at);
      return this.#try(at, batch, key, deadline).catch((failure: unknown) => {
        isOpen ||= leavesOutcomeOpen(failure);
        throw failure;
      });
    };
    const settle = async (by: number) => {
      const found = await this.#settle(key, age, by);
      if (found) onWritten(found);
    };
    const tryAll = () =>
      this.#call(attempt, giveUpAt).catch((failure: unknown) => {
        if (isOpen) this.#doubts.add(key, age, new Doubt(settle, giveUpAt, batch.hasFilter));
        throw failure;
      });
    const written = await this.#doubts.sending(key, giveUpAt, tryAll).catch((failure: unknown) => {
      if (isOpen || knownAge) return this.#afterDoubt(key, age, failure, giveUpAt);
      // Another call or process may have sent the batch under a caller's key.
      throw givenKey === undefined || isOfTheBatch(failure) ? failure : new OutcomeUnknownError(key, failure);
    });
    this.#doubts.forget(key);
    onWritten(written);
    return written;
  }

  dryRun(batch: Batch): Promise<Written> {
    const giveUpAt = performance.now() + this.timeoutMs;
    const attempt = async (at: Try) => {
      await this.#readClockBefore(batch, at);
      return this.#try(at, batch, "dry", giveUpAt);
    };
    return this.#call(attempt, giveUpAt);
  }

  async settle(key: string, firstTry: number | undefined): Promise<Written | undefined> {
    // This client's first doubt of a caller's key is no proof of its age: another may have sent it long before.
    const found = await this.#settle(key, Age.since(madeAt(key) ?? firstTry), performance.now() + this.timeoutMs);
    this.#doubts.forget(key);
    return found;
  }

  async #afterDoubt(key: string, age: Age, failure: unknown, giveUpAt: number): Promise<Written> {
    if (!isOfEveryTry(failure)) throw new OutcomeUnknownError(key, failure);
    // A recovery may have given up the key of a try that was applied. Only a settle tells of that.
    const found = await this.#settle(key, age, giveUpAt);
    if (found && (failure as RefusedError).code !== "key_reused") return found;
    this.#doubts.forget(key);
    throw failure;
  }

  async #settle(key: string, age: Age | undefined, giveUpAt: number): Promise<Written | undefined> {
    const attempt = (at: Try) => {
      const query = age ? `?age_ms=${Math.ceil(age.ms + at.patienceMs)}` : "";
      return this.cluster.transport.send<Written>(at, `/v1/writes/settle${query}`, "", { "Idempotency-Key": key });
    };
    try {
      const found = await this.#call(attempt, giveUpAt);
      this.#doubts.close(key);
      return found;
    } catch (failure) {
      if (failure instanceof RefusedError && (isOfEveryTry(failure) || failure.code === "write_lost")) {
        this.#doubts.close(key);
        if (failure.problem.never_applied) return undefined;
      }
      throw new OutcomeUnknownError(key, failure);
    }
  }

  #call(attempt: (at: Try) => Promise<Written>, giveUpAt: number): Promise<Written> {
    return this.cluster.call(attempt, { giveUpAt, patienceMs: PATIENCE_MS, toPrimary: true });
  }

  /** A large batch is not sent just to learn a node's clock. */
  async #readClockBefore(batch: Batch, at: Try): Promise<void> {
    if (isLarge(batch.body) && !this.#clocks.knows(at.address)) {
      this.#clocks.learn(at.address, await this.cluster.transport.ping(at));
    }
  }

  /** A node whose clock the deadline lacks refuses, and tells its time. */
  async #try(at: Try, batch: Batch, key: string, giveUpAt: number): Promise<Written> {
    const deadlines = this.#clocks.deadlines(giveUpAt);
    const listed = [...deadlines].map(([name, millis]) => `${name}=${millis}`).join(",");
    const headers = { "Idempotency-Key": key, "Tessera-Clock-Deadline": listed || "none=0" };
    const exchange = await this.cluster.transport.open(at, batch.target, batch.body, headers);
    const clock = this.#clocks.learn(at.address, exchange.response);
    try {
      return this.cluster.transport.admit(at.address, await exchange.body<Written>());
    } catch (failure) {
      if (clock && !deadlines.has(clock) && failure instanceof RefusedError && failure.problem.now_ms !== undefined) {
        return this.#try(at, batch, key, giveUpAt);
      }
      throw failure;
    }
  }
}

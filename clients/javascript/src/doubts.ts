/** Keeps a write of unknown outcome from landing on top of a later one. */
import { UnavailableError } from "./errors.js";
import type { Age } from "./keys.js";

/** A primary starts no try later than this after its deadline. */
const LATEST_START_MS = 5000;
/** The primary keeps the work on a filter for this long after its client has left. */
const TIME_TO_REPEAT_MS = 5000;
/** For settling writes that can no longer start. */
const LAST_SETTLE_MS = 2000;
/** A key's age is kept for as long again as the key, so that a late repeat is not taken for a new write. */
const REMEMBERED_MS = 1_200_000;

export class Doubt {
  isRepeating = false;
  /** Spares the cluster from every write's asking about every key. */
  settling: Promise<void> | undefined;
  readonly #leftAt = performance.now();
  #endWait = () => {};
  readonly #waitEnded = new Promise<void>((resolve) => (this.#endWait = resolve));

  /**
   * @param settle settles it, or throws by the time that it is given
   * @param deadline that of its last try
   * @param awaitsRepeat a write by filter may need longer than any timeout, so others let it be repeated, and pass it
   */
  constructor(
    readonly settle: (giveUpAt: number) => Promise<void>,
    readonly deadline: number,
    private readonly awaitsRepeat: boolean,
  ) {}

  endWait(): void {
    this.#endWait();
  }

  async isPassed(giveUpAt: number): Promise<boolean> {
    if (!this.awaitsRepeat) return false;
    await endsBy(this.#waitEnded, Math.min(this.#leftAt + TIME_TO_REPEAT_MS, giveUpAt));
    return this.isRepeating;
  }
}

export class Doubts {
  readonly #open = new Map<string, Doubt>();
  readonly #ages = new Map<string, Age>();

  /** Of a write that was in doubt. Settling or waiting it out may not have told its outcome. */
  ageOf(key: string): Age | undefined {
    const age = this.#ages.get(key);
    return age && (this.#open.has(key) || age.ms < REMEMBERED_MS) ? age : undefined;
  }

  add(key: string, age: Age, doubt: Doubt): void {
    for (const old of this.#ages.keys()) {
      if (this.ageOf(old)) break;
      this.#ages.delete(old);
    }
    this.#ages.set(key, age);
    this.#open.set(key, doubt);
  }

  /** No try will be applied from now on. */
  close(key: string): void {
    this.#open.get(key)?.endWait();
    this.#open.delete(key);
  }

  /** Its caller knows the outcome. */
  forget(key: string): void {
    this.close(key);
    this.#ages.delete(key);
  }

  /** A new write waits until those in doubt are settled. A repeat does not. */
  async sending<T>(key: string, giveUpAt: number, send: () => Promise<T>): Promise<T> {
    const doubt = this.#open.get(key);
    if (!doubt) {
      if (this.#open.size > 0) await this.#settleAll(giveUpAt);
      return send();
    }
    doubt.isRepeating = true;
    doubt.endWait();
    try {
      return await send();
    } finally {
      doubt.isRepeating = false;
    }
  }

  /** Writes take effect in the order in which they start, so one that can no longer start holds up none. */
  async #settleAll(giveUpAt: number): Promise<void> {
    let soon: number | undefined;
    for (const key of [...this.#open.keys()]) {
      for (let doubt; (doubt = this.#open.get(key)) && !(await doubt.isPassed(giveUpAt));) {
        if (this.#open.get(key) !== doubt) continue;
        soon ??= performance.now() + LAST_SETTLE_MS;
        if (!doubt.settling) await (doubt.settling = this.#settle(key, doubt, soon, giveUpAt));
        else if (!(await endsBy(doubt.settling, giveUpAt))) throw notSent();
      }
    }
  }

  async #settle(key: string, doubt: Doubt, soon: number, giveUpAt: number): Promise<void> {
    const lapsesAt = doubt.deadline + LATEST_START_MS;
    try {
      await doubt.settle(Math.min(Math.max(lapsesAt, soon), giveUpAt));
    } catch (cause) {
      if (this.#open.has(key) && performance.now() < lapsesAt) throw notSent(cause);
    } finally {
      doubt.settling = undefined;
    }
    if (this.#open.get(key) === doubt) this.close(key);
  }
}

function notSent(cause?: unknown): UnavailableError {
  return new UnavailableError("not sent, since an earlier write could not be settled", { cause });
}

/** Waits for the work, whether it fails or not, but no longer than the time. */
function endsBy(work: Promise<void>, time: number): Promise<boolean> {
  return new Promise((resolve) => {
    const timer = setTimeout(resolve, Math.max(0, time - performance.now()), false);
    const end = () => {
      clearTimeout(timer);
      resolve(true);
    };
    work.then(end, end);
  });
}

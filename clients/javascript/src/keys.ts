/** Idempotency keys, and their ages. */

/** The cluster keeps a key for ten minutes. The rest is for a last try to reach the primary. */
const KEY_LIFE_MS = 585_000;

/** It bears its time, so that any process can tell when the cluster may have forgotten it. */
export function newKey(): string {
  return `tessera-${Date.now()}-${crypto.randomUUID()}`;
}

/** Undefined for a caller's key. */
export function madeAt(key: string): number | undefined {
  if (!/^[!-~]([ -~]*[!-~])?$/.test(key)) throw new TypeError("an idempotency key must be printable ASCII, unpadded");
  const own = /^tessera-(\d{1,18})-[0-9a-f-]{36}$/.exec(key);
  return own ? Number(own[1]) : undefined;
}

/** The monotonic clock stands still while a machine sleeps, and the wall clock may go back. */
export class Age {
  readonly #byMonotonic: number;

  constructor(private readonly firstTry: number) {
    this.#byMonotonic = performance.now() - Math.max(0, Date.now() - firstTry);
  }

  static since(firstTry: number | undefined): Age | undefined {
    return firstTry === undefined ? undefined : new Age(firstTry);
  }

  get ms(): number {
    return Math.max(Date.now() - this.firstTry, performance.now() - this.#byMonotonic);
  }

  get keyLeftMs(): number {
    return KEY_LIFE_MS - this.ms;
  }
}

import type { Problem } from "./types.js";

/** The base of all that the client throws for a request that failed. */
export class TesseraError extends Error {}

/** The cluster said no, and would say so again. A write was not applied. */
export class RefusedError extends TesseraError {
  override readonly name = "RefusedError";
  /** Such as `invalid_request`. Undefined if the answer came from a proxy. */
  readonly code: Problem["code"] | undefined;

  constructor(
    readonly status: number,
    readonly problem: Partial<Problem>,
  ) {
    super(problem.code ? `${status} ${problem.code}: ${problem.detail}` : `${status}, and not from a Tessera node`);
    this.code = problem.code;
  }
}

/** No node served the request in time. A write was not applied. */
export class UnavailableError extends TesseraError {
  override readonly name = "UnavailableError";
}

/** The write may have been applied. Within ten minutes, repeat it with `key`, or settle that. */
export class OutcomeUnknownError extends TesseraError {
  override readonly name = "OutcomeUnknownError";

  constructor(
    readonly key: string,
    cause?: unknown,
  ) {
    const why = cause instanceof Error ? `: ${cause.message}` : "";
    super(`the write with the key ${key} may or may not have been applied${why}`, { cause });
  }
}

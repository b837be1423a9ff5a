/** One try of one request at one node. */
import { RefusedError } from "./errors.js";
import { decode } from "./json.js";
import type { Problem } from "./types.js";

const NEVER_CONNECTED = new Set(["ECONNREFUSED", "ENOTFOUND", "EAI_AGAIN", "UND_ERR_CONNECT_TIMEOUT"]);

/** The node failed, stayed silent, or said what no node says. */
export class NoAnswerError extends Error {
  readonly wasSent: boolean;
  readonly timedOut: boolean;

  constructor(address: string, cause: unknown) {
    const reason = (cause instanceof Error && cause.cause instanceof Error ? cause.cause : cause) as { code?: string };
    super(`no answer from ${address}: ${reason instanceof Error ? reason.message || reason.code : "it failed"}`, {
      cause,
    });
    this.wasSent = !NEVER_CONNECTED.has(reason.code ?? "");
    this.timedOut = cause instanceof Error && cause.name === "TimeoutError";
  }
}

/** Its patience is for each silence, and not for the whole answer, which may be long on its way. */
export class Exchange {
  readonly #abort = new AbortController();
  #response!: Response;

  private constructor(
    readonly address: string,
    readonly patienceMs: number,
  ) {}

  static async start(address: string, patienceMs: number, send: (signal: AbortSignal) => Promise<Response>) {
    const exchange = new Exchange(address, patienceMs);
    exchange.#response = await exchange.#within(send(exchange.#abort.signal));
    return exchange;
  }

  get response(): Response {
    return this.#response;
  }

  /** Reads the whole body, and throws a refusal. */
  async answer<T>(): Promise<T> {
    let text = "";
    for await (const piece of this.pieces()) text += piece;
    const { status, headers } = this.#response;
    if (status === 200) return this.decode<T>(text);
    const isProblem = headers.get("Content-Type")?.startsWith("application/problem+json");
    throw new RefusedError(status, isProblem ? this.decode<Problem>(text) : {});
  }

  async *pieces(): AsyncGenerator<string, void> {
    const reader = this.#response.body?.getReader();
    const decoder = new TextDecoder();
    while (reader) {
      const { done, value } = await this.#within(reader.read());
      if (done) return;
      yield decoder.decode(value, { stream: true });
    }
  }

  decode<T>(text: string): T {
    try {
      return decode<T>(text);
    } catch (cause) {
      throw new NoAnswerError(this.address, cause);
    }
  }

  close(): void {
    this.#abort.abort();
  }

  async #within<T>(step: Promise<T>): Promise<T> {
    const timer = setTimeout(
      () => this.#abort.abort(new DOMException("it was silent", "TimeoutError")),
      this.patienceMs,
    );
    try {
      return await step;
    } catch (cause) {
      throw new NoAnswerError(this.address, cause);
    } finally {
      clearTimeout(timer);
    }
  }
}

export class Transport {
  /** `fetch` would ask for compressed answers, which cost the node time. */
  readonly headers: Record<string, string> = { "Content-Type": "application/json", "Accept-Encoding": "identity" };
  readonly #scheme: string;
  readonly #fetch: typeof fetch;

  constructor(key: string | undefined, send: typeof fetch) {
    if (key !== undefined && !/^[!-~]+$/.test(key)) throw new TypeError("an API key is one word of printable ASCII");
    // A key is only ever sent over TLS.
    this.#scheme = key === undefined ? "http" : "https";
    if (key !== undefined) this.headers.Authorization = `Bearer ${key}`;
    this.#fetch = (url, request) => send(url, request);
  }

  /** Gives the exchange with its body unread. A request with no body is a GET. */
  open(address: string, target: string, body: string | null, patienceMs: number, headers = {}): Promise<Exchange> {
    // An export is taken as whole only at its last line, and a GET has no body for a proxy to drop.
    const hazard = { "Tessera-Proxy-Safe": body === null ? "bodies" : "exports" };
    return Exchange.start(address, patienceMs, (signal) =>
      this.#fetch(`${this.#scheme}://${address}${target}`, {
        method: body === null ? "GET" : "POST",
        headers: { ...this.headers, ...hazard, ...headers },
        redirect: "manual",
        body,
        signal,
      }),
    );
  }

  async send<T>(address: string, target: string, body: string | null, patienceMs: number, headers = {}): Promise<T> {
    return (await this.open(address, target, body, patienceMs, headers)).answer<T>();
  }
}

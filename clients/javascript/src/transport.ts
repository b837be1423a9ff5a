/** One try of one request at one node. */
import { decode } from "./decode.js";
import { RefusedError } from "./errors.js";
import type { Problem } from "./types.js";

const NEVER_CONNECTED = new Set(["ECONNREFUSED", "ENOTFOUND", "EAI_AGAIN", "UND_ERR_CONNECT_TIMEOUT"]);
/** A body of this size may be long on its way, with nothing wrong. */
const LARGE_BODY_BYTES = 64 << 10;
/** What a slow link sends in one patience. */
const BYTES_PER_PATIENCE = 256 << 10;
/** A token starts with a byte for its version and eight for its cluster's id, in Base64. */
const TOKEN_START = /^[\w-]{12}(?=[\w-]{27})/;

export interface Try {
  address: string;
  /** The silence that ends it. */
  patienceMs: number;
  /** The longest silence while a large body may be on its way. */
  uploadPatienceMs?: number;
  isRetry?: boolean;
}

/** The node failed, stayed silent, or said what no node of this cluster says. */
export class NoAnswerError extends Error {
  readonly wasSent: boolean;
  readonly timedOut: boolean;

  constructor(
    readonly address: string,
    cause: unknown,
  ) {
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

  constructor(readonly at: Try) {}

  async start(send: (signal: AbortSignal) => Promise<Response>, patienceMs: number): Promise<this> {
    this.#response = await this.#within(send(this.#abort.signal), patienceMs);
    return this;
  }

  get response(): Response {
    return this.#response;
  }

  /** Reads the whole body, and throws a refusal. */
  async body<T>(): Promise<T> {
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
      const { done, value } = await this.#within(reader.read(), this.at.patienceMs);
      if (done) return;
      yield decoder.decode(value, { stream: true });
    }
  }

  decode<T>(text: string): T {
    try {
      return decode<T>(text);
    } catch (cause) {
      throw new NoAnswerError(this.at.address, cause);
    }
  }

  close(): void {
    this.#abort.abort();
  }

  timeOut(): void {
    this.#abort.abort(new DOMException("it was silent", "TimeoutError"));
  }

  async #within<T>(step: Promise<T>, patienceMs: number): Promise<T> {
    const timer = setTimeout(() => this.timeOut(), patienceMs);
    try {
      return await step;
    } catch (cause) {
      throw new NoAnswerError(this.at.address, cause);
    } finally {
      clearTimeout(timer);
    }
  }
}

export function isLarge(body: string | null): body is string {
  return body !== null && body.length >= LARGE_BODY_BYTES;
}

export class Transport {
  /** `fetch` would ask for compressed answers, which cost the node time. */
  readonly #headers: Record<string, string> = { "Content-Type": "application/json", "Accept-Encoding": "identity" };
  readonly #scheme: string;
  readonly #fetch: typeof fetch;

  constructor(key: string | undefined, send: typeof fetch) {
    if (key !== undefined && !/^[!-~]+$/.test(key)) throw new TypeError("an API key is one word of printable ASCII");
    // A key is only ever sent over TLS.
    this.#scheme = key === undefined ? "http" : "https";
    if (key !== undefined) this.#headers.Authorization = `Bearer ${key}`;
    this.#fetch = (url, request) => send(url, request);
  }

  /** Gives the exchange with its body unread. A request with no body is a GET. */
  open(at: Try, target: string, body: string | null = null, headers = {}): Promise<Exchange> {
    const send = (signal: AbortSignal) =>
      this.#fetch(`${this.#scheme}://${at.address}${target}`, {
        method: body === null ? "GET" : "POST",
        headers: {
          ...this.#headers,
          // It has no body for a proxy to drop.
          ...(body === null && { "Tessera-Proxy-Safe": "bodies" }),
          ...(at.isRetry && { "Tessera-Retry": "true" }),
          ...headers,
        },
        redirect: "manual",
        body,
        signal,
      });
    return isLarge(body) ? this.#upload(at, send, body) : new Exchange(at).start(send, at.patienceMs);
  }

  async send<T>(at: Try, target: string, body: string | null = null, headers = {}): Promise<T> {
    return this.admit(at.address, await (await this.open(at, target, body, headers)).body<T>());
  }

  /** The client's cluster is the first that answers. Answers are checked, since a proxy may drop the header. */
  admit<T>(address: string, answer: T): T {
    const { cluster_id: id, token } = (answer ?? {}) as { cluster_id?: unknown; token?: unknown };
    if (isDeposed(answer)) {
      throw new NoAnswerError(address, new Error("its cluster is deposed; connect to the one that was promoted"));
    }
    if (id === undefined && typeof token !== "string") {
      throw new NoAnswerError(address, new Error("the answer is not a Tessera node's"));
    }
    const cluster = typeof id === "string" ? id : clusterOf(token);
    if (cluster === undefined) return answer; // It does not say, as before it has joined one.
    if ((this.#headers["Tessera-Cluster"] ??= cluster) !== cluster) {
      throw new NoAnswerError(address, new Error("it belongs to another cluster than this client's"));
    }
    return answer;
  }

  /** Any answer is a sign of life. A node's has its clock. */
  async ping(at: Try): Promise<Response> {
    const exchange = await this.open(at, "/health/live");
    await exchange.body().catch(() => undefined);
    return exchange.response;
  }

  /** `fetch` hides how far a body has got. So it gets time for its size, as long as its node shows life. */
  async #upload(at: Try, send: (signal: AbortSignal) => Promise<Response>, body: string): Promise<Exchange> {
    const exchange = new Exchange(at);
    const forSizeMs = at.patienceMs * (1 + new TextEncoder().encode(body).length / BYTES_PER_PATIENCE);
    let isWaiting = true;
    const watch = setInterval(() => {
      this.ping(at).catch(() => isWaiting && exchange.timeOut());
    }, at.patienceMs);
    try {
      return await exchange.start(send, Math.min(forSizeMs, Math.max(at.patienceMs, at.uploadPatienceMs ?? 0)));
    } finally {
      isWaiting = false;
      clearInterval(watch);
    }
  }
}

/** An old region that another has taken over from. It serves nothing, and never will again. */
export function isDeposed(status: unknown): boolean {
  return (status as { following?: { deposed_after_seq?: unknown } } | null)?.following?.deposed_after_seq != null;
}

function clusterOf(token: unknown): string | undefined {
  const start = typeof token === "string" ? TOKEN_START.exec(token)?.[0] : undefined;
  if (start === undefined) return undefined;
  const bytes = Uint8Array.from(atob(start.replaceAll("-", "+").replaceAll("_", "/")), (byte) => byte.charCodeAt(0));
  return new DataView(bytes.buffer).getBigInt64(1).toString();
}

import { Cluster, NOTHING } from "./cluster.js";
import { withId } from "./encode.js";
import { OutcomeUnknownError, RefusedError } from "./errors.js";
import { Export, type Item } from "./export.js";
import { Transport } from "./transport.js";
import type * as Api from "./types.js";
import { Writes, batchOf } from "./writes.js";

const LONGEST_WRITE_MS = 300_000;
/** That of a token from outside, since tokens are opaque. */
const UNKNOWN_SEQ = -1;

export interface Options {
  /** The API key of a cluster with secrets. With one the client speaks HTTPS. */
  key?: string;
  /** The most that a read takes, with all its tries. Default: 15,000. */
  readTimeoutMs?: number;
  /** The most that a batch takes, with all its tries. Default: 60,000. */
  writeTimeoutMs?: number;
  /** If false, only the given addresses are used. */
  discover?: boolean;
  /** In place of the global one, as for trusting the cluster's authority. */
  fetch?: typeof fetch;
}

export interface WriteOptions {
  /**
   * An idempotency key. A repeat under it, by any call or process within ten minutes, applies nothing. Since one of
   * those may have sent the batch, any failure but a refusal of the batch itself throws `OutcomeUnknownError`.
   */
  key?: string;
  /** The invalid operations are left out, and listed in `rejected`. */
  skipInvalid?: boolean;
}

type Request = Api.Terms & Api.Search & { searches?: Api.Search[] };
type Snapshot = Pick<Api.Page, "snapshot" | "token">;

/** Starts from the HOST:PORT of any nodes or of a load balancer, and finds the rest. */
export async function connect(addresses: string | readonly string[], options: Options = {}): Promise<Client> {
  const { key, readTimeoutMs = 15_000, writeTimeoutMs = 60_000, discover = true } = options;
  const seeds = [addresses].flat();
  if (seeds.length === 0 || seeds.some((address) => address.includes("/"))) {
    throw new TypeError("a client needs at least one address, as HOST:PORT");
  }
  if (!(readTimeoutMs > 0 && writeTimeoutMs > 0 && writeTimeoutMs <= LONGEST_WRITE_MS)) {
    throw new RangeError("timeouts are positive, and a write's is up to 5 minutes, since its key lasts for 10");
  }
  const cluster = new Cluster(seeds, new Transport(key, options.fetch ?? fetch), readTimeoutMs, discover);
  await cluster.meet();
  // If it followed its reads, every request would wait for the newest snapshot that any had seen.
  return new Client(cluster, new Writes(cluster, writeTimeoutMs), false);
}

/** Reads and writes that belong together: each read sees all that the session has written, on whichever node. */
export class Session {
  #mark: { seq: number; token: string } | undefined;

  constructor(
    protected readonly cluster: Cluster,
    protected readonly writes: Writes,
    private readonly followsReads: boolean,
    token?: string,
  ) {
    this.#mark = token ? { seq: UNKNOWN_SEQ, token } : undefined;
  }

  /** What `Client.session` needs to go on with this session in another process. */
  get token(): string | undefined {
    return this.#mark?.token;
  }

  search(request: Api.SearchRequest = {}): Promise<Api.Page> {
    return this.#read(request, (carried) => this.cluster.read("/v1/search", carried));
  }

  /** Answers up to 32 searches from one snapshot. */
  async searchMany(searches: Api.Search[], terms: Api.Terms = {}): Promise<Api.Page[]> {
    const { snapshot, token, results } = await this.#read({ ...terms, searches }, (carried) =>
      this.cluster.read<Snapshot & { results: Api.Page[] }>("/v1/searches", carried),
    );
    return results.map((result) => ({ ...result, snapshot, token }));
  }

  /** Completes what a shopper has typed. */
  suggest(request: Api.SuggestRequest): Promise<Api.Suggestions> {
    return this.#read(request, (carried) => this.cluster.read("/v1/suggest", carried));
  }

  /** With `fresh: true` it sees every write that was acknowledged before the call, to any client. */
  async get(id: Api.Id, request: Api.GetRequest = {}): Promise<Api.Listing | undefined> {
    return (await this.getMany([id], request))[0];
  }

  /** Those of up to 1,000 listings that exist, in the order asked and from one snapshot. */
  async getMany(ids: readonly Api.Id[], request: Api.GetRequest = {}): Promise<Api.Listing[]> {
    const { listings } = await this.#read(request, (carried) =>
      this.cluster.read<Snapshot & { listings: Api.Listing[] }>("/v1/gets", { ...carried, ids }),
    );
    return listings;
  }

  /** Streams every match of one snapshot, in rank order. */
  async export(request: Api.ExportRequest = {}): Promise<Export<Api.Listing>> {
    if ("since" in request || "versions" in request || "deleted" in request) {
      throw new TypeError("`changes` takes `since`, and the command `tessera export` keeps versions and deletes");
    }
    const listingOf = (line: Item) => (line as { listing: Api.Listing }).listing;
    return this.#read(request, (carried) => Export.start(this.cluster, carried, listingOf));
  }

  /** Streams what has changed since the export, or the changes, whose token this is. */
  async changes(since: string, request: Api.ExportRequest = {}): Promise<Export<Api.Change>> {
    if (!since) throw new TypeError("`changes` needs the token of an export; start a copy with `export`");
    const changeOf = (line: Item): Api.Change =>
      "listing" in line ? { id: line.listing.id, listing: line.listing } : { id: line.deleted };
    return this.#read(request, (carried) => Export.start(this.cluster, { ...carried, since }, changeOf));
  }

  put<T extends { id: Api.Id }>(listing: T): Promise<Api.Written> {
    return this.#send([{ put: listing }]);
  }

  /** A value of null removes its field, and one that is undefined leaves it alone. */
  async patch(id: Api.Id, changes: object): Promise<Api.Written> {
    return this.#send([{ patch: withId(changes, id) }]);
  }

  delete(id: Api.Id): Promise<Api.Written> {
    return this.#send([{ delete: { id } }]);
  }

  /** Applies the operations in order, exactly once. They become visible together. */
  write(operations: Iterable<Api.Operation>, options: WriteOptions = {}): Promise<Api.Written> {
    return this.#send([...operations], options);
  }

  /** What the batch would do now, or the refusal that it would get. It changes nothing. */
  async dryRun(operations: Iterable<Api.Operation>): Promise<Api.Written> {
    return this.writes.dryRun(batchOf([...operations], "/v1/writes?dry_run=true"));
  }

  /**
   * Gives what was written under the key, or undefined if nothing was and nothing will be. For a key of your own,
   * `firstTry` is a time before its first use. Without that, or ten minutes after it, finding no write throws
   * `OutcomeUnknownError`.
   */
  async settle(key: string, firstTry?: Date): Promise<Api.Written | undefined> {
    await this.#placeMark(key);
    const written = await this.writes.settle(key, firstTry?.getTime());
    if (written) this.#advance(written.seq, written.token);
    return written;
  }

  async #send(operations: object[], { key, skipInvalid }: WriteOptions = {}): Promise<Api.Written> {
    const batch = batchOf(operations, skipInvalid ? "/v1/writes?invalid=skip" : "/v1/writes");
    if (key != null) await this.#placeMark(key);
    return this.writes.send(batch, key ?? undefined, (written) => this.#advance(written.seq, written.token));
  }

  async #read<T extends Snapshot>(request: Request, send: (carried: Request) => Promise<T>): Promise<T> {
    const answer = await this.#carrying(request, send);
    if (this.followsReads) {
      // Such a read went without the mark, which may be newer or lost.
      if (this.#mark && this.#mark.seq < answer.snapshot && namesSnapshot(request)) await this.search(NOTHING);
      this.#advance(answer.snapshot, answer.token);
    }
    return answer;
  }

  async #carrying<T>(request: Request, send: (carried: Request) => Promise<T>): Promise<T> {
    const held = this.#mark;
    if (!held || namesSnapshot(request)) return send(request);
    if (request.token != null) {
      // A request has one token, so the mark is raised until it stands for both.
      await this.search(NOTHING);
      const reached = await this.cluster.read<Snapshot>("/v1/search", { ...NOTHING, token: request.token });
      this.#advance(reached.snapshot, reached.token);
      return this.#carrying({ ...request, token: undefined }, send);
    }
    try {
      return await send({ ...request, token: held.token });
    } catch (failure) {
      // A token that was lost, or is another cluster's, is reported once and does not bar all reads.
      if (
        failure instanceof RefusedError &&
        (failure.code === "write_lost" || failure.problem.detail?.startsWith("token:"))
      ) {
        // The refusal may mean the token in a cursor, or in `since`.
        if (request !== NOTHING) await this.search(NOTHING);
        else if (this.#mark === held) this.#mark = undefined;
      }
      throw failure;
    }
  }

  /** A key gives its first answer, which may be older than a token from outside. */
  async #placeMark(key: string): Promise<void> {
    if (this.#mark?.seq !== UNKNOWN_SEQ) return;
    await this.search(NOTHING).catch((failure: unknown) => {
      throw new OutcomeUnknownError(key, failure);
    });
  }

  #advance(seq: number, token: string): void {
    if (!this.#mark || this.#mark.seq < seq) this.#mark = { seq, token };
  }
}

/** A client of a whole cluster. Make one in each process with `connect`. It holds nothing that needs closing. */
export class Client extends Session {
  /** A session for one user, whose reads also never go back in time. It can go on from any token. */
  session(token?: string): Session {
    return new Session(this.cluster, this.writes, true, token);
  }
}

/** A node takes null for no value, and that is what `URLSearchParams.get` gives on a first page. */
function namesSnapshot(request: Request): boolean {
  const searches = [request, ...(request.searches ?? [])];
  return request.at != null || searches.some((search) => search.after != null && !search.newest);
}

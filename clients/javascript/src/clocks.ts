/** Clocks run at slightly different rates. */
const TRUSTED_MS = 60_000;

/** Puts the moment when a caller gives up in terms of the nodes' own clocks. */
export class Clocks {
  readonly #readings = new Map<string, { millis: number; at: number; address: string }>();

  knows(address: string): boolean {
    return this.#trusted().some(([, reading]) => reading.address === address);
  }

  /** By the name of each clock. */
  deadlines(giveUpAt: number): Map<string, number> {
    return new Map(this.#trusted().map(([name, { millis, at }]) => [name, Math.floor(millis + giveUpAt - at)]));
  }

  /** Gives the name of the clock that answered. */
  learn(address: string, response: Response): string | undefined {
    const [, name, millis] = /^(\w+)=(\d+)$/.exec(response.headers.get("Tessera-Clock") ?? "") ?? [];
    if (name) this.#readings.set(name, { millis: Number(millis), at: performance.now(), address });
    return name;
  }

  #trusted() {
    for (const [name, { at }] of this.#readings) if (performance.now() - at > TRUSTED_MS) this.#readings.delete(name);
    return [...this.#readings];
  }
}

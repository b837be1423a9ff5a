/** Which addresses are worth a request. These are hints, and none of them changes an answer. */

/** A node that is cut off may list too few, so one that it leaves out is checked for this long. */
const REMEMBERED_MS = 120_000;
/** An address that has not answered within this time of the last that did is not worth a try. */
const RECENT_MS = 10_000;
/** The nodes get two turns before a balancer gets one. */
const BALANCER_DELAY = 1.5;
const SILENT_SEED_DELAY = 2.5;

export class Node {
  /** Whether it has served a request or passed a check since it last failed. A seed starts so. */
  isSound: boolean;
  /** Whether the cluster has ever listed it. If not, it may be a balancer. */
  isDirect = false;
  isBeingChecked = false;
  answeredAt = -Infinity;

  constructor(
    readonly address: string,
    readonly isSeed: boolean,
  ) {
    this.isSound = isSeed;
  }

  answered(): void {
    this.isSound = true;
    this.answeredAt = performance.now();
  }
}

export class Nodes {
  all: Node[];
  #listed = new Set<string>();
  #primary: string | undefined;

  constructor(seeds: readonly string[]) {
    this.all = [...new Set(seeds)].map((address) => new Node(address, true));
  }

  update(listed: Set<string>, primary: string | undefined): void {
    const known = new Map(this.all.map((node) => [node.address, node]));
    for (const address of listed) {
      const node = known.get(address) ?? new Node(address, false);
      node.isDirect = true;
      known.set(address, node);
    }
    const since = performance.now() - REMEMBERED_MS;
    this.#listed = listed;
    this.#primary = primary;
    this.all = [...known.values()].filter(
      (node) => listed.has(node.address) || node.isSeed || node.isSound || node.answeredAt > since,
    );
  }

  sound(): Node[] {
    return this.all.filter((node) => node.isSound);
  }

  unsure(): Node[] {
    return this.all.filter((node) => !node.isSound || (node.isDirect && !this.#listed.has(node.address)));
  }

  /** The others are left to the checks while one is sound. So is one that a firewall may hide. */
  choose(tried: Node[], toPrimary: boolean): Node {
    const tries = (node: Node) => tried.filter((each) => each === node).length;
    const sound = this.sound();
    if (sound.length > 0) {
      const tieBreak = (node: Node) => Number((node.address === this.#primary) !== toPrimary) + Math.random();
      return cheapest(sound, (node) => tries(node) + (node.isDirect ? 0 : BALANCER_DELAY) + tieBreak(node) / 10);
    }
    const since = Math.max(...this.all.map((node) => node.answeredAt)) - RECENT_MS;
    const worthTrying = this.all.filter((node) => node.isSeed || node.answeredAt > since);
    worthTrying.sort((a, b) => b.answeredAt - a.answeredAt);
    return cheapest(worthTrying, (node) => tries(node) + (node.answeredAt > since ? 0 : SILENT_SEED_DELAY));
  }
}

/** The first of those that cost least. */
function cheapest(nodes: Node[], costOf: (node: Node) => number): Node {
  const costs = nodes.map((node) => ({ node, cost: costOf(node) }));
  return costs.reduce((best, each) => (each.cost < best.cost ? each : best)).node;
}

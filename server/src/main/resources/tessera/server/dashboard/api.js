// Calls to the node that served the page. The key lasts as long as the tab.

// A node that takes longer than this to describe itself must not be shown as well meanwhile.
const PATIENCE_MILLIS = 3_000;
// Searches may be slow, and a cluster that has lost a partition takes seconds to describe.
const LONG_PATIENCE_MILLIS = 10_000;

// A key may allow fewer requests a second than one poll makes.
const TRIES_OVER_RATE = 10;
const pause = () => new Promise((go) => setTimeout(go, 500 + 1000 * Math.random()));

/** Settles once a key that was typed has been tried. */
let keyTrial = Promise.resolve();

export class Refusal extends Error {
  constructor(problem) {
    super(problem.detail);
    this.status = problem.status;
  }
}

async function send(key, path, body, tries = 1) {
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    body: body && JSON.stringify(body),
    headers: { "Tessera-Proxy-Safe": "bodies", ...(key && { Authorization: `Bearer ${key}` }) },
    signal: AbortSignal.timeout(body || path === "/v1/cluster" ? LONG_PATIENCE_MILLIS : PATIENCE_MILLIS),
  });
  if (response.status === 429 && tries < TRIES_OVER_RATE) {
    return pause().then(() => send(key, path, body, tries + 1));
  }
  if (!response.ok) {
    throw new Refusal(await response.json());
  }
  return response.text();
}

/** Keeps the key only if the page can work with it, and otherwise throws. */
export function useKey(key) {
  const trial = send(key, "/v1/status").then(() => sessionStorage.setItem("api-key", key));
  keyTrial = Promise.allSettled([trial]);
  return trial;
}

export const text = (path, body) => keyTrial.then(() => send(sessionStorage.getItem("api-key"), path, body));

export const describe = (failure) => (failure instanceof Refusal ? failure.message : "No answer from this node");

export const json = async (path, body) => JSON.parse(await text(path, body));

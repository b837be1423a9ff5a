// Calls to the node that served the page. The key lasts as long as the tab.

// A node that takes longer than this to describe itself must not be shown as well meanwhile.
const PATIENCE_MILLIS = 3_000;
const POST_PATIENCE_MILLIS = 10_000;

let workingKey;

export class Refusal extends Error {
  constructor(problem) {
    super(problem.detail);
    this.status = problem.status;
  }
}

/** Returns false for what cannot be a key. A browser would refuse to send it, and so never learn that. */
export function useKey(key) {
  const usable = /^[!-~]+$/.test(key);
  if (usable) {
    sessionStorage.setItem("api-key", key);
  }
  return usable;
}

/** Goes back to the last key that worked, and says whether that is another. */
export function undoKey() {
  const isOther = Boolean(workingKey) && workingKey !== sessionStorage.getItem("api-key");
  return isOther && useKey(workingKey);
}

export async function text(path, body) {
  const key = sessionStorage.getItem("api-key");
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    body: body && JSON.stringify(body),
    headers: { "Tessera-Proxy-Safe": "bodies", ...(key && { Authorization: `Bearer ${key}` }) },
    signal: AbortSignal.timeout(body ? POST_PATIENCE_MILLIS : PATIENCE_MILLIS),
  });
  if (!response.ok) {
    throw new Refusal(await response.json());
  }
  workingKey = key;
  return response.text();
}

export const json = async (path, body) => JSON.parse(await text(path, body));

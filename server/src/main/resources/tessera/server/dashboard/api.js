// Calls to the node that served the page. The key lasts as long as the tab.

const PATIENCE_MILLIS = 10_000;

export class Refusal extends Error {
  constructor(problem) {
    super(problem.detail);
    this.status = problem.status;
  }
}

export const useKey = (key) => sessionStorage.setItem("key", key);

export async function text(path, body) {
  const key = sessionStorage.getItem("key");
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    body: body && JSON.stringify(body),
    headers: key ? { Authorization: `Bearer ${key}` } : {},
    signal: AbortSignal.timeout(PATIENCE_MILLIS),
  });
  if (!response.ok) {
    throw new Refusal(await response.json());
  }
  return response.text();
}

export const json = async (path, body) => JSON.parse(await text(path, body));

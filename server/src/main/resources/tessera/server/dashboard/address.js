// What the search shows, kept in the page's address so that it can be reloaded, shared and gone back to.

const DEFAULTS = { q: "", sort: "relevance", distinct: "", page: "1" };
const TICK = "f.";

/** `ticks` has, for each field, the labels of its ticked values. */
export function read() {
  const parameters = new URLSearchParams(location.search);
  const state = { ...DEFAULTS, ticks: new Map() };
  for (const name of new Set(parameters.keys())) {
    if (name.startsWith(TICK)) {
      state.ticks.set(name.slice(TICK.length), new Set(parameters.getAll(name)));
    } else if (Object.hasOwn(DEFAULTS, name)) {
      state[name] = parameters.get(name);
    }
  }
  return state;
}

/** Each keystroke would otherwise be a step for the browser's Back button. */
export function write(state, { typed }) {
  const parameters = new URLSearchParams();
  Object.keys(DEFAULTS)
    .filter((name) => String(state[name]) !== DEFAULTS[name])
    .forEach((name) => parameters.set(name, state[name]));
  state.ticks.forEach((labels, field) => labels.forEach((label) => parameters.append(TICK + field, label)));
  history[typed ? "replaceState" : "pushState"](null, "", parameters.size ? `?${parameters}` : location.pathname);
}

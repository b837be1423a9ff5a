// The search box: as you type, forgiving typos, with a sidebar of whatever facets the schema allows.

import * as address from "./address.js";
import * as api from "./api.js";
import { byId, count, duration, html, redraw } from "./dom.js";

const HITS = 10;
const LAST_PAGE = 10_000 / HITS + 1;
const FACET_FIELDS = 2;
const FACET_VALUES = 5;
const RANGES = [{ lt: 10 }, { gte: 10, lt: 50 }, { gte: 50, lt: 200 }, { gte: 200 }];

let fields;
let state;
let searches = 0;

/** That of the hits on show. Other pages of them come from it too, so that none repeats or is skipped. */
let snapshot;

const namesOf = (picks) => Object.keys(fields).filter((name) => picks(fields[name]));
const headlines = () => namesOf((field) => field.headline);
const price = () => namesOf((field) => field.type === "decimal")[0];
const keywords = () => namesOf((field) => field.type === "keyword");
const faceted = () => [...keywords().slice(0, FACET_FIELDS), ...(price() ? [price()] : [])];
const ticksOf = (field) => state.ticks.get(field) ?? new Set();

// Where the browser allows, 17.50 and a 20-digit integer keep their digits.
const parse = (text) =>
  JSON.parse(text, (_, value, { source } = {}) =>
    typeof value === "number" && source && source !== String(value) ? JSON.rawJSON(source) : value);

function request(at) {
  const valuesOf = (field) =>
    field === price() ? RANGES.filter((range) => ticksOf(field).has(label(range))) : [...ticksOf(field)];
  return {
    q: state.q,
    prefix: true,
    typos: true,
    match: "most",
    filter: Object.fromEntries(faceted().map((field) => [field, valuesOf(field)]).filter(([, values]) => values.length)),
    sort: state.sort,
    distinct: state.distinct || undefined,
    offset: (state.page - 1) * HITS,
    // One more than is shown says whether there is a next page.
    limit: HITS + 1,
    facets: faceted().map((field) => ({ field, ranges: field === price() ? RANGES : undefined, ignore_own_filter: true })),
    facet_limit: FACET_VALUES,
    at,
  };
}

function label(value) {
  if (typeof value === "string") {
    return value;
  }
  return value.gte === undefined ? `under ${value.lt}` : `${value.gte} ${value.lt ? `to ${value.lt}` : "and over"}`;
}

function choice(field, { value, count: matches }, exact) {
  // A box is kept through redraws only for the same field and value, so its first listener stays right.
  const box = html("input", { type: "checkbox" });
  box.checked = ticksOf(field).has(label(value));
  box.addEventListener("change", () => {
    const ticks = new Set(ticksOf(field));
    ticks[box.checked ? "add" : "delete"](label(value));
    change({ ticks: new Map(state.ticks).set(field, ticks) });
  });
  return html("label", { "data-key": JSON.stringify(value) }, box, html("span", {}, label(value)), html("small", {}, matches === undefined ? "" : `${count(matches)}${exact ? "" : "+"}`));
}

function facet(field, values, total) {
  // A ticked value stays in view when it is not among the commonest, or it could never be cleared.
  const absent = [...ticksOf(field)].filter((tick) => field !== price() && values.every(({ value }) => value !== tick)).map((value) => ({ value }));
  const note = total.exact ? [] : [html("small", {}, `in the first ${count(total.value)}`)];
  return html("div", { "data-key": field }, html("h2", {}, field, ...note), ...[...values, ...absent].map((each) => choice(field, each, total.exact)));
}

function hit(listing) {
  const [title, ...rest] = headlines().flatMap((name) => listing[name] ?? []);
  return html("li", {},
    html("details", {},
      html("summary", {},
        html("span", {}, String(title ?? listing.id)),
        html("small", {}, rest.join(" · ")),
        html("b", {}, JSON.stringify(listing[price()]) ?? "")),
      html("pre", {}, JSON.stringify(listing, null, 2))));
}

function summary({ total, fallback }, millis) {
  const matches = `${total.exact ? "" : "Over "}${count(total.value)} ${total.value === 1 ? "listing" : "listings"}`;
  return `${matches}${fallback ? ", counting those with only some of the words," : ""} at snapshot ${snapshot} in ${duration(millis)}`;
}

/** A snapshot is kept only for some seconds, and the newest then takes its place. */
async function ask(at) {
  try {
    return parse(await api.text("/v1/search", request(at)));
  } catch (failure) {
    return at !== undefined && failure instanceof api.Refusal ? ask() : { failure };
  }
}

async function search(at) {
  const turn = ++searches;
  const started = performance.now();
  const answer = await ask(at);
  if (turn !== searches) {
    return;
  }
  const hits = answer.hits ?? [];
  snapshot = answer.snapshot;
  byId("found").textContent = answer.failure?.message ?? summary(answer, performance.now() - started);
  byId("hits").replaceChildren(...hits.slice(0, HITS).map(hit));
  byId("page").textContent = `Page ${count(state.page)}`;
  byId("previous").disabled = state.page === 1;
  byId("next").disabled = hits.length <= HITS || state.page === LAST_PAGE;
  if (answer.facets) {
    redraw(byId("facets"),
      ...Object.entries(answer.facets).map(([field, values]) => facet(field, values, answer.facet_totals[field])));
  }
}

/** Anything but a turn of the page starts again from the first. */
function change(changes) {
  state = { ...state, page: 1, ...changes };
  search("page" in changes ? snapshot : undefined);
  address.write(state, { typed: "q" in changes });
}

/** An address may have been edited, or be from another schema. What has no control here is dropped. */
function followAddress() {
  state = address.read();
  state.page = Math.min(Math.max(1, parseInt(state.page) || 1), LAST_PAGE);
  byId("q").value = state.q;
  for (const name of ["sort", "distinct"]) {
    const select = byId(name);
    select.selectedIndex = Math.max(0, [...select.options].findIndex(({ value }) => value === state[name]));
    state[name] = select.value;
  }
  return search();
}

/** Does nothing once it has succeeded. */
export async function startSearch() {
  if (fields) {
    return;
  }
  fields = (await api.json("/v1/config")).schema.fields;
  const sorts = namesOf((field) => ["decimal", "integer", "number", "time"].includes(field.type))
    .flatMap((name) => [`${name}:asc`, `${name}:desc`]);
  byId("sort").replaceChildren(...["best_match", "relevance", ...sorts].map((sort) => html("option", {}, sort)));
  byId("distinct").append(...keywords().map((value) => html("option", { value }, `one for each ${value}`)));
  byId("search").addEventListener("submit", (event) => event.preventDefault());
  for (const name of ["q", "sort", "distinct"]) {
    byId(name).addEventListener(name === "q" ? "input" : "change", () => change({ [name]: byId(name).value }));
  }
  byId("previous").addEventListener("click", () => change({ page: Math.max(1, state.page - 1) }));
  byId("next").addEventListener("click", () => change({ page: Math.min(LAST_PAGE, state.page + 1) }));
  addEventListener("popstate", followAddress);
  await followAddress();
}

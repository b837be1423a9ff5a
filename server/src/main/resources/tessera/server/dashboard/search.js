// The search box: as you type, forgiving typos, with a sidebar of whatever facets the schema allows.

import * as address from "./address.js";
import * as api from "./api.js";
import { byId, count, duration, html, redraw } from "./dom.js";

const HITS = 10;
const LAST_PAGE = 10_000 / HITS + 1;
const SLOW_MILLIS = 500;
const FACET_FIELDS = 2;
const FACET_VALUES = 5;
const RANGES = [{ lt: 10 }, { gte: 10, lt: 50 }, { gte: 50, lt: 200 }, { gte: 200 }];

let fields;
let state;
let searches = 0;

/** Whether the last search failed in a way that may pass, and no other has begun. */
let mayRetry = false;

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
    preset: "shopper",
    prefix: true,
    filter: Object.fromEntries(faceted().map((field) => [field, valuesOf(field)]).filter(([, values]) => values.length)),
    sort: state.sort,
    distinct: state.distinct || undefined,
    count_distinct: state.distinct ? true : undefined,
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
  const absent = [...ticksOf(field)].filter((tick) => values.every(({ value }) => label(value) !== tick)).map((value) => ({ value }));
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

function summary({ total, distinct_total: groups, fallback }, millis) {
  const [{ exact, value }, noun] = groups ? [groups, "result"] : [total, "listing"];
  const matches = `${exact ? "" : "Over "}${count(value)} ${noun}${value === 1 ? "" : "s"}`;
  return `${matches}${fallback ? ", counting those with only some of the words," : ""} at snapshot ${snapshot} in ${duration(millis)}`;
}

/** Without an answer it shows only the ticks, so that they can be cleared. */
function show(note, answer) {
  const hits = answer?.hits ?? [];
  const facets = answer
    ? Object.entries(answer.facets ?? {}).map(([field, values]) => facet(field, values, answer.facet_totals[field]))
    : faceted().filter((field) => ticksOf(field).size).map((field) => facet(field, [], { exact: true }));
  byId("found").textContent = note;
  byId("hits").replaceChildren(...hits.slice(0, HITS).map(hit));
  byId("page").textContent = `Page ${count(state.page)}`;
  byId("previous").disabled = state.page === 1;
  byId("next").disabled = hits.length <= HITS || state.page === LAST_PAGE;
  redraw(byId("facets"), ...facets);
}

async function search(at, preface = "") {
  const turn = ++searches;
  const started = performance.now();
  mayRetry = false;
  byId("next").disabled = true;
  const slow = setTimeout(() => turn === searches && show("Searching…"), SLOW_MILLIS);
  const { answer, failure } = await api.text("/v1/search", request(at))
    .then((text) => ({ answer: parse(text) }), (thrown) => ({ failure: thrown }));
  clearTimeout(slow);
  if (turn !== searches) {
    return;
  }
  snapshot = answer?.snapshot ?? at;
  if (answer) {
    show(preface + summary(answer, performance.now() - started), answer);
  } else if (at !== undefined && failure.status === 410) {
    // The same page of a newer snapshot would repeat or skip hits.
    state = { ...state, page: 1 };
    address.write(state, { typed: true });
    await search(undefined, "The results have changed, so this is their first page. ");
  } else {
    mayRetry = failure.status !== 400;
    show(failure instanceof api.Refusal ? failure.message : "No answer from this node");
  }
}

/** Anything but a turn of the page starts again from the first. */
function change(changes) {
  state = { ...state, page: 1, ...changes };
  search("page" in changes ? snapshot : undefined);
  address.write(state, { typed: "q" in changes });
}

/** An address may have been edited, or be from another schema. What has no control here is dropped. */
function follow(wanted) {
  state = wanted;
  state.page = Math.min(Math.max(1, parseInt(state.page) || 1), LAST_PAGE);
  byId("q").value = state.q;
  for (const name of ["sort", "distinct"]) {
    const select = byId(name);
    select.selectedIndex = Math.max(0, [...select.options].findIndex(({ value }) => value === state[name]));
    state[name] = select.value;
  }
  return search();
}

function offerChoices() {
  const sorts = namesOf((field) => ["decimal", "integer", "number", "time"].includes(field.type))
    .flatMap((name) => [`${name}:asc`, `${name}:desc`]);
  byId("sort").replaceChildren(...["relevance", "best_match", ...sorts].map((sort) => html("option", {}, sort)));
  byId("distinct").replaceChildren(html("option", { value: "" }, "every listing"),
    ...keywords().map((value) => html("option", { value }, `one for each ${value}`)));
}

function listen() {
  for (const name of ["q", "sort", "distinct"]) {
    byId(name).addEventListener(name === "q" ? "input" : "change", () => change({ [name]: byId(name).value }));
  }
  byId("search").addEventListener("submit", () => change({}));
  byId("previous").addEventListener("click", () => change({ page: Math.max(1, state.page - 1) }));
  byId("next").addEventListener("click", () => change({ page: Math.min(LAST_PAGE, state.page + 1) }));
  addEventListener("popstate", () => follow(address.read()));
}

byId("search").addEventListener("submit", (event) => event.preventDefault());

/** Call it whenever the node is seen to serve. It starts the search, follows the schema, and tries again what has failed. */
export async function tendSearch() {
  const current = (await api.json("/v1/config")).schema.fields;
  if (JSON.stringify(current) !== JSON.stringify(fields)) {
    if (!fields) {
      listen();
    }
    fields = current;
    offerChoices();
    const typed = byId("q").value;
    follow(state ?? { ...address.read(), ...(typed ? { q: typed, page: 1 } : {}) });
  } else if (mayRetry) {
    search(state.page === 1 ? undefined : snapshot);
  }
}

// The search box: as you type, forgiving typos, with a sidebar of whatever facets the schema allows.

import * as address from "./address.js";
import * as api from "./api.js";
import { byId, count, duration, html, redraw } from "./dom.js";

const HITS = 10;
const LAST_PAGE = 10_000 / HITS + 1;
const SLOW_MILLIS = 500;
const FACET_FIELDS = 2;
const FACET_VALUES = 5;
const SUGGESTIONS = 5;
const RANGES = [{ lt: 10 }, { gte: 10, lt: 50 }, { gte: 50, lt: 200 }, { gte: 200 }];

let fields;
let state;
let searches = 0;

/** Whether the last search failed in a way that may pass, and no other has begun. */
let mayRetry = false;

/** That of the hits on show. Other pages of them come from its snapshot too, so that none repeats or is skipped. */
let token;

/** By page, the cursor that leads to it. Once the snapshot has gone, only a cursor still says where a page starts. */
let cursors = [];

/** Whether some page came from a newer snapshot than the first, so that the total no longer says which is the last. */
let hasMovedOn = false;

let isSearching = false;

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

function request(place) {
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
    limit: HITS,
    suggest: SUGGESTIONS,
    facets: faceted().map((field) => ({ field, ranges: field === price() ? RANGES : undefined, ignore_own_filter: true })),
    facet_limit: FACET_VALUES,
    profile: byId("profile").open || undefined,
    ...place,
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
  return html("label", { "data-key": JSON.stringify(value) }, box, html("span", { title: label(value) }, label(value)), html("small", {}, matches === undefined ? "" : `${count(matches)}${exact ? "" : "+"}`));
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

function summary({ total, distinct_total: groups, fallback, corrected, snapshot }, millis) {
  const [{ exact, value }, noun] = groups ? [groups, "result"] : [total, "listing"];
  const matches = `${exact ? "" : "Over "}${count(value)} ${noun}${value === 1 ? "" : "s"}`;
  return `${matches}${corrected ? ` for “${corrected.trim()}”` : ""}${fallback ? ", counting those with only some of the words," : ""} at snapshot ${snapshot} in ${duration(millis)}`;
}

function stages({ micros, counts }) {
  const total = Object.values(micros).reduce((sum, each) => sum + each, 0);
  const work = Object.entries(counts).map(([name, value]) => `${name} ${count(value)}`).join(" · ");
  return [
    ...Object.entries(micros).map(([name, value]) =>
      html("li", {}, html("span", {}, name), html("meter", { value, max: total, "aria-label": name }), `${count(value)} µs`)),
    html("li", {}, html("small", {}, work)),
  ];
}

/** Without an answer it shows only these values, such as the ticks, so that they can be cleared. */
function show(note, answer, valuesOf = () => []) {
  const hits = answer?.hits ?? [];
  const facets = answer
    ? Object.entries(answer.facets ?? {}).map(([field, values]) => facet(field, values, answer.facet_totals[field]))
    : faceted().filter((field) => ticksOf(field).size + valuesOf(field).length).map((field) => facet(field, valuesOf(field), { exact: true }));
  byId("found").textContent = note;
  byId("hits").replaceChildren(...hits.map(hit));
  redraw(byId("suggestions"), ...(answer?.suggestions ?? []).map((value) => html("button", { value }, value)));
  byId("page").textContent = `Page ${count(state.page)}`;
  redraw(byId("facets"), ...facets);
  byId("stages").replaceChildren(...(answer?.profile ? stages(answer.profile) : []));
}

/** One of them may have the keyboard's focus. */
const valuesOnShow = (field) =>
  [...byId("facets").querySelectorAll(`[data-key="${CSS.escape(field)}"] > label`)].map(({ dataset }) => ({ value: JSON.parse(dataset.key) }));

/** A button that is disabled loses the keyboard's focus, so the other takes it. */
function offerPages(answer) {
  const total = answer?.distinct_total ?? answer?.total;
  const isLast = !answer?.next || (total.exact && total.value === state.page * HITS && !hasMovedOn);
  const buttons = [byId("previous"), byId("next")];
  const focused = buttons.find((button) => button === document.activeElement);
  buttons[0].disabled = state.page === 1;
  buttons[1].disabled = isLast || state.page === LAST_PAGE;
  if (focused?.disabled) {
    buttons.find((button) => !button.disabled)?.focus();
  }
}

const placeOfPage = () => (cursors[state.page] ? { after: cursors[state.page] } : { at: token });

function startAgain(preface) {
  [token, cursors, hasMovedOn] = [undefined, [], false];
  return search({}, preface);
}

function backToFirstPage(preface) {
  state = { ...state, page: 1 };
  address.write(state, { typed: true });
  return startAgain(preface);
}

async function search(place, preface = "") {
  const turn = ++searches;
  const started = performance.now();
  mayRetry = false;
  isSearching = true;
  const slow = setTimeout(() => turn === searches && show("Searching…", undefined, valuesOnShow), SLOW_MILLIS);
  const { answer, failure } = await api.text("/v1/search", request(place))
    .then((text) => ({ answer: parse(text) }), (thrown) => ({ failure: thrown }));
  clearTimeout(slow);
  if (turn !== searches) {
    return;
  }
  isSearching = false;
  if (answer?.hits.length === 0 && state.page > 1 && !place.after) {
    await backToFirstPage(`There is no page ${count(state.page)}, so this is the first. `);
  } else if (answer) {
    token = answer.token;
    cursors[state.page + 1] = answer.next;
    offerPages(answer);
    show(preface + summary(answer, performance.now() - started), answer);
  } else if (place.after && !place.newest && failure.status === 410) {
    hasMovedOn = true;
    await search({ ...place, newest: true }, "The results have changed since the last page. ");
  } else if (place.at && failure.status === 410) {
    // The same page of a newer snapshot would repeat or skip hits.
    await backToFirstPage("The results have changed, so this is their first page. ");
  } else {
    mayRetry = failure.status !== 400 && failure.status !== 413;
    offerPages();
    show(failure.name === "TimeoutError" ? "This search has had no answer in 10 s, and will be tried again." : api.describe(failure));
  }
}

/** Anything but a turn of the page starts again from the first. */
function change(changes) {
  state = { ...state, page: 1, ...changes };
  if ("page" in changes) {
    search(placeOfPage());
  } else {
    startAgain();
  }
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
  return startAgain();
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
  byId("suggestions").addEventListener("click", ({ target: { value } }) => {
    if (value) {
      byId("q").value = value;
      byId("q").focus();
      change({ q: value });
    }
  });
  byId("previous").addEventListener("click", () => change({ page: Math.max(1, state.page - 1) }));
  byId("next").addEventListener("click", () => isSearching || change({ page: Math.min(LAST_PAGE, state.page + 1) }));
  byId("profile").addEventListener("toggle", ({ target }) => target.open && search(placeOfPage()));
  addEventListener("popstate", () => follow(address.read()));
}

byId("search").addEventListener("submit", (event) => event.preventDefault());

/** Call it whenever the node is seen to serve. It starts the search, follows the schema, and tries again what has failed. */
export async function tendSearch() {
  let current = fields;
  try {
    current = (await api.json("/v1/config")).schema.fields;
  } catch (failure) {
    if (!fields) {
      byId("found").textContent = api.describe(failure);
    }
  }
  if (JSON.stringify(current) !== JSON.stringify(fields)) {
    if (!fields) {
      listen();
    }
    fields = current;
    offerChoices();
    const typed = byId("q").value;
    follow(state ?? { ...address.read(), ...(typed ? { q: typed, page: 1 } : {}) });
  } else if (mayRetry) {
    search(state.page === 1 ? {} : placeOfPage());
  }
}

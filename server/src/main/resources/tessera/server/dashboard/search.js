// The search box: as you type, forgiving typos, with a sidebar of whatever facets the schema allows.

import * as api from "./api.js";
import { byId, count, duration, html, redraw } from "./dom.js";

const HITS = 10;
const FACET_FIELDS = 2;
const FACET_VALUES = 5;
const RANGES = [{ lt: 10 }, { gte: 10, lt: 50 }, { gte: 50, lt: 200 }, { gte: 200 }];

let fields;
let filter = {};
let searches = 0;

const namesOf = (picks) => Object.keys(fields).filter((name) => picks(fields[name]));
const headlines = () => namesOf((field) => field.headline);
const price = () => namesOf((field) => field.type === "decimal")[0];
const same = (a, b) => JSON.stringify(a) === JSON.stringify(b);

// Where the browser allows, 17.50 and a 20-digit integer keep their digits.
const parse = (text) =>
  JSON.parse(text, (_, value, { source } = {}) =>
    typeof value === "number" && source && source !== String(value) ? JSON.rawJSON(source) : value);

function request() {
  const keywords = namesOf((field) => field.type === "keyword").slice(0, FACET_FIELDS);
  const facets = keywords.map((field) => ({ field }));
  if (price()) {
    facets.push({ field: price(), ranges: RANGES });
  }
  return {
    q: byId("q").value,
    prefix: true,
    typos: true,
    match: "most",
    filter,
    sort: byId("sort").value,
    limit: HITS,
    facets: facets.map((facet) => ({ ...facet, ignore_own_filter: true })),
    facet_limit: FACET_VALUES,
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
  box.checked = same(filter[field], value);
  box.addEventListener("change", () => {
    filter = { ...filter, [field]: box.checked ? value : undefined };
    search();
  });
  return html("label", { "data-key": JSON.stringify(value) }, box, html("span", {}, label(value)), html("small", {}, `${count(matches)}${exact ? "" : "+"}`));
}

function facet(field, values, total) {
  // A chosen value stays in view when nothing has it, or it could never be cleared.
  const chosen = filter[field];
  const absent = chosen === undefined || values.some(({ value }) => same(value, chosen)) ? [] : [{ value: chosen, count: 0 }];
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

function summary({ total, fallback, snapshot }, millis) {
  const matches = `${total.exact ? "" : "Over "}${count(total.value)} ${total.value === 1 ? "listing" : "listings"}`;
  return `${matches}${fallback ? ", counting those with only some of the words," : ""} at snapshot ${snapshot} in ${duration(millis)}`;
}

async function search() {
  const turn = ++searches;
  const started = performance.now();
  const answer = await api.text("/v1/search", request()).then(parse).catch((failure) => ({ failure }));
  if (turn === searches) {
    byId("found").textContent = answer.failure?.message ?? summary(answer, performance.now() - started);
    byId("hits").replaceChildren(...(answer.hits ?? []).map(hit));
    if (answer.facets) {
      redraw(byId("facets"),
        ...Object.entries(answer.facets).map(([field, values]) => facet(field, values, answer.facet_totals[field])));
    }
  }
}

/** Does nothing once it has succeeded. */
export async function startSearch() {
  if (fields) {
    return;
  }
  fields = (await api.json("/v1/config")).schema.fields;
  const sorts = namesOf((field) => ["decimal", "integer", "number", "time"].includes(field.type))
    .flatMap((name) => [`${name}:asc`, `${name}:desc`]);
  byId("sort").replaceChildren(...["best_match", ...sorts].map((sort) => html("option", {}, sort)));
  byId("search").addEventListener("submit", (event) => event.preventDefault());
  byId("q").addEventListener("input", search);
  byId("sort").addEventListener("change", search);
  await search();
}

// Rates and latencies, from the differences between scrapes of /metrics.

import { byId, bytes, count, duration, html, redraw, svg } from "./dom.js";

const KEPT_SCRAPES = 61;
const LATENCY_SCRAPES = 10;
const READS = ["search", "searches", "suggest", "get", "gets"];
const WRITES = ["writes", "put", "patch", "delete"];

const scrapes = [];

function parse(text) {
  return [...text.matchAll(/^(\w+)(?:\{(.*)\})? (\S+)$/gm)].map(([, name, labels, value]) => ({
    name,
    value: Number(value),
    ...Object.fromEntries([...(labels ?? "").matchAll(/(\w+)="([^"]*)"/g)].map(([, key, text]) => [key, text])),
  }));
}

const total = (scrape, picks) => scrape.samples.filter(picks).reduce((sum, sample) => sum + sample.value, 0);

const growth = (from, to, picks) => Math.max(0, total(to, picks) - total(from, picks));

const named = (name) => (sample) => sample.name === name;

const answered = (routes) => (sample) =>
  sample.name === "tessera_requests_total" && routes.includes(sample.route) && ["ok", "not_found"].includes(sample.code);

const refused = (sample) =>
  sample.name === "tessera_requests_total" &&
  ["overloaded", "lagging", "too_stale", "unavailable", "outcome_unknown"].includes(sample.code);

function latencies(routes) {
  const from = scrapes.at(-Math.min(scrapes.length, LATENCY_SCRAPES));
  const to = scrapes.at(-1);
  const isBucket = (sample) => sample.name === "tessera_request_seconds_bucket" && routes.includes(sample.route);
  const within = (bound) => growth(from, to, (sample) => isBucket(sample) && sample.le === bound);
  const bounds = [...new Set(to.samples.filter(isBucket).map((sample) => sample.le))];
  const all = within("+Inf");
  const percentile = (share) => {
    const bound = bounds.find((each) => within(each) >= share * all);
    return bound === "+Inf" ? "over a minute" : `≤ ${duration(bound * 1000)}`;
  };
  return all ? `p50 ${percentile(0.5)}\np99 ${percentile(0.99)}` : "";
}

const TILES = [
  { title: "Reads a second", picks: answered(READS), note: () => latencies(READS) },
  { title: "Batches a second", picks: named("tessera_snapshot"), note: () => latencies(WRITES) },
  { title: "Refusals a second", picks: refused },
  { title: "Merges a minute", picks: named("tessera_merges_total"), scale: 60, scrapes: 20 },
  { title: "Written a second", picks: named("tessera_written_bytes_total"), format: bytes },
  { title: "Cores in use", picks: named("process_cpu_seconds_total") },
];

function tile({ title, picks, note = () => "", format = count, scale = 1, scrapes: window = 1 }) {
  const rates = scrapes.slice(1).map((to, i) => {
    const from = scrapes[Math.max(0, i + 1 - window)];
    return (scale * growth(from, to, picks)) / (to.seconds - from.seconds);
  });
  const peak = Math.max(...rates) || 1;
  const points = rates.map((rate, i) => `${KEPT_SCRAPES - rates.length + i - 1},${1 - rate / peak}`);
  return html("div", { class: "card" },
    html("h2", {}, title),
    html("b", {}, rates.length ? format(rates.at(-1)) : "…"),
    html("small", {}, note()),
    svg("svg", { viewBox: `0 0 ${KEPT_SCRAPES - 2} 1`, preserveAspectRatio: "none", "aria-hidden": true },
      svg("polyline", { points: points.join(" ") })));
}

export function showTraffic(metrics) {
  const scrape = { seconds: performance.now() / 1000, samples: parse(metrics) };
  const cpu = named("process_cpu_seconds_total");
  if (scrapes.length && total(scrape, cpu) < total(scrapes.at(-1), cpu)) {
    // The node has restarted, and no window may span its counters' reset.
    scrapes.length = 0;
  }
  scrapes.push(scrape);
  scrapes.splice(0, scrapes.length - KEPT_SCRAPES);
  redraw(byId("traffic"), ...TILES.map(tile));
}

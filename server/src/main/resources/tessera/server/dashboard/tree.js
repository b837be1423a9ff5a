// The relay tree, drawn from left to right, or on a phone as an indented list. Each node links to its own dashboard.

import { byId, count, duration, redraw, setText, svg } from "./dom.js";
import { groupName } from "./health.js";
import { lastHeard } from "./trouble.js";

const WIDTH = 164;
const HEIGHT = 46;
const COLUMN = WIDTH + 36;
const INDENT = 20;
const ROW = HEIGHT + 10;
const NAME_LETTERS = 18;

const phone = matchMedia("(max-width: 600px)");
const left = (node) => node.column * (phone.matches ? INDENT : COLUMN);

/** Gives each node a column and a row, and returns the number of rows. */
function place(nodes) {
  const children = Map.groupBy(nodes, (node) => node.parent);
  let rows = 0;
  const visit = (node, column) => {
    node.column = column;
    const below = (children.get(node.name) ?? []).filter((child) => child.column === undefined);
    node.row = below.length && !phone.matches ? rows : rows++;
    below.forEach((child) => visit(child, column + 1));
  };
  // Nodes that follow nobody are drawn as roots, and so is one of any that follow each other.
  const rank = (node) => (node.role === "primary" ? 0 : node.missing ? 3 : node.parent === null ? 1 : 2);
  for (const node of nodes.toSorted((a, b) => rank(a) - rank(b))) {
    if (node.column === undefined) {
      visit(node, 0);
    }
  }
  return rows;
}

function link(parent, child) {
  const [from, to] = [parent, child].map((node) => node.row * ROW + HEIGHT / 2);
  const start = phone.matches ? `M${left(parent) + INDENT / 2} ${from}` : `M${left(parent) + WIDTH} ${from}h18`;
  return svg("path", { d: `${start}V${to}H${left(child)}` });
}

function box(node, here) {
  const lag = node.missing ? lastHeard(node) : node.lag_ms === null ? "catching up" : `lag ${duration(node.lag_ms)}`;
  const state = !node.serving ? "down" : node.trouble !== null ? "troubled" : "";
  const name = node.name.length > NAME_LETTERS ? `${node.name.slice(0, NAME_LETTERS - 1)}…` : node.name;
  return svg("a", { href: `//${node.http}/`, "data-key": node.name, class: `${state} ${node.name === here ? "here" : ""}` },
    svg("g", { transform: `translate(${left(node)} ${node.row * ROW})` },
      svg("title", {}, `${node.name} at ${node.http}${node.trouble ? ` ${node.trouble}` : node.serving ? "" : " is not serving"}`),
      svg("rect", { width: WIDTH, height: HEIGHT, rx: 6 }),
      svg("circle", { cx: 14, cy: 15, r: 4 }),
      svg("text", { class: "name", x: 24, y: 19 }, name),
      svg("text", { x: 10, y: 37 }, node.missing ? "missing" : node.role === "builder" ? `builder of ${node.partition}` : node.role),
      svg("text", { class: "lag", x: WIDTH - 10, y: 37, "text-anchor": "end" }, lag)));
}

export function showTree(cluster, status) {
  const nodes = cluster.nodes;
  const height = place(nodes) * ROW - 6;
  const width = Math.max(...nodes.map(left)) + WIDTH + 4;
  const byName = new Map(nodes.map((node) => [node.name, node]));
  const tree = byId("tree");
  tree.setAttribute("viewBox", `-2 -2 ${width} ${height}`);
  tree.setAttribute("width", width);
  tree.setAttribute("height", height);
  redraw(tree,
    ...nodes.filter((node) => node.column > 0).map((node) => link(byName.get(node.parent), node)),
    ...nodes.map((node) => box(node, status.name)));
  const serving = nodes.filter((node) => node.serving).length;
  setText("tree-note", `${count(serving)} of ${count(nodes.length)} serving · epoch ${status.epoch}${cluster.partitions > 1 ? ` of ${groupName(status)}` : ""}`);
}

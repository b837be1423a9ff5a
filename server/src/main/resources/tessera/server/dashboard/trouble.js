// What an operator should know of, in words, with a button to remove each node that has gone.

import * as api from "./api.js";
import { byId, duration, html, redraw, setText } from "./dom.js";
import { groupName } from "./health.js";

const MOST_NODES = 12;

/** The node whose removal was last refused. */
let refusedName;

export const lastHeard = (node) => (node.last_heard_ms === null ? "" : `${duration(node.last_heard_ms)} ago`);

function ofNode(node, cluster) {
  const group = cluster.partitions > 1 ? ` of ${groupName(node)}` : "";
  const heard = node.missing && lastHeard(node) ? `; last heard ${lastHeard(node)}` : "";
  const remove = node.missing ? [html("button", { "data-name": node.name, "aria-label": `Remove ${node.name}` }, "Remove")] : [];
  return html("li", { "data-key": node.name }, html("b", {}, node.name), `${group} ${node.trouble ?? "is not serving"}${heard}.`, ...remove);
}

/** Returns how many things need attention. */
export function showTrouble(cluster) {
  const nodes = cluster.nodes.filter((node) => node.trouble !== null || !node.serving);
  const down = cluster.coordinators.filter((server) => !server.up);
  if (!nodes.some((node) => node.missing && node.name === refusedName)) {
    setText("trouble-note", "");
  }
  const lines = [
    ...(cluster.can_fail_over ? [] : [`The cluster cannot fail over, because ${cluster.cannot_fail_over_because}.`]),
    ...down.map((server) => `The coordinator at ${server.address} is down, or outside a quorum.`),
  ];
  redraw(byId("troubles"),
    ...lines.map((line) => html("li", {}, line)),
    ...nodes.slice(0, MOST_NODES).map((node) => ofNode(node, cluster)),
    ...(nodes.length > MOST_NODES ? [html("li", {}, `And ${nodes.length - MOST_NODES} more nodes.`)] : []));
  byId("trouble").hidden = lines.length + nodes.length === 0;
  return nodes.length + down.length;
}

/** Calls `removed` after each removal, and `needsKey` when the key in use may not remove a node. */
export function allowRemoval(removed, needsKey) {
  byId("troubles").addEventListener("click", async ({ target }) => {
    const name = target.dataset.name;
    if (name === undefined) {
      return;
    }
    try {
      await api.json("/v1/cluster/remove", { name });
      setText("trouble-note", "");
      removed();
    } catch (failure) {
      refusedName = name;
      setText("trouble-note", `${name} was not removed: ${failure.message}`);
      if (failure.status === 403) {
        needsKey();
      }
    }
  });
}

// Polls the node, and hands what it says to the panels.

import * as api from "./api.js";
import { byId, count } from "./dom.js";
import { startSearch } from "./search.js";
import { showStorage } from "./storage.js";
import { showTraffic } from "./traffic.js";
import { showTree } from "./tree.js";

const POLL_MILLIS = 1000;

// Asking after the cluster makes work for every node, so a large one is asked less often.
const CLUSTER_MILLIS_PER_NODE = 20;

let cluster;
let clusterDueAt = 0;

function showHealth(text, level) {
  byId("health").textContent = text;
  byId("health").className = `badge ${level}`;
}

function judge(status) {
  if (cluster.primary === null) {
    const waiting = cluster.waiting_for.length ? `; waiting for ${cluster.waiting_for.join(", ")}` : "";
    return [`No primary${waiting}`, "bad"];
  }
  if (!status.serving) {
    return ["This node is catching up", "bad"];
  }
  return cluster.can_fail_over ? ["Serving, and can fail over", ""] : ["Serving, but cannot fail over", "warn"];
}

async function refresh() {
  const [status, storage, metrics] = await Promise.all([
    api.json("/v1/status"),
    api.json("/v1/storage"),
    api.text("/metrics"),
  ]);
  showTraffic(metrics);
  showStorage(status, storage);
  if (performance.now() >= clusterDueAt) {
    cluster = await api.json("/v1/cluster");
    clusterDueAt = performance.now() + CLUSTER_MILLIS_PER_NODE * cluster.nodes.length;
    showTree(cluster, status.name);
  }
  document.title = `${status.name} · Tessera`;
  byId("identity").textContent =
    `${status.name} · ${status.role} · ${count(status.listings)} listings · snapshot ${status.snapshot}`;
  showHealth(...judge(status));
  if (status.serving) {
    await startSearch();
  }
}

async function poll() {
  let failure;
  try {
    if (!document.hidden) {
      await refresh();
    }
  } catch (thrown) {
    failure = thrown;
    showHealth(failure instanceof api.Refusal ? failure.message : "No answer from this node", "bad");
  }
  const needsKey = failure?.status === 401;
  byId("login").hidden = !needsKey;
  byId("panels").hidden = needsKey;
  byId("panels").classList.toggle("stale", failure !== undefined);
  if (!needsKey) {
    setTimeout(poll, POLL_MILLIS);
  }
}

byId("login").addEventListener("submit", (event) => {
  event.preventDefault();
  api.useKey(byId("key").value.trim());
  byId("login").hidden = true;
  poll();
});

poll();

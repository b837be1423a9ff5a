// Polls the node, and hands what it says to the panels.

import * as api from "./api.js";
import { byId, count, setText } from "./dom.js";
import { tendSearch } from "./search.js";
import { showStorage } from "./storage.js";
import { showTraffic } from "./traffic.js";
import { showTree } from "./tree.js";
import { allowRemoval, showTrouble } from "./trouble.js";

const POLL_MILLIS = 1000;

// Asking after the cluster makes work for every node, so a large one is asked less often.
const CLUSTER_MILLIS_PER_NODE = 20;

let cluster;
let troubles = 0;
let clusterDueAt = 0;
let polling = false;

function showHealth(text, level) {
  setText("health", text);
  byId("health").className = `badge ${level}`;
}

function judge(status) {
  if (cluster.primary === null) {
    const waiting = cluster.waiting_for.length ? `; waiting for ${cluster.waiting_for.join(", ")}` : "";
    return [`No primary that can commit${waiting}`, "bad"];
  }
  if (!status.serving) {
    return ["This node is catching up", "bad"];
  }
  if (!cluster.can_fail_over) {
    return ["Serving, but cannot fail over", "warn"];
  }
  return troubles ? ["Serving, but needs attention", "warn"] : ["Serving, and can fail over", ""];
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
    troubles = showTrouble(cluster);
  }
  document.title = `${status.name} · Tessera`;
  const held = status.partition === null ? `${status.partitions} partitions`
    : `${count(status.listings)} listings${status.partitions > 1 ? ` in partition ${status.partition}` : ""}`;
  setText("identity", `${status.name} · ${status.role} · ${held} · snapshot ${status.snapshot}`);
  showHealth(...judge(status));
  if (status.serving) {
    await tendSearch();
  }
}

function askForKey(why) {
  setText("login-note", why);
  byId("login").hidden = false;
  byId("key").select();
}

async function poll() {
  polling = true;
  let failure;
  try {
    if (!document.hidden) {
      await refresh();
    }
  } catch (thrown) {
    failure = thrown;
    showHealth(failure instanceof api.Refusal ? failure.message : "No answer from this node", "bad");
  }
  const isMistyped = failure?.status === 401 && api.undoKey();
  if (isMistyped) {
    askForKey("The cluster has no such key, so the one before is still in use.");
  }
  const needsKey = failure?.status === 401 && !isMistyped;
  byId("panels").hidden = needsKey;
  byId("panels").classList.toggle("stale", failure !== undefined);
  if (needsKey) {
    polling = false;
    askForKey("");
  } else {
    setTimeout(poll, POLL_MILLIS);
  }
}

byId("login").addEventListener("submit", (event) => {
  event.preventDefault();
  if (!api.useKey(byId("key").value.trim().replace(/^Bearer\s+/i, ""))) {
    askForKey("That is not a key: it has a space, a curly quote or another character that no key has.");
    return;
  }
  byId("login").hidden = true;
  if (!polling) {
    poll();
  }
});

// A hidden page does not poll, so what it shows on its return may be long past.
document.addEventListener("visibilitychange", () => showHealth("Asking this node…", "warn"));

allowRemoval(() => (clusterDueAt = 0), () => askForKey("Removing a node takes the admin key."));

poll();

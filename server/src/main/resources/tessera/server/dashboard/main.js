// Polls the node, and hands what it says to the panels.

import * as api from "./api.js";
import { byId, count, setText } from "./dom.js";
import { groupName, judge } from "./health.js";
import { tendSearch } from "./search.js";
import { showStorage } from "./storage.js";
import { showTraffic } from "./traffic.js";
import { showTree } from "./tree.js";
import { allowRemoval, showTrouble } from "./trouble.js";

const POLL_MILLIS = 1000;

// Asking after the cluster makes work for every node, so a large one is asked less often.
const CLUSTER_MILLIS_PER_NODE = 20;

const KEY_FAULTS = {
  401: "The cluster has no such key.",
  403: "That key may not read how the cluster stands. Use one with no scope, fields or origins.",
};

let cluster;
let troubles = 0;
let clusterDueAt = 0;
let surveying;
let polling = false;

function showHealth(text, level) {
  setText("health", text);
  byId("health").className = `badge ${level}`;
}

function identity(status) {
  const total = (cluster?.listings ?? null) === null ? "" : `${count(cluster.listings)} listings in `;
  const held = status.partitions > 1 ? `${groupName(status)} · ${total}${status.partitions} partitions` : `${count(status.listings)} listings`;
  return `${status.name} · ${status.role} · ${held} · snapshot ${status.snapshot}`;
}

/** It may take seconds, in which the node itself must still be watched. */
async function survey(status) {
  try {
    cluster = await api.json("/v1/cluster");
    clusterDueAt = performance.now() + CLUSTER_MILLIS_PER_NODE * cluster.nodes.length;
    showTree(cluster, status);
    troubles = showTrouble(cluster);
  } catch {
    cluster = undefined;
  }
  surveying = undefined;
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
    surveying ??= survey(status);
    await Promise.race([surveying, new Promise((go) => setTimeout(go, POLL_MILLIS))]);
  }
  document.title = `${status.name} · Tessera`;
  setText("identity", identity(status));
  showHealth(...(cluster ? judge(cluster, status, troubles) : ["Asking after the cluster…", "warn"]));
  if (status.serving) {
    tendSearch();
  }
}

function askForKey(why) {
  setText("login-note", why);
  byId("login").hidden = false;
  byId("cancel").hidden = !polling;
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
    showHealth(api.describe(failure), "bad");
  }
  const needsKey = failure?.status in KEY_FAULTS;
  byId("panels").hidden = needsKey;
  byId("panels").classList.toggle("stale", failure !== undefined);
  if (needsKey) {
    polling = false;
    showHealth("Needs an API key", "warn");
    askForKey("");
  } else {
    setTimeout(poll, POLL_MILLIS);
  }
}

byId("login").addEventListener("submit", async (event) => {
  event.preventDefault();
  const key = byId("key").value.trim().replace(/^Bearer\s+/i, "");
  // A browser would refuse to send anything else, which would look like a silent node.
  if (!/^[!-~]+$/.test(key)) {
    askForKey("That is not a key: it has a space, a curly quote or another character that no key has.");
    return;
  }
  try {
    await api.useKey(key);
  } catch (failure) {
    askForKey(KEY_FAULTS[failure.status] ?? api.describe(failure));
    return;
  }
  byId("login").hidden = true;
  if (!polling) {
    poll();
  }
});

byId("cancel").addEventListener("click", () => (byId("login").hidden = true));

// A hidden page does not poll, so what it shows on its return may be long past.
document.addEventListener("visibilitychange", () => {
  [cluster, clusterDueAt] = [undefined, 0];
  showHealth("Asking this node…", "warn");
});

allowRemoval(() => (clusterDueAt = 0), () => askForKey("Removing a node takes the admin key."));

poll();

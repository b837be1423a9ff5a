// This node's segments, and what keeps old snapshots on its disk.

import { byId, bytes, count, duration, html, redraw } from "./dom.js";

const percent = (part, whole) => `${(100 * part) / Math.max(1, whole)}%`;

function bar(segment, largest) {
  const size = segment.listings + segment.deleted;
  return html("div", {
    class: `${segment.loaded ? "" : "on-disk"} ${segment.merging ? "merging" : ""}`,
    title: `${segment.name}: ${count(segment.listings)} live, ${count(segment.deleted)} deleted, ${bytes(segment.bytes)}`,
    style: { height: percent(Math.log2(1 + size), Math.log2(1 + largest)) },
  }, html("i", { style: { height: percent(segment.deleted, size) } }));
}

const describe = (pin) =>
  `Snapshot ${pin.snapshot}, replaced ${duration(pin.age_ms)} ago, holds ${bytes(pin.bytes)}` +
  (pin.readers ? ` for ${count(pin.readers)} reading here` : " under a lease");

export function showStorage(status, storage) {
  const largest = Math.max(1, ...storage.segments.map((segment) => segment.listings + segment.deleted));
  redraw(byId("segments"), ...storage.segments.map((segment) => bar(segment, largest)));
  byId("segments-note").textContent = status.partition === null ? "are on the partitions' nodes"
    : `${storage.segments.length} · ${bytes(storage.index_memory_bytes)} in memory`;

  byId("pins-note").textContent = `hold ${bytes(status.pinned_bytes)} of ${bytes(status.disk_bytes)} on this node`;
  byId("disk").firstChild.style.width = percent(status.pinned_bytes, status.disk_bytes);
  const lines = storage.pins.length ? storage.pins.map(describe) : ["Only the newest snapshot is kept."];
  redraw(byId("pins"), ...lines.map((line) => html("li", {}, line)));
}

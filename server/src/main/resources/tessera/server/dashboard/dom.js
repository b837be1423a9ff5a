// Builds elements. A string child becomes a text node, so no listing or name is ever read as markup.

export const byId = (id) => document.getElementById(id);

function build(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name === "style") {
      Object.assign(element.style, value);
    } else {
      element.setAttribute(name, value);
    }
  }
  element.append(...children);
  return element;
}

export const html = (tag, attributes, ...children) => build(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  build(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

const keyOf = (node) => `${node.nodeName} ${node.dataset?.key ?? ""}`;

function copyInto(kept, wanted) {
  if (kept.nodeType === Node.TEXT_NODE) {
    if (kept.data !== wanted.data) {
      kept.data = wanted.data;
    }
    return;
  }
  for (const name of new Set([...kept.getAttributeNames(), ...wanted.getAttributeNames()])) {
    if (name === "style") {
      // The page's security policy lets a style be set only through this object.
      kept.style.cssText = wanted.style.cssText;
    } else if (!wanted.hasAttribute(name)) {
      kept.removeAttribute(name);
    } else if (kept.getAttribute(name) !== wanted.getAttribute(name)) {
      kept.setAttribute(name, wanted.getAttribute(name));
    }
  }
  if (kept.type === "checkbox") {
    kept.checked = wanted.checked;
  }
  redraw(kept, ...wanted.childNodes);
}

/**
 * Gives an element these children, by changing in place those that it has with the same tag and `data-key`.
 * Replacing them would lose the keyboard's focus, a selection, and a click whose button is still down.
 */
export function redraw(parent, ...children) {
  const focused = document.activeElement;
  const spare = Map.groupBy(parent.childNodes, keyOf);
  const next = children.map((wanted) => {
    const kept = spare.get(keyOf(wanted))?.shift();
    if (kept) {
      copyInto(kept, wanted);
    }
    return kept ?? wanted;
  });
  [...spare.values()].flat().forEach((unused) => unused.remove());
  next.forEach((child, i) => {
    if (parent.childNodes[i] !== child) {
      parent.insertBefore(child, parent.childNodes[i] ?? null);
    }
  });
  // Moving an element takes the focus from it.
  if (focused !== document.activeElement && parent.contains(focused)) {
    focused.focus({ preventScroll: true });
  }
}

export const setText = (id, text) => redraw(byId(id), document.createTextNode(text));

export const count = (value) => value.toLocaleString("en", { maximumFractionDigits: value < 10 ? 1 : 0 });

export function bytes(value) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(1, value)) / 10));
  return `${count(value / 1024 ** power)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

const UNITS = [["days", 86_400_000], ["h", 3_600_000], ["min", 60_000]];

export function duration(millis) {
  const [unit, size] = UNITS.find(([, each]) => millis >= 2 * each) ?? (millis < 1000 ? ["ms", 1] : ["s", 1000]);
  return `${count(millis / size)} ${unit}`;
}

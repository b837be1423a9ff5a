/** Writes JSON, and refuses what `JSON.stringify` would drop or change in silence. */
import { ExactNumber } from "./decode.js";

/** The members of an operation that limit which listings it changes. */
const GUARDS = ["delete_where", "patch_where", "if", "at_most"];

/** A listing may be an object with getters and methods. A request may have undefined members, and a guard neither. */
type Part = "listing" | "request" | "guard";

export function encode(request: object): string {
  return textOf(request, "request", "request");
}

/** One line of a batch. Nothing may drop out of a guard, since the write would reach more listings than it names. */
export function encodeOperation(operation: object): string {
  const own = dataOf(operation, "operation") as object;
  requireAllOwn(own, "operation");
  const members = Object.entries(own).filter(
    ([name, value]) => value !== undefined || (GUARDS.includes(name) && name !== "if"),
  );
  return objectOf(members, (name, value) => textOf(value, name, GUARDS.includes(name) ? "guard" : "listing"));
}

/** The changes of a patch, with the id of their listing. */
export function withId(changes: object, id: unknown): object {
  const own = dataOf(changes, "changes");
  if (typeof own !== "object" || own === null || Array.isArray(own)) throw new TypeError('"changes" must be an object');
  const members = membersOf(own, "changes", "listing");
  if (members.length === 0) requireAllOwn(own, "changes");
  return { ...Object.fromEntries(members), id };
}

function textOf(given: unknown, path: string, part: Part): string {
  const value = dataOf(given, path);
  if (Number.isFinite(value)) return String(value);
  if (typeof value === "bigint" || value instanceof ExactNumber) return value.toString();
  if (typeof value === "string" || typeof value === "boolean" || value === null) return JSON.stringify(value);
  if (Array.isArray(value)) {
    const items = Array.from(value, (item: unknown) => textOf(part === "guard" ? item : (item ?? null), path, part));
    return `[${items.join(",")}]`;
  }
  if (typeof value === "object") {
    return objectOf(membersOf(value, path, part), (name, member) => textOf(member, `${path}.${name}`, part));
  }
  if (value === undefined) throw new TypeError(`"${path}" is undefined; leave it out if it is not to narrow the write`);
  // NaN would be sent as null, which removes a field.
  throw unsendable(path, typeof value === "number" ? String(value) : `a ${typeof value}`);
}

function objectOf(members: [string, unknown][], text: (name: string, value: unknown) => string): string {
  return `{${members.map(([name, value]) => `${JSON.stringify(name)}:${text(name, value)}`).join(",")}}`;
}

/** What stands for the value. A Map, a promise or the like would be sent as an empty object. */
function dataOf(value: unknown, path: string): unknown {
  if (typeof value !== "object" || value === null || Array.isArray(value) || value instanceof ExactNumber) return value;
  if (ArrayBuffer.isView(value) && "length" in value) return Array.from(value as Float32Array);
  if (value instanceof Number || value instanceof String || value instanceof Boolean) return value.valueOf();
  if ("toJSON" in value && typeof value.toJSON === "function") {
    const json = (value as { toJSON(): unknown }).toJSON();
    if (json == null) throw unsendable(path, "an invalid date, or another object whose toJSON gives nothing");
    return json === value ? value : dataOf(json, path);
  }
  const kind = Object.prototype.toString.call(value).slice("[object ".length, -1);
  if (kind !== "Object" && Object.keys(value).length === 0) throw unsendable(path, `a ${kind}`);
  return value;
}

function membersOf(value: object, path: string, part: Part): [string, unknown][] {
  if (part !== "listing") requireAllOwn(value, path);
  // As an empty object it would be a range without bounds, or a filter that all pass.
  if (part !== "listing" && prototypesOf(value).length > 0 && Object.keys(value).length === 0) {
    throw unsendable(path, "an instance that shows no member");
  }
  // A class may keep its methods in its instances.
  const hasMethods = part === "listing" && prototypesOf(value).length > 0;
  return Object.entries(value).filter(
    ([, member]) => part === "guard" || (member !== undefined && !(hasMethods && typeof member === "function")),
  );
}

/** JSON has only the members that are an object's own, are enumerable, and are named by strings. */
function requireAllOwn(value: object, path: string): void {
  const sent = new Set<string | symbol>(Object.keys(value));
  for (const holder of [value, ...prototypesOf(value)]) {
    for (const name of Reflect.ownKeys(holder)) {
      const isMethod = holder !== value && typeof Object.getOwnPropertyDescriptor(holder, name)?.value === "function";
      if (!sent.has(name) && !isMethod) throw unsendable(`${path}.${String(name)}`, "inherited, hidden or a symbol's");
    }
  }
}

/** All but that of plain objects, which may be another realm's. */
function prototypesOf(value: object): object[] {
  const prototype = Object.getPrototypeOf(value) as object | null;
  return prototype === null || Object.hasOwn(prototype, "isPrototypeOf") ? [] : [prototype, ...prototypesOf(prototype)];
}

function unsendable(path: string, what: string): TypeError {
  return new TypeError(`"${path}" is ${what}, which cannot be sent as JSON`);
}

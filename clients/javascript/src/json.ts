/** JSON in which an integer that a number cannot hold, such as a version in nanoseconds, is a bigint. */
import { isInteger, parse, stringify } from "lossless-json";

/** The members of an operation that limit which listings it changes. */
const GUARDS = ["delete_where", "patch_where", "if", "at_most"];

export function encode(value: unknown): string {
  return stringify(value, requireSendable) ?? "null";
}

export function encodeBatch(operations: object[]): string {
  for (const [name, value] of operations.flatMap(Object.entries) as [string, unknown][]) {
    if (GUARDS.includes(name) && (name !== "if" || value !== undefined)) requireDefined(name, value);
  }
  return operations.map(encode).join("\n");
}

/** JSON leaves out what is undefined, so the write would reach more listings than it names. */
function requireDefined(path: string, value: unknown): void {
  if (value === undefined) throw new TypeError(`"${path}" is undefined; leave it out if it is not to narrow the write`);
  if (typeof value !== "object" || value === null) return;
  for (const [name, member] of Object.entries(value)) requireDefined(`${path}.${name}`, member);
}

export function decode<T>(text: string): T {
  return parse(text, null, numberOf) as T;
}

/** NaN would be sent as null, which removes a field, and a Set or a Map as an empty object. */
function requireSendable(name: string, value: unknown): unknown {
  // A model's Float32Array would be sent as an object too.
  if (ArrayBuffer.isView(value) && "length" in value) return Array.from(value as Float32Array);
  if (value instanceof Set || value instanceof Map) throw new TypeError(`"${name}" must be an array or a plain object`);
  const number = value instanceof Date ? value.getTime() : value;
  if (typeof number === "number" && !Number.isFinite(number)) {
    throw new TypeError(`"${name}" is ${String(value)}, which cannot be sent as JSON`);
  }
  return value;
}

function numberOf(text: string): number | bigint {
  const number = Number(text);
  return Number.isSafeInteger(number) || !isInteger(text) ? number : BigInt(text);
}

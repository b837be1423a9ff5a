/** JSON in which an integer that a number cannot hold, such as a version in nanoseconds, is a bigint. */
import { isInteger, parse, stringify } from "lossless-json";

export function encode(value: unknown): string {
  return stringify(value, requireFinite) ?? "null";
}

export function decode<T>(text: string): T {
  return parse(text, null, numberOf) as T;
}

/** It would be sent as null, which removes a field. */
function requireFinite(name: string, value: unknown): unknown {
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

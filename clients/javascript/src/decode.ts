/** Reads JSON. A number that a double would change is a bigint or an `ExactNumber`. */

const NUMBER = /^-?(0|[1-9]\d*)(?:\.(\d+))?(?:[eE]([+-]?\d+))?$/;
/** Any number without these is one that a double keeps. */
const MANY_DIGITS = /\d(?:\.?\d){15}|\d[eE][+-]?\d{3}/;
const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;
/** `JSON.parse` has no hook for a number's digits, so they pass through it as a string that starts with this. */
const QUOTED = `#${crypto.getRandomValues(new Uint32Array(4)).join("")}#`;

/** A decimal with more digits than a `number` keeps. It is sent with them all, and counts as the nearest number. */
export class ExactNumber extends Number {
  constructor(readonly digits: string) {
    super(digits);
    if (!NUMBER.test(digits)) throw new TypeError(`"${digits}" is not a number of JSON`);
  }

  override toString(): string {
    return this.digits;
  }
}

export function decode<T>(text: string): T {
  const quoted = MANY_DIGITS.test(text) ? text.replace(STRING_OR_NUMBER, quotedIfLong) : text;
  return JSON.parse(quoted, quoted.length === text.length ? undefined : revive) as T;
}

function quotedIfLong(token: string): string {
  return token.startsWith('"') || isKept(token) ? token : `"${QUOTED}${token}"`;
}

function isKept(digits: string): boolean {
  const number = Number(digits);
  if (isInteger(digits)) return Number.isSafeInteger(number);
  return String(number) === digits || (Number.isFinite(number) && normal(String(number)) === normal(digits));
}

function isInteger(digits: string): boolean {
  return /^-?\d+$/.test(digits);
}

/** The same for all the spellings of one magnitude. */
function normal(digits: string): string {
  const [, whole = "", fraction = "", exponent = "0"] = NUMBER.exec(digits) ?? [];
  const fromFirst = (whole + fraction).replace(/^0+/, "");
  return fromFirst && `${fromFirst.replace(/0+$/, "")}e${Number(exponent) + fromFirst.length - fraction.length}`;
}

function revive(_: string, value: unknown): unknown {
  if (typeof value !== "string" || !value.startsWith(QUOTED)) return value;
  const digits = value.slice(QUOTED.length);
  return isInteger(digits) ? BigInt(digits) : new ExactNumber(digits);
}

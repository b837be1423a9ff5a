export { Client, Session, connect } from "./client.js";
export type { Options, WriteOptions } from "./client.js";
export { ExactNumber } from "./decode.js";
export { OutcomeUnknownError, RefusedError, TesseraError, UnavailableError } from "./errors.js";
export type { Export } from "./export.js";
export type * from "./types.js";

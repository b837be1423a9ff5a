/** The types of requests and answers are those of the API's OpenAPI file. */
import type { components } from "./api.js";

type Schemas = components["schemas"];

export type Listing = Schemas["Listing"];
export type Page = Schemas["Page"];
export type Problem = Schemas["Problem"];
export type Written = Schemas["Written"];
export type Terms = Schemas["Terms"];
export type Search = Schemas["Search"];
export type SearchRequest = Schemas["SearchRequest"];
export type SuggestRequest = Schemas["SuggestRequest"];
export type Suggestions = Schemas["Suggestions"];
export type GetRequest = Omit<Schemas["GetsRequest"], "ids">;
export type ExportRequest = Omit<Schemas["ExportRequest"], "since" | "versions" | "deleted">;
export type Id = string | number | bigint;

type WithBigVersion<T> = T extends unknown ? Omit<T, "version"> & { version?: number | bigint } : never;
export type Operation = WithBigVersion<Schemas["Operation"]>;

export interface Change {
  id: string;
  /** Absent if the listing is deleted, or no longer passes the filters. */
  listing?: Listing;
}

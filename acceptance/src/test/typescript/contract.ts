// Checks every request and answer that passes through a client against the OpenAPI file.
import assert from "node:assert/strict";
import { Ajv2020 } from "ajv/dist/2020.js";
import type { Middleware } from "openapi-fetch";
import { parse } from "yaml";

type Json = Record<string, any>;

const METHODS = ["get", "put", "patch", "post", "delete", "options"];

export class Contract {
  private readonly file: Json;
  private readonly ajv = new Ajv2020({ allowUnionTypes: true, formats: { int64: true } });
  private readonly used = new Set<string>();

  constructor(yaml: string) {
    const raw = parse(yaml);
    this.file = closed(inlined(raw, raw));
  }

  readonly checks: Middleware = {
    onRequest: async ({ request, schemaPath }) => {
      const operation = this.operation(schemaPath, request);
      this.used.add(operation.operationId);
      await this.check(request, operation.requestBody?.content);
    },
    onResponse: async ({ request, response, schemaPath }) => {
      const { responses } = this.operation(schemaPath, request);
      await this.check(response, (responses[response.status] ?? responses.default).content);
    },
  };

  unusedOperations(): string[] {
    return Object.values<Json>(this.file.paths)
      .flatMap((path) => METHODS.flatMap((method) => path[method]?.operationId ?? []))
      .filter((id) => !this.used.has(id));
  }

  private operation(path: string, request: Request): Json {
    return this.file.paths[path][request.method.toLowerCase()];
  }

  private async check(message: Request | Response, content: Json | undefined) {
    const body = await message.clone().text();
    if (body === "") {
      return;
    }
    const type = message.headers.get("Content-Type")?.split(";")[0] ?? "";
    const media = content?.[type];
    assert(media, `${message.url}: the file has no ${type} here`);
    if (media["x-line-schema"]) {
      body.trim().split("\n").forEach((line) => this.validate(media["x-line-schema"], line));
    } else if (type.endsWith("json")) {
      this.validate(media.schema, body);
    }
  }

  private validate(schema: Json, json: string) {
    const valid = this.ajv.validate(schema, JSON.parse(json));
    assert(valid, `${JSON.stringify(this.ajv.errors)} in ${json}`);
  }
}

function mapped(node: any, each: (child: any) => any): any {
  if (Array.isArray(node)) {
    return node.map(each);
  }
  if (typeof node !== "object" || node === null) {
    return node;
  }
  return Object.fromEntries(Object.entries(node).map(([name, child]) => [name, each(child)]));
}

// A schema that holds itself, as a filter does, is checked three levels deep.
function inlined(node: any, root: Json, within: string[] = []): any {
  if (node?.$ref) {
    const names: string[] = node.$ref.split("/").slice(1);
    const target = names.reduce((parent, name) => parent[name], root);
    const depth = within.filter((outer) => outer === node.$ref).length;
    return depth < 3 ? inlined(target, root, [...within, node.$ref]) : {};
  }
  return mapped(node, (child) => inlined(child, root, within));
}

// The file lets answers gain members, for the sake of old clients. Here one that it lacks is a fault.
function closed(node: any): any {
  if (node?.allOf) {
    const parts: Json[] = node.allOf.map(closed);
    const properties = Object.assign({}, ...parts.map((part) => part.properties));
    const required = parts.flatMap((part) => part.required ?? []);
    return { type: "object", additionalProperties: false, properties, required };
  }
  const copy = mapped(node, closed);
  return node?.type === "object" && node.properties ? { additionalProperties: false, ...copy } : copy;
}

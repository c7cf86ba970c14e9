// A question is JSON, but a schema may have parsed an argument into a Date. The pause holds such arguments whole, for the yes.
import { isDeepStrictEqual } from "node:util";
import { deserialize, serialize } from "node:v8";
import { invalid } from "../errors.js";

export function asJson(value: unknown): unknown {
  return value === undefined ? undefined : JSON.parse(JSON.stringify(value, (_, part: unknown) => (typeof part === "bigint" ? String(part) : part)));
}

/** By their ids, the packed arguments of those calls that JSON would change. */
export function packParsed(calls: readonly { id: string; tool: string; input: unknown }[]): Record<string, string> {
  const changed = calls.map((call) => ({ ...call, input: withPrototypes(call.input) })).filter(({ input }) => !isDeepStrictEqual(asJson(input), input));
  return Object.fromEntries(changed.map(({ id, tool, input }) => [id, pack(tool, input)]));
}

/** Some parsers make objects with no prototype. Those are as good as plain ones, which is how they come back. */
function withPrototypes(value: unknown): unknown {
  if (Array.isArray(value)) return value.map(withPrototypes);
  if (value instanceof Map) return new Map([...value].map(withPrototypes) as [unknown, unknown][]);
  if (value instanceof Set) return new Set([...value].map(withPrototypes));
  if (typeof value !== "object" || value === null || ![null, Object.prototype].includes(Object.getPrototypeOf(value) as object | null)) return value;
  return Object.fromEntries(Object.entries(value).map(([name, part]) => [name, withPrototypes(part)]));
}

export function unpack(packed: string): unknown {
  return deserialize(Buffer.from(packed, "base64"));
}

function pack(tool: string, input: unknown): string {
  const refusal = `the arguments of ${tool} cannot be stored for a yes, since they hold a function or an object of a class. Build that in the tool`;
  let packed: string;
  try {
    packed = serialize(input).toString("base64");
  } catch (error) {
    throw invalid(refusal, error);
  }
  if (!isDeepStrictEqual(unpack(packed), input)) throw invalid(refusal);
  return packed;
}

// Checks of what the type system cannot promise, since arguments often come from a model
// or from plain JavaScript. The ledger checks the rest.
import { invalid } from "./errors.js";

/** The ledger's limit on a decision, request, receipt or result. */
export const MAX_PAYLOAD = 1 << 20;
/** Its limit on a name, in bytes. */
export const MAX_NAME = 256;
/** The longest that a Node timer can run. */
const MAX_MS = 2 ** 31 - 1;

/** Refuses what would be coerced or mended on the way, since two names could then become one. */
export function text(field: string, value: unknown): string {
  if (typeof value !== "string") throw invalid(`${field} must be a string, not ${value === null ? "null" : typeof value}`);
  if (!value.isWellFormed()) throw invalid(`${field} has half of a surrogate pair`);
  return value;
}

export function integer(field: string, value: unknown, min = -(2n ** 63n), max = 2n ** 63n - 1n): bigint {
  if (typeof value !== "bigint" && !Number.isSafeInteger(value)) {
    throw invalid(`${field} must be a whole number, not ${typeof value === "number" ? value : typeof value}`);
  }
  const n = BigInt(value as number | bigint);
  if (n < min || n > max) throw invalid(`${field} is ${n}, and must be from ${min} to ${max}`);
  return n;
}

export function count(field: string, value: unknown, min = 0): number {
  return Number(integer(field, value, BigInt(min), BigInt(MAX_MS)));
}

/** Rounds up, so that no bound or lease becomes shorter than stated. */
export function millis(field: string, value: unknown, min = 0): number {
  return count(field, typeof value === "number" ? Math.ceil(value) : value, min);
}

/** `Array.from` would take a single object, or a number, for an empty list. */
export function list<T>(field: string, value: Iterable<T>): T[] {
  if (typeof value !== "object" || !(Symbol.iterator in Object(value))) throw invalid(`${field} must be an array`);
  return Array.from(value);
}

/** Refuses such as the "false" of an environment variable. */
export function flag(field: string, value: unknown): boolean {
  if (typeof value !== "boolean") throw invalid(`${field} must be true or false`);
  return value;
}

export function oneOf<T extends string>(field: string, value: unknown, choices: readonly T[]): T {
  if (!choices.includes(value as T)) throw invalid(`${field} must be one of ${choices.join(", ")}`);
  return value as T;
}

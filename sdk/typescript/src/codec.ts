import { isUtf8 } from "node:buffer";
import { invalid, messageOf } from "./errors.js";
import { MAX_PAYLOAD } from "./inputs.js";

/**
 * Turns requests, receipts, decisions and results into the bytes that the ledger stores.
 * Equal requests must give equal bytes, or a retry's request will seem to differ.
 */
export interface Codec {
  encode(value: unknown): Uint8Array;
  decode(bytes: Uint8Array): unknown;
}

const utf8 = new TextDecoder("utf-8", { fatal: true });

/**
 * The default codec: compact JSON with sorted keys, and no bytes for undefined. Bytes that
 * are not JSON, which another SDK may have stored, are decoded as a Uint8Array.
 */
export const json: Codec = {
  encode: (value) => (value === undefined ? new Uint8Array() : Buffer.from(JSON.stringify(value, canonical))),
  decode(bytes) {
    if (bytes.length === 0) return undefined;
    try {
      return JSON.parse(utf8.decode(bytes)) as unknown;
    } catch {
      return bytes.slice();
    }
  },
};

/**
 * A receipt may have been typed by a person, so one that is not in the codec's form is text. So is
 * a bare number that would not come back as it was typed, such as 12E45 or one of twenty digits.
 */
export function decodeReceipt(codec: Codec, bytes: Uint8Array): unknown {
  let value: unknown;
  try {
    value = codec.decode(bytes);
  } catch {
    return asText(bytes);
  }
  if (codec !== json) return value;
  const garbledNumber = typeof value === "number" && String(value) !== asText(bytes);
  return garbledNumber || value instanceof Uint8Array ? asText(bytes) : value;
}

function asText(bytes: Uint8Array): string | Uint8Array {
  return isUtf8(bytes) ? utf8.decode(bytes) : bytes.slice();
}

/** Sorts keys, and refuses what JSON would silently turn into null or {}. */
function canonical(_key: string, value: unknown): unknown {
  if (typeof value === "number" && !Number.isFinite(value)) throw new TypeError(`JSON has no ${value}`);
  if (typeof value !== "object" || value === null || Array.isArray(value)) return value;
  const kind = Object.prototype.toString.call(value).slice("[object ".length, -1);
  if (kind !== "Object") throw new TypeError(`JSON has no ${kind}`);
  return Object.fromEntries(Object.entries(value).sort(([a], [b]) => (a < b ? -1 : 1)));
}

export function encode(codec: Codec, field: string, value: unknown): Uint8Array {
  let bytes: unknown;
  try {
    bytes = codec.encode(value);
  } catch (error) {
    throw invalid(`the ${field} cannot be stored: ${messageOf(error)}`, error);
  }
  if (!(bytes instanceof Uint8Array)) throw invalid(`the codec gave no Uint8Array for the ${field}`);
  if (bytes.length > MAX_PAYLOAD) throw invalid(`the ${field} is ${bytes.length} bytes, and the limit is ${MAX_PAYLOAD}`);
  return bytes;
}

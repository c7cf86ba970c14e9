import { randomInt } from "node:crypto";
import xxhash from "xxhash-wasm";

const ALPHABET = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567";

let hasher: ReturnType<typeof xxhash> | undefined;

/** It ends as the ledger's do, in the top of its task's hash, so that a webhook finds the call by the token. */
export async function newToken(task: string): Promise<string> {
  const hash = (await (hasher ??= xxhash())).h64(task);
  const random = Array.from({ length: 14 }, () => randomInt(ALPHABET.length));
  const route = Array.from({ length: 6 }, (_, i) => Number((hash >> BigInt(59 - 5 * i)) & 31n));
  return [...random, ...route].map((digit) => ALPHABET.charAt(digit)).join("");
}

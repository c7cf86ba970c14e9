// The failures of a replacement or a swap that got halfway.
import { ADVICE, describe as lineOf, listing } from "./advice.js";
import type { Claim } from "./claim.js";
import { LedgerError, messageOf } from "./errors.js";

/** What a change has done so far. */
export interface Halfway {
  /** The same in words for a model. */
  readonly advice: string;
  /** Returns an error like the given one that says so. The given one is never changed, since other steps may share it. */
  readonly explain: (error: unknown) => Error;
}

/** For a replacement whose old effect is gone, or is being cancelled. */
export function afterCancelling(old: Claim): Halfway {
  const gone = old.state === "compensated";
  const what = `${describe(old)} ${gone ? "was" : "is being"} cancelled`;
  const line = `${gone ? "This was cancelled to make room, and no longer stands" : "This is being cancelled to make room, so do not count on it"}: ${lineOf(old)}`;
  const details = gone ? { cancelled: old } : {};
  const explain = (error: unknown) => {
    if (!(error instanceof LedgerError)) return copyOf(error, `${messageOf(error)} (before that, ${what})`, details);
    // The ledger's own advice already says so.
    const advice = error.cancelled?.token === old.token ? error.advice : error.advice && `${error.advice}\n${line}`;
    return error.saying(`${what}, and then its replacement failed: ${error.message}`, { ...details, advice });
  };
  return { advice: line, explain };
}

/** For a swap whose new effect stands. */
export function afterSwapping(made: Claim): Halfway {
  const what = `${describe(made)} was made, but the effect that it takes the place of is not cancelled`;
  const line = `This stands now: ${lineOf(made)}`;
  const explain = (error: unknown) => {
    if (!(error instanceof LedgerError)) return copyOf(error, `${messageOf(error)} (${what})`, { made });
    const advice = error.advice && `${listing(error.code === "kept" ? ADVICE.swapKept : ADVICE.swapUnresolved, error.claims)}\n${line}`;
    return error.saying(`${what}: ${error.message}`, { made, advice });
  };
  return { advice: `The new one was made, and the old one may still be being cancelled. Do not book again.\n${line}`, explain };
}

/** Has the class and the members of the original, which is its cause, so that it is caught in the same way. */
function copyOf(original: unknown, message: string, details: Partial<Pick<LedgerError, "cancelled" | "made">>): Error {
  const copy = new Error(message, { cause: original });
  // They are not enumerable, which keeps payloads out of logs.
  for (const [key, value] of Object.entries(details)) Object.defineProperty(copy, key, { value });
  if (!(original instanceof Error)) return copy;
  // A getter or a method may use private fields, which only the original has.
  for (let holder: object | null = original; holder && holder !== Error.prototype; holder = Reflect.getPrototypeOf(holder)) {
    for (const key of Reflect.ownKeys(holder).filter((name) => name !== "constructor" && !Object.hasOwn(copy, name))) {
      const get = () => {
        const member: unknown = Reflect.get(original, key);
        return typeof member === "function" ? (member.bind(original) as unknown) : member;
      };
      const set = (value: unknown) => Object.defineProperty(copy, key, { value, writable: true });
      Object.defineProperty(copy, key, { get, set, configurable: true, enumerable: Object.prototype.propertyIsEnumerable.call(original, key) });
    }
  }
  return Object.setPrototypeOf(copy, Reflect.getPrototypeOf(original)) as Error;
}

function describe({ intent, provider, token }: Claim): string {
  return `${JSON.stringify(intent.kind)} at ${JSON.stringify(provider)} (token ${token})`;
}

// Ready checks for the four kinds of provider. Whatever their functions throw is "unknown",
// but for a Throttled or an EndedAtProvider: a failure never means that nothing happened.
import type { Claim } from "./claim.js";
import type { Grant, Order } from "./effect.js";
import { EndedAtProvider, invalid, Throttled } from "./errors.js";
import { orderOf, toBeAwaited } from "./grant.js";
import { integer } from "./inputs.js";
import { type Accepted, unwrap } from "./pending.js";
import { type CheckFinding, type Chore, kindsOfChecks, opaqueChecks, type ProviderKind } from "./provider.js";
import { within } from "./signals.js";

type Check<Request, Receipt> = (claim: Claim<Request>, signal: AbortSignal) => Promise<CheckFinding<Receipt>>;

function ofKind<Request, Receipt>(kind: ProviderKind | undefined, check: Check<Request, Receipt>): Check<Request, Receipt> {
  kindsOfChecks.set(check, kind);
  return check;
}

function exists<Receipt>(record: Accepted<Receipt>): CheckFinding<Receipt> {
  return { outcome: "exists", ...unwrap(record) };
}

function spellsAMiss(answer: unknown): boolean {
  return answer === undefined || answer === null || answer === false || (Array.isArray(answer) && answer.length === 0);
}

/** Returns the receipts of all effects that carry the claim's token. */
export type Search<Request, Receipt> = Chore<Claim<Request>, readonly Accepted<Receipt>[]>;

/**
 * For a service that can find a token's effect or else bar the token for good, in one
 * transaction. `findOrBar` returns the receipt, or null once it has barred the token.
 */
export function fencingCheck<Request = unknown, Receipt = unknown>(findOrBar: Chore<Claim<Request>, Accepted<Receipt> | null>): Check<Request, Receipt> {
  return ofKind<Request, Receipt>("fencing", async (claim, signal) => {
    const receipt = await findOrBar(claim, signal);
    // A forgotten return must not free a slot.
    if (receipt === undefined) throw new Error("findOrBar returned undefined, instead of a receipt or null");
    // Nor may a miss that is spelt another way pass for a receipt.
    if (receipt !== null && spellsAMiss(receipt)) throw new Error(`findOrBar returned ${JSON.stringify(receipt)}, instead of a receipt or null`);
    return receipt === null ? { outcome: "barred" } : exists(receipt);
  });
}

/** For a provider that can be searched by token. A miss frees the slot only after the provider's `lateCallBoundMs`. */
export function lookupCheck<Request = unknown, Receipt = unknown>(search: Search<Request, Receipt>): Check<Request, Receipt> {
  return ofKind<Request, Receipt>(undefined, async (claim, signal) => {
    const hits = await search(claim, signal);
    if (!Array.isArray(hits)) throw new Error("the search returned no array");
    if (hits.some(spellsAMiss)) throw new Error("the search returned a miss among its receipts; return an empty array if there are none");
    // Adopting one would hide the others.
    if (hits.length > 1) throw new Error(`${hits.length} effects carry token ${claim.token}; undo all but one`);
    return hits.length === 0 ? { outcome: "absent" } : exists(hits[0] as Accepted<Receipt>);
  });
}

/** What a repeat has of the grant that the first call had. The ledger keeps no needs for it: put what they decide in the request. */
export type RepeatGrant = Order & Pick<Grant, "readToken" | "signal"> & { token: string };

export interface IdempotencyKeys<Request, Receipt> {
  /** Sends the journaled request again, exactly, with the token as its key. Like the tool, it returns a Pending if the provider has only accepted the call. */
  repeat: (request: Request, grant: RepeatGrant) => Accepted<Receipt> | Promise<Accepted<Receipt>>;
  /** The least time for which the provider remembers a key, such as 24 hours at Stripe. */
  keyLifetimeMs: number;
  /**
   * How long before the key's end repeats stop. Half of it is for the repeat to arrive, and
   * half for the difference between this clock and the ledger's. Default: a quarter of the lifetime.
   */
  marginMs?: number;
  /**
   * Whether an error of `repeat` is a refusal that the provider has stored under the key. One
   * that it gives before looking at the key, such as a 401 or 429, says nothing about the first call.
   */
  isStoredDecline?: (error: unknown) => boolean;
  /** Used when a repeat fails unclearly, as with a stored 500, and once repeating is unsafe. A hit settles the claim; a miss leaves it to a person. */
  search?: Search<Request, Receipt>;
}

/**
 * For a provider that replays its answer to a repeated key. The check performs the effect if
 * the first call never arrived. Once the key may be forgotten, a repeat would be a second
 * effect, so it stops well before.
 */
export function idempotentCheck<Request = unknown, Receipt = unknown>(keys: IdempotencyKeys<Request, Receipt>): Check<Request, Receipt> {
  const lifetimeMs = Number(integer("keyLifetimeMs", keys.keyLifetimeMs, 1n));
  const marginMs = keys.marginMs ?? lifetimeMs / 4;
  if (!(marginMs > 0 && marginMs < lifetimeMs)) throw invalid(`marginMs is ${marginMs}, and must be above 0 and below keyLifetimeMs`);
  const search = keys.search && lookupCheck(keys.search);
  return ofKind("idempotent", async (claim, signal) => {
    // The key is no older than its claim. A claim from the future shows that the clocks cannot be compared.
    const sinceStampMs = Date.now() - claim.claimedAtMs;
    const ageKnown = !claim.searchOnly && sinceStampMs > -marginMs / 2;
    const keyLives = ageKnown && Math.max(sinceStampMs, claim.ageMs ?? 0) < lifetimeMs - marginMs;
    // A recheck of a voided claim must not bring its effect about. A pending one's repeat would only replay "pending".
    if (claim.state !== "in_doubt" || claim.pending || !keyLives) {
      const found = await search?.(claim, signal);
      return found?.outcome === "exists" ? found : { outcome: "unknown" };
    }
    try {
      const limitMs = Math.min(marginMs / 2, 2 ** 31 - 1);
      const { request, token } = claim;
      const readToken = () => toBeAwaited(() => Promise.resolve(token));
      const receipt = await within(limitMs, signal, async (limited) => keys.repeat(request, { ...orderOf(claim, request), readToken, token, signal: limited.native }));
      return exists(receipt);
    } catch (error) {
      if (error instanceof EndedAtProvider) throw error;
      if (keys.isStoredDecline?.(error) === true) return { outcome: "barred" };
      const found = error instanceof Throttled ? undefined : await search?.(claim, signal);
      if (found?.outcome === "exists") return found;
      throw error;
    }
  });
}

const MAX_REMEMBERED = 10_000;

/**
 * For a provider that cannot be asked. It calls `notify`, so that a person can settle the
 * claim: once for each claim in this process, unless more than 10,000 are open.
 */
export function opaqueCheck<Request = unknown>(notify: Chore<Claim<Request>, unknown>): Check<Request, never> {
  const notified = new Set<string>();
  const check: Check<Request, never> = async (claim, signal) => {
    if (!notified.has(claim.token)) {
      await notify(claim, signal);
      if (notified.size === MAX_REMEMBERED) notified.clear();
      notified.add(claim.token);
    }
    return { outcome: "unknown" };
  };
  opaqueChecks.add(check);
  return check;
}

import type { RequestOf } from "./bridge.js";
import type { Claim } from "./claim.js";
import { type Codec, encode } from "./codec.js";
import { shared } from "./copies.js";
import { invalid } from "./errors.js";
import * as v1 from "./gen/intentledger/v1/ledger_pb.js";
import { count, flag, integer, millis, oneOf, text } from "./inputs.js";
import { unwrap } from "./pending.js";

/** Both ask for the chore again later, and "throttled" for fewer at once. Anything thrown is "unknown". */
interface Undecided {
  outcome: "unknown" | "throttled";
}

/** The provider took the call, and the effect has since failed, lapsed or been cancelled, for good. */
interface HasEnded {
  outcome: "ended";
}

export type CheckFinding<Receipt = unknown> =
  /**
   * The provider acted. The receipt is what the call would have returned, and the amount the actual one.
   * An effect that is pending becomes final only with `pending: false`, or a receipt in a Confirmed.
   */
  | { outcome: "exists"; receipt: Receipt; amount?: number; pending?: boolean }
  | HasEnded
  /** It did not act, and never will under this token. */
  | { outcome: "barred" }
  /** It sees nothing, though a late call could still land. */
  | { outcome: "absent" }
  | Undecided;

export type CancelFinding =
  /**
   * The effect is undone for good. The amount is the fee retained. For an amended effect this counts only if the
   * function has read `claim.amended`, or says `coversAmendments`. Otherwise the effect is taken as kept.
   */
  | { outcome: "cancelled"; amount?: number; coversAmendments?: boolean }
  /** The effect exists and will never be undone. If some of a payment has gone back, the amount is what is left. */
  | { outcome: "kept"; amount?: number }
  | HasEnded
  | Undecided;

export type Finding = CheckFinding | CancelFinding;

/** Asks a provider about a claim. The signal aborts at the provider's `timeoutMs`, or when the worker stops. */
export type Chore<Subject, Answer> = (subject: Subject, signal: AbortSignal) => Answer | Promise<Answer>;

/** The kinds of provider at which no call goes without its token. */
const KINDS = ["idempotent", "fencing"] as const;
export type ProviderKind = (typeof KINDS)[number];

/** The ready checks, with their provider's kind if it needs the token. */
export const kindsOfChecks = shared("kindsOfChecks", new WeakMap<object, ProviderKind | undefined>());

/** The checks that ask a person, since their provider cannot be asked. */
export const opaqueChecks = shared("opaqueChecks", new WeakSet<object>());

/** A provider that only `needsToken` is treated as the stricter kind. */
export function kindOf({ kind, check, needsToken }: AnyProvider): ProviderKind | undefined {
  const stated = flag("needsToken", needsToken ?? false) ? "idempotent" : undefined;
  return kind === undefined ? ((check && kindsOfChecks.get(check)) ?? stated) : oneOf("the provider's kind", kind, KINDS);
}

/** An outside system at which effects are made. docs/providers.md explains the settings. */
export interface Provider<Request = unknown, Receipt = unknown> {
  name: string;
  /**
   * With a kind, a call that throws with its token unread is declined, and no check makes the call that it
   * refused. `idempotentCheck` and `fencingCheck` imply it; state it if you wrap those or write your own.
   */
  kind?: ProviderKind;
  /**
   * Every call carries its token, as a kind implies. So a call that throws before it has read its token has sent nothing. Otherwise
   * only a Declined says so: no search could find a call that went without its token, and its claim waits for a person.
   */
  needsToken?: boolean;

  /** Finds out whether the call under the claim's token acted. With no check, a claim in doubt waits for `Ledger.settle`. */
  check?: Chore<Claim<Request>, CheckFinding<Receipt>>;
  /** Undoes the claim's effect, and all that its `amended` lists. It must be safe to repeat, as with the claim's `cancelKey` for its idempotency key. While no worker of the provider has one, a cancellation is `kept` at once. */
  cancel?: Chore<Claim<Request, Receipt>, CancelFinding>;
  /** Its effects, such as mails, need no undoing. Otherwise a close that cancels lists each that it cannot undo. */
  nothingToUndo?: boolean;
  /**
   * With "keep", a retry need not ask again for an earlier attempt's effects, as when its list of people has changed. It needs
   * `nothingToUndo`. An effect that is left out is listed if another attempt sent one of its kind. Default "refuse".
   */
  ifLeftOut?: "refuse" | "keep";
  /**
   * For a provider with no check. With "assume_done", a call in doubt counts as made, so it may be lost. Its claim is then
   * `assumed`, and its receipt is undefined. A call with an amount, a purpose or a budget is never assumed.
   * Default "ask": a person settles it. State that, and this process tells the ledger that there is no check, so callers are parked at once.
   */
  ifUnknown?: "ask" | "assume_done";
  /** Replaces `check` for a provider that takes several claims in one request. It returns one finding for each, in order. */
  checkBatch?: Chore<Claim<Request>[], CheckFinding<Receipt>[]>;

  /** The longest that a call can take to show after its claim fell in doubt. Without it, "absent" never frees a slot. */
  lateCallBoundMs?: number;
  /** Of the settings being replaced. It is needed only to weaken them, as by a shorter `lateCallBoundMs`. */
  version?: number;
  /** The most requests that the provider serves at once, calls and batches together. Default: inferred. */
  capacity?: number;
  /** The most checks in a batch. Default 1. */
  batchSize?: number;
  /** The most batches out at once over the whole cluster. */
  maxChecks?: number;
  /** The most batches started a second. */
  maxChecksPerSecond?: number;
  /** How long a worker that has gone silent keeps its chores. Default 5,000. */
  choreTimeoutMs?: number;
  /** A batch call takes a token for each item, so a check may repeat one alone. */
  keysPerItem?: boolean;
  /** How long a pending effect waits for its first check. Later ones are ever further apart. Default 60,000. */
  pendingCheckMs?: number;

  /** Bounds one call of a check or cancel. Default 300,000. */
  timeoutMs?: number;
  /** The most batches that one worker has in progress. Default 2,048. */
  maxBatches?: number;
}

// eslint-disable-next-line @typescript-eslint/no-explicit-any -- A receipt is both taken and returned, so no other type admits every provider.
export type AnyProvider = Provider<never, any>;

export function nameOf(provider: string | AnyProvider): string {
  return typeof provider === "object" ? provider.name : provider;
}

export function canCheck({ check, checkBatch }: Pick<AnyProvider, "check" | "checkBatch">): boolean {
  return checkBatch !== undefined || (check !== undefined && !opaqueChecks.has(check));
}

export function wireSettings(provider: AnyProvider, needsToken: boolean): RequestOf<"setProvider"> {
  const { lateCallBoundMs } = provider;
  if (lateCallBoundMs === 0) throw invalid('lateCallBoundMs is 0, which would free a slot on the first "absent": give a real bound, or leave it out for none');
  if (provider.nothingToUndo && provider.cancel) throw invalid("a provider with nothingToUndo can have no cancel");
  const keeps = oneOf("ifLeftOut", provider.ifLeftOut ?? "refuse", ["refuse", "keep"]) === "keep";
  if (keeps && !provider.nothingToUndo) throw invalid('ifLeftOut "keep" needs nothingToUndo');
  const assumes = oneOf("ifUnknown", provider.ifUnknown ?? "ask", ["ask", "assume_done"]) === "assume_done";
  if (assumes && canCheck(provider)) throw invalid('ifUnknown "assume_done" is for a provider with no check');
  return {
    ifLeftOut: keeps ? v1.IfLeftOut.KEEP : v1.IfLeftOut.UNSPECIFIED,
    ifUnknown: assumes ? v1.IfUnknown.ASSUME_DONE : v1.IfUnknown.UNSPECIFIED,
    nothingToUndo: flag("nothingToUndo", provider.nothingToUndo ?? false),
    name: text("the provider's name", provider.name),
    lateCallBoundMs: lateCallBoundMs === undefined ? undefined : millis("lateCallBoundMs", lateCallBoundMs, 1),
    needsToken,
    version: integer("version", provider.version ?? 0, 0n),
    capacity: count("capacity", provider.capacity ?? 0),
    batchSize: count("batchSize", provider.batchSize ?? 0),
    maxChecks: count("maxChecks", provider.maxChecks ?? 0),
    maxChecksPerS: count("maxChecksPerSecond", provider.maxChecksPerSecond ?? 0),
    choreTimeoutMs: millis("choreTimeoutMs", provider.choreTimeoutMs ?? 0),
    keysPerItem: provider.keysPerItem === true,
    pendingCheckMs: millis("pendingCheckMs", provider.pendingCheckMs ?? 0),
  };
}

/** Whether a finding says that an effect exists, and not whether it is final. */
export function isBare(finding: Finding | undefined): boolean {
  return finding?.outcome === "exists" && (unwrap(finding.receipt).pending ?? finding.pending) === undefined;
}

/** Throws if the finding is not among the given outcomes, or cannot be stored. */
export function wireFinding(codec: Codec, finding: Finding | undefined, outcomes: readonly Finding["outcome"][]) {
  const outcome = oneOf("the outcome", finding?.outcome, outcomes);
  const stated = finding as { receipt?: unknown; amount?: number; pending?: boolean; coversAmendments?: boolean };
  // A check that passes on a Pending from the tool's own code must not make the effect final.
  const { receipt, amount, pending } = { ...stated, ...unwrap(stated.receipt) };
  return {
    outcome: v1.Outcome[outcome.toUpperCase() as Uppercase<typeof outcome>],
    receipt: outcome === "exists" ? encode(codec, "receipt", receipt) : new Uint8Array(),
    amount: amount === undefined ? undefined : integer("the amount", amount, 0n),
    pending: outcome === "exists" && Boolean(pending),
    coversAmendments: outcome === "cancelled" ? stated.coversAmendments : undefined,
  };
}

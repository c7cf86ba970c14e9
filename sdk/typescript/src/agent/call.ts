import { AsyncLocalStorage } from "node:async_hooks";
import { createHash } from "node:crypto";
import type { Claim } from "../claim.js";
import type { Life, TurnRef } from "../life.js";
import type { Plan, Slot } from "../plan.js";
import type { Signal } from "../signals.js";

/** What a call asks of the ledger: an effect, those of a batch, or the token of one to cancel or to keep. */
export interface Ask {
  plans?: readonly Plan[];
  cancel?: string;
  keep?: string;
}

/** A turn has room for 256 entries. The rest of a larger batch is judged when it claims. */
const MAX_ENTRIES = 16;
const MAX_ID_LENGTH = 64;

/** Names a tool call to the ledger. Some models' ids carry kilobytes of their own state. */
export function wireId(id: string): string {
  return /^[!-~]+$/.test(id) && id.length <= MAX_ID_LENGTH ? id : createHash("sha256").update(id).digest("hex");
}

/** Gives the entries that a turn has for one tool call. One whose ask is unknown has an empty entry. */
export function wireAsk({ plans, cancel, keep }: Ask = {}): { claim?: Slot & { strict: true }; unpriced?: boolean; cancel?: string; keep?: string }[] {
  return plans?.slice(0, MAX_ENTRIES).map(({ slot, price }) => ({ claim: { ...slot, strict: true }, unpriced: price !== undefined })) ?? [{ cancel, keep }];
}

/** What an adapter hears of the protected calls that one of a model's tool calls makes. */
export interface ToolCall {
  readonly id: string;
  readonly life: Life;
  /** The framework's, which also carries a tool's timeout. */
  readonly signal: AbortSignal | undefined;
  /** Returns the call's place in a stored turn, if it has one. */
  admit(ask: Ask, signal: Signal): Promise<TurnRef | undefined>;
  /** Whether the model has accepted what a refusal is about, so that the call may ask again. */
  accepts(refusal: unknown): Promise<boolean>;
  /** The claim was made, handed over, kept or cancelled. With advice, it is not what was asked for. */
  obtained(claim: Claim, advice?: string): void;
  failed(error: unknown): void;
  /** What the model must hear of a call that failed, though its error does not say so. */
  mention(advice: string): void;
}

export const currentToolCall = new AsyncLocalStorage<ToolCall | undefined>();

/** A tool may run a step of its own, whose calls are not the model's. */
export function toolCallOf(life: Life): ToolCall | undefined {
  const call = currentToolCall.getStore();
  return call?.life === life ? call : undefined;
}

import { AsyncLocalStorage } from "node:async_hooks";
import type { Claim } from "../claim.js";
import type { Life } from "../life.js";
import type { Plan } from "../plan.js";
import type { Signal } from "../signals.js";

/** What a call asks of the ledger: one of an effect, or the token of one to cancel or to keep. */
export interface Ask {
  plan?: Plan;
  cancel?: string;
  keep?: string;
}

/** What an adapter hears of the protected calls that one of a model's tool calls makes. */
export interface ToolCall {
  readonly id: string;
  readonly nameOf: ((protectedTool: object) => string | undefined) | undefined;
  readonly life: Life;
  /** The framework's, which also carries a tool's timeout. */
  readonly signal: AbortSignal | undefined;
  /** Returns if the call may go to the ledger. A batch has no `ask`: it is judged when it claims. */
  admit(ask: Ask | undefined, signal: Signal): Promise<void>;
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

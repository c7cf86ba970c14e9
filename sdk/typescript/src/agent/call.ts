import { AsyncLocalStorage } from "node:async_hooks";
import type { Intent } from "../claim.js";
import type { Performed } from "../effect.js";
import type { Life } from "../life.js";
import type { Plan } from "../performer.js";
import type { Signal } from "../signals.js";

/** What an adapter hears of the protected calls that one of a model's tool calls makes. */
export interface ToolCall {
  readonly life: Life;
  /** The framework's, which also carries a tool's timeout. */
  readonly signal: AbortSignal | undefined;
  /** Returns if the call may claim. A batch has no plan: it is judged when it claims. */
  admit(plan: Plan | undefined, signal: Signal): Promise<void>;
  performed(result: Performed<unknown>): void;
  failed(intent: Intent, error: unknown): void;
}

export const currentToolCall = new AsyncLocalStorage<ToolCall>();

/** A tool may run a step of its own, whose calls are not the model's. */
export function toolCallOf(life: Life): ToolCall | undefined {
  const call = currentToolCall.getStore();
  return call?.life === life ? call : undefined;
}

import type { Attempt } from "../attempt.js";
import { planOf } from "../plan.js";
import { foresight } from "../tool.js";
import type { Ask } from "./call.js";
import { resolving } from "./resolving.js";
import type { Member } from "./turn.js";

/** Whether a function is known to claim, keep or cancel. */
export const isProtected = (execute: object) => foresight.has(execute) || resolving.has(execute);

/** A model's call of a function, with what its input says that it will ask for. With no function, somebody else answers it. */
export function memberOf(attempt: Attempt, execute: object | undefined, call: { id: string; tool: string; input: unknown; invalid?: boolean; context?: unknown }): Member {
  const { id, tool, input, invalid, context } = call;
  const effectOf = execute && foresight.get(execute);
  const how = execute && resolving.get(execute);
  const foresee = (): Ask | undefined => {
    try {
      if (how) return { [how]: (input as { token: unknown }).token };
      return effectOf && { plans: [planOf(attempt.parts.life, effectOf(input, context))] };
    } catch {
      return undefined; // The call itself will fail so, and be dealt with then.
    }
  };
  const member = { id, tool, input, isProtected: execute !== undefined && isProtected(execute) };
  return invalid ? { ...member, state: "rejected" } : { ...member, state: execute ? "waiting" : "ended", ask: foresee() };
}

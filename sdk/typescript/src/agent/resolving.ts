// The tools with which a model acts on a refusal.
import { describe } from "../advice.js";
import { invalid } from "../errors.js";
import { readEffects } from "../reads.js";
import { readTask } from "../task.js";
import { currentToolCall } from "./call.js";
import { ModelCall } from "./modelcall.js";

interface Resolution {
  token: string;
  needs?: string[] | null;
}

/** `description` and `parameters`, a JSON Schema, are for the model. */
export interface ResolvingTool {
  (input: Resolution): Promise<string>;
  description: string;
  parameters: Record<string, unknown>;
}

/** The tools that keep or cancel, with which they do. */
export const resolving = new WeakMap<object, "keep" | "cancel">();

function resolvingTool(how: "keep" | "cancel", description: string, properties: object, resolve: (input: Resolution, call: ModelCall) => Promise<string>): ResolvingTool {
  const tool = (input: Resolution) => {
    const call = currentToolCall.getStore();
    if (!(call instanceof ModelCall)) throw invalid("keepEffect and cancelEffect work only in a turn of converse, or a run of intentledger/vercel");
    return resolve(input, call);
  };
  resolving.set(tool, how);
  const parameters = { type: "object", properties: { token: { type: "string" }, ...properties }, required: ["token"], additionalProperties: false };
  return Object.assign(tool, { description, parameters });
}

/** Lets the model keep an effect. Advice names it `keep_effect`. */
export const keepEffect = resolvingTool(
  "keep",
  "Keep a booking or other action that an earlier run made, given its token. If something that it was for has gone, give as `needs` the tokens of what it is for now.",
  { needs: { type: "array", items: { type: "string" } } },
  async ({ token, needs }, call) => {
    const { attempt } = call.conversation;
    // Models also give an empty list for no reason. It unties an effect only from what has gone.
    const forNothing = needs?.length === 0;
    let claim = await attempt.keep(token, { needs: forNothing ? undefined : (needs ?? undefined) });
    if (forNothing && claim.unfounded) claim = await attempt.keep(token, { needs });
    return `Kept: ${describe(claim)}`;
  },
);

/** Lets the model cancel an effect of its own step, or one whose base has gone. Advice names it `cancel_effect`. */
export const cancelEffect = resolvingTool("cancel", "Cancel a booking or other action of this step, given its token.", {}, async ({ token }, call) => {
  if (await isOfAnotherStep(call, token)) throw invalid("that belongs to another step, and this one may cancel only its own. Leave it, and tell the user");
  return cancel({ token }, call);
});

/** Lets the model cancel any effect of the task. It is for a step whose job is to cancel. */
export const cancelAnyEffect = resolvingTool("cancel", "Cancel a booking or other action of this task, given its token.", {}, cancel);

async function cancel({ token }: Resolution, call: ModelCall): Promise<string> {
  return `No longer stands: ${describe(await call.conversation.attempt.cancel(token))}`;
}

/** A cancel undoes a whole sale, so a refund of another step's charge belongs to that step. */
async function isOfAnotherStep({ life }: ModelCall, token: string): Promise<boolean> {
  if (life.observed) return false; // It cancels nothing.
  const { bridge, ref, signal } = life;
  const [effects, { open }] = await Promise.all([readEffects(bridge, ref.task, 0, signal), readTask(bridge, ref.task, signal)]);
  const claims = new Map([...effects.map(({ claim }) => claim), ...open].map((claim) => [claim.token, claim]));
  const named = claims.get(token);
  const isUnfounded = open.some((claim) => claim.token === token && claim.unfounded);
  return named !== undefined && !isUnfounded && (claims.get(named.sale) ?? named).step !== ref.step;
}

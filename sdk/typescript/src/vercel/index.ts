// The Vercel AI SDK: one call of it is one attempt, and its protected tools are the effects.
import * as ai from "ai";
import type { Ledger } from "../ledger.js";
import { withLateParts } from "./deferred.js";
import { type AgentStep, generate, type Run, stream, type StreamedRun } from "./run.js";
import type { Session } from "./session.js";
import { subagentHooks } from "./subagents.js";

export type { AgentStep, Ending, Run, StreamedRun } from "./run.js";
export { cancelAnyEffect, cancelEffect, keepEffect, withContext } from "./tools.js";

ai.registerTelemetry(subagentHooks);

type Context = Record<string, unknown>;
type Output = ai.OutputInterface;
type Text = ai.OutputInterface<string, string>;

/**
 * The AI SDK's `generateText`, as one attempt at a step, unless the step is done. Take the step's names from the
 * business, never from a chat or tool-call id. If a protected call was left undone and nothing has made it good
 * since, this releases the step and throws `unmet`.
 */
export function generateText<Tools extends ai.ToolSet, Runtime extends Context = Context, Out extends Output = Text>(
  ledger: Ledger,
  step: AgentStep,
  options: Parameters<typeof ai.generateText<Tools, Runtime, Out>>[0],
): Promise<Run<ai.GenerateTextResult<Tools, Runtime, Out>>> {
  return generate(ledger, step, options.abortSignal, async (session, abortSignal) => ai.generateText<Tools, Runtime, Out>(await session.adapt(withSignal(options, abortSignal))));
}

/** The like for `streamText`. It resolves once the attempt has begun, and holds the step until the stream ends. */
export function streamText<Tools extends ai.ToolSet, Runtime extends Context = Context, Out extends Output = Text>(
  ledger: Ledger,
  step: AgentStep,
  options: Parameters<typeof ai.streamText<Tools, Runtime, Out>>[0],
): Promise<StreamedRun<ai.StreamTextResult<Tools, Runtime, Out>>> {
  return stream(ledger, step, options.abortSignal, async (session, abortSignal) => ai.streamText<Tools, Runtime, Out>(await session.adapt(forStream(options, abortSignal, session))));
}

/** The like for a ToolLoopAgent's `generate`. */
export function generateAgent<Options, Tools extends ai.ToolSet, Runtime extends Context, Out extends Output>(
  ledger: Ledger,
  step: AgentStep,
  agent: ai.ToolLoopAgent<Options, Tools, Runtime, Out>,
  call: Parameters<typeof agent.generate>[0],
): Promise<Run<ai.GenerateTextResult<Tools, Runtime, Out>>> {
  return generate(ledger, step, call.abortSignal, (session, abortSignal) => adaptAgent(agent, session).generate(withSignal(call, abortSignal)));
}

/** The like for a ToolLoopAgent's `stream`. */
export function streamAgent<Options, Tools extends ai.ToolSet, Runtime extends Context, Out extends Output>(
  ledger: Ledger,
  step: AgentStep,
  agent: ai.ToolLoopAgent<Options, Tools, Runtime, Out>,
  call: Parameters<typeof agent.stream>[0],
): Promise<StreamedRun<ai.StreamTextResult<Tools, Runtime, Out>>> {
  return stream(ledger, step, call.abortSignal, (session, abortSignal) => adaptAgent(agent, session).stream(forStream(call, abortSignal, session)));
}

/** A copy of the agent whose call is adapted after its own `prepareCall`, which may choose the tools. */
function adaptAgent<Agent extends { settings: object }>(agent: Agent, session: Session): Agent {
  const { prepareCall, onError } = agent.settings as { prepareCall?: (call: object) => Promise<object | undefined>; onError?: unknown };
  const adapt = async (call: object) => session.adapt({ ...((await prepareCall?.(call)) ?? call), onError });
  return new ai.ToolLoopAgent({ ...agent.settings, prepareCall: adapt } as never) as unknown as Agent;
}

function withSignal<Options extends object>(options: Options, abortSignal: AbortSignal): Options {
  return { ...options, abortSignal };
}

function forStream<Options extends { experimental_transform?: unknown }>(options: Options, abortSignal: AbortSignal, session: Session): Options {
  const transforms = [() => withLateParts(session.late), options.experimental_transform ?? []].flat();
  return { ...options, abortSignal, experimental_transform: transforms };
}

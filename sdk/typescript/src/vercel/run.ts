// Runs a call of the AI SDK as an attempt, and decides whether it has finished the step.
import type { FinishReason, StoppedBy } from "ai";
import { currentToolCall } from "../agent/call.js";
import { type AgentStep, needRequires } from "../agent/conversation.js";
import { LedgerError } from "../errors.js";
import type { Ledger } from "../ledger.js";
import { endsOnItsTool, type Steps } from "./ending.js";
import { Session } from "./session.js";

export type { AgentStep };

/** How a run ended. */
export interface Ending {
  /** The run waits for an approval, or for a tool without `execute`. The step was released: run it again with the answer in `messages`. */
  paused: boolean;
  /** The step's result as stored: the run's `output` if it has one, and else its last text. Undefined if paused. */
  result: unknown;
}

export interface Run<Response> extends Ending {
  /** What the AI SDK returned. Undefined if the step was already done, and no model was called. */
  response: Response | undefined;
}

export interface StreamedRun<Response> {
  /** What the AI SDK returned. Undefined if the step was already done, and no model was called. */
  response: Response | undefined;
  /** Settles after the stream has ended, whether or not anybody reads that. Only this says that the step is done. */
  ended: Promise<Ending>;
}

type Eventual<T> = T | PromiseLike<T>;

/** What the adapter reads of a generated or a streamed result. */
interface Outcome {
  readonly stoppedBy?: Eventual<StoppedBy | undefined>;
  readonly finalStep: Eventual<{ text: string; finishReason: FinishReason; content: readonly { type: string }[] }>;
  readonly steps: Eventual<Steps>;
  readonly output: unknown;
}

interface Streamed extends Outcome {
  readonly stream: AsyncIterable<{ type: string; error?: unknown }>;
}

/** Calls the AI SDK with the options that `session.adapt` gives, and with `abortSignal`. */
type Start<Response> = (session: Session, abortSignal: AbortSignal) => Promise<Response>;

/** Leaves `ledger.run` in a way that releases the step. */
class Paused extends Error {}

export async function generate<Response extends Outcome>(ledger: Ledger, step: AgentStep, signal: AbortSignal | undefined, start: Start<Response>): Promise<Run<Response>> {
  let response: Response | undefined;
  const ending = await attempt(ledger, step, signal, async (session, abortSignal) => (response = await start(session, abortSignal)));
  return { ...ending, response };
}

export function stream<Response extends Streamed>(ledger: Ledger, step: AgentStep, signal: AbortSignal | undefined, start: Start<Response>): Promise<StreamedRun<Response>> {
  return new Promise((resolve, reject) => {
    let report: ((event: { error: unknown }) => unknown) | undefined;
    const ended: Promise<Ending> = attempt(ledger, step, signal, async (session, abortSignal) => {
      const response = await start(session, abortSignal);
      const parts = response.stream;
      report = session.settings.onError ?? (({ error }) => console.error(error));
      resolve({ response, ended });
      let failure: { error?: unknown } | undefined;
      for await (const part of parts) if (part.type === "error") failure ??= part;
      if (!failure) return response;
      report = undefined; // The AI SDK has reported it.
      throw failure.error;
    });
    // A caller that only pipes the stream must neither crash on a rejection nor miss it.
    const failed = async (error: Error) => {
      reject(error);
      if (!signal?.aborted) await report?.({ error });
    };
    ended.then(() => resolve({ response: undefined, ended }), failed).catch(console.error);
  });
}

async function attempt(ledger: Ledger, step: AgentStep, signal: AbortSignal | undefined, start: Start<Outcome>): Promise<Ending> {
  needRequires(step);
  const signals = [step.signal, signal].filter((given) => given !== undefined);
  try {
    const result = await ledger.run({ ...step, signal: signals.length > 1 ? AbortSignal.any(signals) : signals[0] }, async (current) => {
      const session = new Session(ledger, current);
      const { stopped } = session.conversation;
      // A tool may start a run with a step of its own, which is no sub-agent of the tool's step.
      const running = currentToolCall.run(undefined, () => start(session, stopped.native));
      // The AI SDK may wrap the reason for an abort, or return as if all were well.
      return finish(session, step, await running.finally(() => stopped.throwIfAborted()));
    });
    return { paused: false, result };
  } catch (error) {
    if (error instanceof Paused) return { paused: true, result: undefined };
    throw error;
  }
}

/** Finishes the step if the run is known to have ended normally, and otherwise throws. */
async function finish(session: Session, { task, step }: AgentStep, outcome: Outcome): Promise<unknown> {
  const { text, finishReason, content } = await outcome.finalStep;
  const stoppedBy = await outcome.stoppedBy;
  const whole = finishReason === "stop" || (finishReason === "tool-calls" && stoppedBy !== "model");
  const { observed } = session.conversation.attempt.parts.life;
  if (!whole && !observed) throw new Error(`intentledger: the model's answer was cut off (${finishReason}), so ${task}/${step} is not finished`);
  const turn = session.closeTurn();
  if (stoppedBy === "approval" || stoppedBy === "tool-without-execute") {
    await session.conversation.pause(marksOfPause(content), turn, session.inputs.asWritten);
    throw new Paused();
  }
  // The default stopWhen ends a run after one message, which may have booked and not yet paid.
  if (!observed && stoppedBy !== "model" && !(await endsOnItsTool(session.settings.stopWhen, await outcome.steps))) {
    throw new LedgerError("unmet", `stopWhen ended the run before the model did, so ${task}/${step} is not finished: raise its limit, or give hasToolCall the tool that ends the model's work`);
  }
  return session.conversation.finish(session.settings.output ? await outputOf(outcome, observed) : text);
}

/** The AI SDK throws when the output of a run that has none is read. An observed run leaves that to its caller's own read. */
async function outputOf(outcome: Outcome, observed: boolean): Promise<unknown> {
  try {
    return await outcome.output;
  } catch (error) {
    if (observed) return undefined;
    throw error;
  }
}

/** An approval's id is the better mark, since some models number their calls from 0 in every conversation. */
function marksOfPause(content: readonly { type: string; approvalId?: string; toolCallId?: string }[]): string[] {
  const approvals = content.flatMap(({ approvalId }) => approvalId ?? []);
  return approvals.length > 0 ? approvals : content.flatMap(({ toolCallId }) => toolCallId ?? []);
}

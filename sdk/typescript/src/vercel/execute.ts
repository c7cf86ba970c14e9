// Runs a tool's `execute` as part of an attempt, and words what the model hears of it.
import type { JSONValue, Tool, ToolResultPart } from "ai";
import type { ModelCall } from "../agent/modelcall.js";
import { isCode, isControlFlow, isForTheModel, LedgerError, messageOf } from "../errors.js";
import { withRequests } from "./asked.js";
import type { Toolbox } from "./members.js";

type ModelOutput = ToolResultPart["output"];

export interface Execution {
  call: ModelCall;
  toolbox: Toolbox;
  /** Runs a part of the tool where its protected calls find the attempt and the call. */
  enter: <T>(work: () => T) => T;
  /** Takes what the model must hear beside the tool's output. */
  note?: (notes: string[]) => void;
  /** What the model must hear of the deferred calls that were started along with this one. */
  ofDeferred?: Promise<string[]>;
}

/** The AI SDK shows a model a tool's error as `String(error)`. */
class Advice extends Error {
  override readonly name = "Advice";

  override toString(): string {
    return this.message;
  }
}

/** Returns a promise, or an iterable if the tool streams its output. */
export function execute(execution: Execution, tool: () => unknown): Promise<unknown> | AsyncIterable<unknown> {
  let output: unknown;
  try {
    output = execution.enter(tool);
  } catch (error) {
    return fail(execution, error);
  }
  const streams = typeof output === "object" && output !== null && Symbol.asyncIterator in output;
  return streams ? iterate(execution, output as AsyncIterable<unknown>) : awaitOutput(execution, output);
}

async function awaitOutput(execution: Execution, pending: unknown): Promise<unknown> {
  try {
    const output = await pending;
    await answered(execution);
    return output;
  } catch (error) {
    return fail(execution, error);
  }
}

/** A generator's body runs in the context of whoever asks for its next value. */
async function* iterate(execution: Execution, outputs: AsyncIterable<unknown>): AsyncIterable<unknown> {
  const iterator = outputs[Symbol.asyncIterator]();
  try {
    for (;;) {
      const next = await execution.enter(() => iterator.next());
      if (next.done) break;
      yield next.value;
    }
    await answered(execution);
  } catch (error) {
    await fail(execution, error);
  } finally {
    await iterator.return?.();
  }
}

async function answered({ call, note, ofDeferred }: Execution): Promise<void> {
  const own = await call.answered();
  const others = (await ofDeferred) ?? [];
  note?.([...own, ...others]);
}

async function fail({ call, toolbox, ofDeferred }: Execution, error: unknown): Promise<never> {
  const { stopped } = call.conversation;
  const endsRun = isControlFlow(error) || isCode(error, "undone") || (error instanceof LedgerError && !isForTheModel(error));
  if (endsRun) stopped.abort(error);
  const notes = await call.threw(error).catch((failure: unknown) => {
    stopped.abort(failure);
    return [];
  });
  const others = (await ofDeferred) ?? [];
  if (endsRun || (!isForTheModel(error) && notes.length + others.length === 0)) throw error;
  const headline = isForTheModel(error) ? (error.advice ?? `Not done: ${error.message}`) : messageOf(error);
  const inTheWay = isForTheModel(error) ? [...error.claims, ...error.standing, ...(error.cancelled ? [error.cancelled] : [])] : [];
  throw new Advice([await withRequests(headline, inTheWay, toolbox), ...notes, ...others].join("\n"), { cause: error });
}

/** What the model would have heard, with the notes after it. The application still gets the tool's own output. */
export async function modelOutput(tool: Tool, result: Parameters<NonNullable<Tool["toModelOutput"]>>[0], notes: string[]): Promise<ModelOutput> {
  const output = (await tool.toModelOutput?.(result)) ?? defaultOutput(result.output);
  if (notes.length === 0 || output.type === "execution-denied") return output;
  const text = notes.join("\n");
  const part = { type: "text" as const, text };
  if (output.type === "content") return { ...output, value: [...output.value, part] };
  const value = typeof output.value === "string" ? output.value : JSON.stringify(output.value);
  return { ...output, type: output.type.startsWith("error") ? "error-text" : "text", value: `${value}\n${text}` };
}

function defaultOutput(output: unknown): ModelOutput {
  if (typeof output === "string") return { type: "text", value: output };
  const text = JSON.stringify(output) as string | undefined;
  return { type: "json", value: JSON.parse(text ?? "null") as JSONValue };
}

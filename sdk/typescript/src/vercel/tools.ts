// The tools with which a model acts on a refusal, and protected tools that take a context.
import { dynamicTool, jsonSchema, type Tool } from "ai";
import * as resolving from "../agent/resolving.js";
import type { CallOptions } from "../attempt.js";
import { invalid } from "../errors.js";
import { foresight } from "../tool.js";

function asTool(execute: resolving.ResolvingTool): Tool {
  return dynamicTool({ description: execute.description, inputSchema: jsonSchema(execute.parameters), execute: execute as (input: unknown) => Promise<string> });
}

/** Lets the model keep an effect. A run that inherits one has it as `keep_effect` unasked. */
export const keepEffect = asTool(resolving.keepEffect);

/** Lets the model cancel an effect of its own step, or one whose base has gone. A run has it only if it is among its tools. */
export const cancelEffect = asTool(resolving.cancelEffect);

/** Lets the model cancel any effect of the task. It is for a step whose job is to cancel. */
export const cancelAnyEffect = asTool(resolving.cancelAnyEffect);

/**
 * Makes an `execute` from a protected tool whose arguments come from the model's input and the tool's context.
 * Unlike with a plain closure, the adapter still knows of the call when it is denied, queued or badly formed.
 */
export function withContext<Input, Context, Args, Receipt>(
  protectedTool: (args: Args, options?: CallOptions) => Promise<Receipt>,
  argsOf: (input: Input, context: Context) => Args,
): (input: Input, options: { context: Context }) => Promise<Receipt> {
  const foresee = foresight.get(protectedTool);
  if (!foresee) throw invalid("withContext takes a function that ledger.protect returned");
  const execute = (input: Input, options: { context: Context }) => protectedTool(argsOf(input, options.context), options as CallOptions);
  foresight.set(execute, (input, context) => foresee(argsOf(input as Input, context as Context), context));
  return execute;
}

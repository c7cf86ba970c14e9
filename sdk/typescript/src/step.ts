import { type Intent, namesSlot, wireIntent } from "./claim.js";
import { type Codec, encodeRequest } from "./codec.js";
import { invalid, type LedgerError } from "./errors.js";
import { flag, integer, list, MAX_NAME, millis, text } from "./inputs.js";

/**
 * Names a piece of a task's work, and says how to attempt it. Take both names from the
 * business, never from a run or tool-call id: a retry must use the same ones.
 */
export interface Step {
  task: string;
  step: string;
  /** What the job was asked to do, such as its message. A step keeps its first, and another is `conflict`, so two jobs cannot share a name unseen. */
  input?: unknown;
  /** How long the attempt keeps the step if this process goes silent. Default 5,000. */
  leaseMs?: number;
  /** Fences a live attempt, instead of waiting for it to end. */
  takeover?: boolean;
  /** Orders the tries of a step, and must never start over: a rank below one that was granted is fenced. */
  rank?: number;
  /**
   * Bounds each wait for a live attempt, a closed gate, a slot being booked, a check or a
   * cancellation; the refusal is then thrown. Default 90,000. With 0 nothing is waited for.
   */
  patienceMs?: number;
  /** Ends the attempt this long after it was asked for, even if it hangs or blocks the event loop. Default: an hour. Infinity is none. */
  deadlineMs?: number;
  /** The needs without which the step is not done. Finishing throws `unmet` unless the task's standing effects cover each. A release then lists what the step has done. */
  requires?: readonly Intent[];
  /**
   * Lets the step finish though a protected call was refused, denied or failed, and nothing has made it good. If it is
   * not set, code that catches `differs` or `conflict` may still finish on what stands. With false it may not.
   */
  allowUndone?: boolean;
  /** Lets the step finish though it has changed what a charge was for. The charge is listed until another step puts it right. */
  leaveUnfounded?: boolean;
  /**
   * The `undone` refusal of this step, to run it again on purpose, as the task's latest request. It overrides only
   * that refusal, so a late copy reopens nothing. The attempt inherits the effects that still stand, and no decisions.
   */
  reopen?: Pick<LedgerError, "undone">;
  /** That of a `paused` error, once a person has said yes. Calls are `stale` if what they need has changed since the question. */
  approval?: string;
  /** Ends the attempt. */
  signal?: AbortSignal;
}

/** The lease of an attempt that hangs is renewed all the same, so without a deadline no retry could ever begin. */
const DEFAULT_DEADLINE_MS = 3_600_000;

export type StepSettings = ReturnType<typeof settingsOfStep>;

export function settingsOfStep(codec: Codec, step: Step) {
  return {
    task: text("task", step.task),
    step: text("step", step.step),
    input: step.input === undefined ? undefined : encodeRequest(codec, step.input, "input"),
    leaseMs: millis("leaseMs", step.leaseMs ?? 5_000, 1),
    takeover: step.takeover === true,
    rank: integer("rank", step.rank ?? 0, 0n),
    patienceMs: millis("patienceMs", step.patienceMs ?? 90_000),
    deadlineMs: step.deadlineMs === Infinity ? Infinity : millis("deadlineMs", step.deadlineMs ?? DEFAULT_DEADLINE_MS, 1),
    requires: list("requires", step.requires ?? []).map(checkedNeed),
    allowUndone: step.allowUndone === undefined ? undefined : flag("allowUndone", step.allowUndone),
    leaveUnfounded: step.leaveUnfounded === true,
    reopen: finishToReopen(step),
    approval: step.approval === undefined ? undefined : approvalOf(step.approval),
    signal: step.signal,
  };
}

function approvalOf(approval: string): string {
  if (text("approval", approval) === "") throw invalid("approval is empty: pass that of the paused error, or none");
  return approval;
}

function finishToReopen({ task, step, reopen }: Step): bigint {
  if (reopen === undefined) return 0n;
  if (reopen.undone?.task !== task || reopen.undone.step !== step) throw invalid(`reopen must be an undone refusal of ${task}/${step}`);
  return integer("reopen", reopen.undone.finish, 1n);
}

function checkedNeed(need: Intent) {
  const intent = wireIntent(need);
  if (!namesSlot(need)) throw invalid(`each of requires needs a kind, names of up to ${MAX_NAME} bytes, and a span that is absent or not empty`);
  return intent;
}

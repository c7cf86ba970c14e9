// A task's settings, and how it stands against them.
import type { Channel, RequestOf } from "./bridge.js";
import { type Claim, claimOf, type Intent, intentOf, wireIntent } from "./claim.js";
import { invalid, must } from "./errors.js";
import { Gate, Overdue } from "./gen/intentledger/v1/ledger_pb.js";
import { integer, list, oneOf, text } from "./inputs.js";
import type { Signal } from "./signals.js";

/** Effects that a task must have by some time. A hold or a pending effect does not count. */
export interface Deadline {
  /** None removes the task's deadline. */
  requires: readonly Intent[];
  /** Give this or `withinMs`. */
  at?: Date;
  /** From when this deadline was first set, so a retry does not move it. */
  withinMs?: number;
  /** What then becomes of the effects that stand. Default "list", for a person. "cancel" closes the task, and cancels them. */
  otherwise?: "list" | "cancel";
}

export interface TaskSettings {
  /** Limits by name, in minor units: the whole set. */
  budgets?: Record<string, number>;
  /** By the name of a budget, which then refuses calls in any other. */
  currencies?: Record<string, string>;
  /** If it is left out, the task keeps the one that it has. */
  deadline?: Deadline;
  /** Whose new claims an unresolved claim holds up. Default "task". */
  gate?: "task" | "step";
  /** Of the settings being replaced: 0 the first time. With any other, only a change of nothing succeeds. */
  version?: number;
}

export interface Task {
  budgets: { name: string; currency: string; limit: number; reserved: number; spent: number }[];
  /** Claimed, unresolved, duplicate, and those with loose ends. */
  open: Claim[];
  deadline: Required<Omit<Deadline, "withinMs">> | undefined;
  /** What the deadline requires and the task lacks, once it has passed. */
  overdue: Intent[];
  version: number;
}

export function wireTask(task: string, { budgets = {}, currencies = {}, deadline, gate = "task", version = 0 }: TaskSettings): RequestOf<"setTask"> {
  return {
    task: text("task", task),
    budgets: Object.fromEntries(Object.entries(budgets).map(([name, limit]) => [text("a budget's name", name), integer(`budget ${name}`, limit)])),
    currencies: Object.fromEntries(Object.entries(currencies).map(([name, currency]) => [text("a budget's name", name), text(`the currency of ${name}`, currency)])),
    deadline: deadline && wireDeadline(deadline),
    gate: oneOf("gate", gate, ["task", "step"]) === "step" ? Gate.STEP : Gate.TASK,
    settingsVersion: integer("version", version, 0n),
  };
}

function wireDeadline({ requires, at, withinMs = 0, otherwise = "list" }: Deadline) {
  if (at !== undefined && !(at instanceof Date && at.getTime() > 0)) throw invalid("deadline.at must be a valid Date");
  return {
    requires: list("deadline.requires", requires).map(wireIntent),
    atMs: BigInt(at?.getTime() ?? 0),
    withinMs: integer("deadline.withinMs", withinMs, 0n),
    otherwise: oneOf("deadline.otherwise", otherwise, ["list", "cancel"]) === "cancel" ? Overdue.CANCEL : Overdue.LIST,
  };
}

export async function readTask(bridge: Channel, task: string, signal?: Signal): Promise<Task> {
  const { budgets, open, deadline, overdue, settingsVersion } = must(await bridge.send("getTask", { task: text("task", task) }, { signal }));
  return {
    budgets: budgets.map(({ name, currency, limit, reserved, spent }) => ({ name, currency, limit: Number(limit), reserved: Number(reserved), spent: Number(spent) })),
    open: open.map((claim) => claimOf(bridge.codec, claim)),
    deadline: deadline && { requires: deadline.requires.map(intentOf), at: new Date(Number(deadline.atMs)), otherwise: deadline.otherwise === Overdue.CANCEL ? "cancel" : "list" },
    overdue: overdue.map(intentOf),
    version: Number(settingsVersion),
  };
}

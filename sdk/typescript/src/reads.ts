// Reads of a task's record, for the Ledger and for attempts.
import type { Bridge } from "./bridge.js";
import { type Claim, claimOf } from "./claim.js";
import { must } from "./errors.js";
import { integer, text } from "./inputs.js";
import type { Signal } from "./signals.js";

export interface Task {
  budgets: { name: string; limit: number; reserved: number; spent: number }[];
  /** Claimed, unresolved and duplicate claims. */
  open: Claim[];
  version: number;
}

/** A commit, or the compensation of an earlier one, with the claim as it was then. */
export interface Entry {
  seq: number;
  claim: Claim;
}

export async function readTask(bridge: Bridge, task: string, signal?: Signal): Promise<Task> {
  const { budgets, open, settingsVersion } = must(await bridge.send("getTask", { task: text("task", task) }, { signal }));
  return {
    budgets: budgets.map(({ name, limit, reserved, spent }) => ({ name, limit: Number(limit), reserved: Number(reserved), spent: Number(spent) })),
    open: open.map((claim) => claimOf(bridge.codec, claim)),
    version: Number(settingsVersion),
  };
}

export async function readEffects(bridge: Bridge, task: string, after: number, signal?: Signal): Promise<Entry[]> {
  const all: Entry[] = [];
  for (;;) {
    const request = { task: text("task", task), afterSeq: integer("after", all.at(-1)?.seq ?? after, 0n) };
    const { effects, more } = must(await bridge.send("listEffects", request, { signal }));
    for (const { seq, claim } of effects) all.push({ seq: Number(seq), claim: claimOf(bridge.codec, claim) });
    if (!more) return all;
  }
}

/** The effects that are committed, and neither undone nor being undone. */
export async function readStanding(bridge: Bridge, task: string, signal: Signal): Promise<Claim[]> {
  // In this order, a cancellation that ends between the two reads is in both and not in neither.
  const { open } = await readTask(bridge, task, signal);
  const effects = await readEffects(bridge, task, 0, signal);
  const latest = new Map(effects.map(({ claim }) => [claim.token, claim]));
  for (const { token, state } of open) if (state === "cancelling") latest.delete(token);
  return [...latest.values()].filter(({ state }) => state === "committed");
}

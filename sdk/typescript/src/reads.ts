// Reads of a task's record, for the Ledger and for attempts.
import type { Channel } from "./bridge.js";
import { type Claim, claimOf } from "./claim.js";
import { must } from "./errors.js";
import type { GetStandingResponse } from "./gen/intentledger/v1/ledger_pb.js";
import { integer, text } from "./inputs.js";
import { type Signal, sleep } from "./signals.js";
import { MIN_ROUND_MS } from "./wait.js";

export interface Task {
  budgets: { name: string; limit: number; reserved: number; spent: number }[];
  /** Claimed, unresolved, duplicate, unfounded and disputed claims. */
  open: Claim[];
  version: number;
}

/** What is in force in a task, at one moment. */
export interface Standing {
  /** Those that were committed and still hold a slot, in the order of their commits, with the tokens that each needs. */
  effects: (Claim & { readonly needs: readonly string[] })[];
  /** Of their actual amounts, by kind. */
  totals: Record<string, number>;
  /** The number of claims that are under way or in doubt. Their effects may exist too. */
  uncommitted: number;
}

/** A commit, or the end of an earlier one, with the claim as it was then. */
export interface Entry {
  seq: number;
  claim: Claim;
}

export async function readTask(bridge: Channel, task: string, signal?: Signal): Promise<Task> {
  const { budgets, open, settingsVersion } = must(await bridge.send("getTask", { task: text("task", task) }, { signal }));
  return {
    budgets: budgets.map(({ name, limit, reserved, spent }) => ({ name, limit: Number(limit), reserved: Number(reserved), spent: Number(spent) })),
    open: open.map((claim) => claimOf(bridge.codec, claim)),
    version: Number(settingsVersion),
  };
}

export async function readEffects(bridge: Channel, task: string, after: number, signal?: Signal): Promise<Entry[]> {
  const all: Entry[] = [];
  for (;;) {
    const request = { task: text("task", task), afterSeq: integer("after", all.at(-1)?.seq ?? after, 0n) };
    const { effects, more } = must(await bridge.send("listEffects", request, { signal }));
    for (const { seq, claim, claimedAmount } of effects) {
      const shown = claimOf(bridge.codec, claim);
      if (claimedAmount !== undefined) Object.assign(shown, { claimedAmount: Number(claimedAmount) });
      all.push({ seq: Number(seq), claim: shown });
    }
    if (!more) return all;
  }
}

export async function readStanding(bridge: Channel, task: string, signal?: Signal): Promise<Standing> {
  for (;;) {
    const pages: GetStandingResponse[] = [];
    for (let afterSeq = 0n; pages.length === 0 || afterSeq !== 0n; ) {
      const page = must(await bridge.send("getStanding", { task: text("task", task), afterSeq }, { signal }));
      pages.push(page);
      afterSeq = page.nextSeq;
    }
    const oneMoment = new Set(pages.map(({ version }) => version)).size === 1;
    if (oneMoment) return standingOf(bridge, pages);
    await sleep(MIN_ROUND_MS, signal);
  }
}

function standingOf(bridge: Channel, pages: GetStandingResponse[]): Standing {
  const effects = pages.flatMap((page) => page.effects).map(({ claim, needs }) => Object.assign(claimOf(bridge.codec, claim), { needs }));
  const totals = new Map<string, number>();
  for (const { intent, amount } of effects) totals.set(intent.kind, (totals.get(intent.kind) ?? 0) + amount);
  return { effects, totals: Object.fromEntries(totals), uncommitted: Number(pages[0]?.uncommitted) };
}

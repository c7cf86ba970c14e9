// Reads of a task's record, for the Ledger and for attempts.
import type { Bridge, Channel, SendOptions } from "./bridge.js";
import { type Claim, claimOf } from "./claim.js";
import { must } from "./errors.js";
import type { GetStandingResponse, Intent } from "./gen/intentledger/v1/ledger_pb.js";
import type { Event } from "./gen/intentledger/v1/review_pb.js";
import { integer, text } from "./inputs.js";
import { type Signal, sleep } from "./signals.js";
import { MIN_ROUND_MS } from "./wait.js";

/** What is in force in a task, at one moment. */
export interface Standing {
  /** Those that were committed and still hold a slot, in the order of their commits, with the tokens that each needs. */
  effects: (Claim & { readonly needs: readonly string[] })[];
  /** What is paid, by kind. A total is NaN if an amount is unknown, or if it would add up different budgets or currencies. */
  totals: Record<string, number>;
  /** The same for what is held, and not yet paid. */
  held: Record<string, number>;
  /** By kind, budget and currency. `amount` is what is paid. */
  totalsByBudget: { kind: string; budget: string; currency: string; amount: number; held: number; refunded: number }[];
  /** The number of claims that are under way or in doubt. Their effects may exist too. */
  uncommitted: number;
  /** The money of effects that exist and were never committed, such as a late duplicate. The other totals lack it. */
  uncommittedTotals: Standing["totalsByBudget"];
}

/** A commit, or the end of an earlier one, with the claim as it was then. */
export interface Entry {
  seq: number;
  claim: Claim;
}

export async function readEffects(bridge: Channel, task: string, after: number, signal?: Signal): Promise<Entry[]> {
  const all: Entry[] = [];
  for (;;) {
    const request = { task: text("task", task), afterSeq: integer("after", all.at(-1)?.seq ?? after, 0n) };
    const { effects, more } = must(await bridge.send("listEffects", request, { signal }));
    for (const { seq, claim } of effects) all.push({ seq: Number(seq), claim: claimOf(bridge.codec, claim) });
    if (!more) return all;
  }
}

export async function* eventsNewestFirst(bridge: Bridge, task: string, signal?: Signal): AsyncGenerator<Event> {
  let cursor = 0n;
  do {
    const page = must(await bridge.review("getHistory", task, { task, cursor, newestFirst: true }, signal));
    yield* page.events;
    cursor = page.nextCursor;
  } while (cursor !== 0n);
}

export async function readStanding(bridge: Channel, task: string, signal?: Signal): Promise<Standing> {
  return standingOf(bridge, await readPages(bridge, { task: text("task", task) }, { signal }));
}

/** Reads again until all the pages show one moment. */
export async function readPages(bridge: Channel, request: { task: string; overlapping?: Intent }, options: SendOptions): Promise<GetStandingResponse[]> {
  for (;;) {
    const pages: GetStandingResponse[] = [];
    for (let afterSeq = 0n; pages.length === 0 || afterSeq !== 0n; ) {
      const page = must(await bridge.send("getStanding", { ...request, afterSeq }, options));
      pages.push(page);
      afterSeq = page.nextSeq;
    }
    if (new Set(pages.map(({ version }) => version)).size === 1) return pages;
    await sleep(MIN_ROUND_MS, options.signal);
  }
}

function addUp(totals: GetStandingResponse["totalsByBudget"]): Standing["totalsByBudget"] {
  const byBudget = new Map<string, Standing["totalsByBudget"][number]>();
  for (const { kind, budget, currency, amount, held, refunded, unknown } of totals) {
    const key = JSON.stringify([kind, budget, currency]);
    const sum = byBudget.get(key) ?? { kind, budget, currency, amount: 0, held: 0, refunded: 0 };
    byBudget.set(key, { ...sum, amount: sum.amount + (unknown > 0 ? NaN : Number(amount)), held: sum.held + Number(held), refunded: sum.refunded + Number(refunded) });
  }
  return [...byBudget.values()];
}

function standingOf(bridge: Channel, pages: GetStandingResponse[]): Standing {
  const effects = pages.flatMap((page) => page.effects).map(({ claim, needs }) => Object.assign(claimOf(bridge.codec, claim), { needs }));
  const totalsByBudget = addUp(pages.flatMap((page) => page.totalsByBudget));
  const byKind = (column: "amount" | "held") => {
    const totals = new Map<string, number>();
    for (const total of totalsByBudget) totals.set(total.kind, totals.has(total.kind) ? NaN : total[column]);
    return Object.fromEntries(totals);
  };
  const uncommittedTotals = addUp(pages[0]?.uncommittedTotals ?? []);
  return { effects, totals: byKind("amount"), held: byKind("held"), totalsByBudget, uncommitted: Number(pages[0]?.uncommitted), uncommittedTotals };
}

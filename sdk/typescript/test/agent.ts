// A travel agent's steps, as a user of the SDK would write them.
import { type Attempt, Confirmed, Declined, EndedAtProvider, fencingCheck, idempotentCheck, type Ledger, LedgerError, nights, Pending, type Provider, type Step, type Terms } from "intentledger";
import type { Answer, Books, Charge, Stay } from "./books.js";

export type Endpoint = "book" | "findOrBar" | "cancelRoom" | "charge" | "refund";
export type Send = <E extends Endpoint>(endpoint: E, ...args: Parameters<Books[E]>) => Promise<ReturnType<Books[E]>>;

export const STAGES = ["book", "pay", "debitFailed", "payAgain", "debitCleared", "swap", "amend", "refund"] as const;
export type Stage = (typeof STAGES)[number];

/** What one delivery of a stage is told. */
export interface Job {
  task: string;
  stage: Stage;
  /** The model chooses another hotel than it did before. */
  changedMind?: boolean;
  /** For a webhook: the token that the bank names. */
  token?: string;
  leaseMs?: number;
}

const LODGING = { kind: "lodging", span: nights("2030-05-03", "2030-05-06") };
const LONGER = { kind: "lodging", span: nights("2030-05-03", "2030-05-07") };
const PAYMENT = { kind: "payment" };

function receiptOf({ state, receipt }: Answer): Confirmed<string> | Pending<string> {
  if (state === "refused") throw new Declined();
  if (state === "failed" || state === "cancelled") throw new EndedAtProvider();
  return state === "pending" ? new Pending(receipt) : new Confirmed(receipt);
}

export class Agent {
  readonly hotels: Provider<Stay>;
  readonly bank: Provider<Charge>;

  constructor(
    private readonly ledger: Ledger,
    private readonly task: string,
    private readonly send: Send,
  ) {
    this.hotels = {
      name: `hotels-${task}`,
      choreTimeoutMs: 1_000,
      pendingCheckMs: 50,
      check: fencingCheck(async ({ token }) => {
        const answer = await send("findOrBar", token);
        return answer.state === "refused" ? null : receiptOf(answer);
      }),
      // A room is changed in place, so any of its tokens cancels all of it.
      cancel: ({ token }) => send("cancelRoom", token).then(() => ({ outcome: "cancelled", coversAmendments: true })),
    };
    this.bank = {
      name: `bank-${task}`,
      choreTimeoutMs: 1_000,
      check: idempotentCheck({ keyLifetimeMs: 3_600_000, repeat: async (charge: Charge, { token }) => receiptOf(await send("charge", token, charge)) }),
      cancel: ({ token, amended }) => send("refund", [token, ...amended.map((earlier) => earlier.token)]).then(() => ({ outcome: "cancelled" })),
    };
  }

  async do({ stage, changedMind, token = "", leaseMs }: Job): Promise<unknown> {
    const run = (step: string, work: (attempt: Attempt) => Promise<unknown>, reopen?: Step["reopen"]) =>
      this.ledger.run({ task: this.task, step, leaseMs, reopen }, (attempt) => work(attempt).then(() => "done"));
    switch (stage) {
      case "book":
        return run("book", (attempt) => this.#reserve(attempt, changedMind ? { hotel: "garden", cents: 320 } : { hotel: "harbour", cents: 300 }));
      case "pay":
        return run("pay", (attempt) => this.#pay(attempt));
      case "payAgain":
        return run("pay", (attempt) => this.#pay(attempt)).catch((error: unknown) => {
          if (error instanceof LedgerError && error.undone) return run("pay", (attempt) => this.#pay(attempt), error);
          throw error;
        });
      case "debitFailed":
        return this.ledger.report(token, "ended");
      case "debitCleared":
        return this.ledger.report(token, "confirmed");
      case "swap":
        return run("swap", (attempt) => this.#swap(attempt, changedMind ? { hotel: "castle", cents: 260 } : { hotel: "station", cents: 450 }));
      case "amend":
        return run("amend", (attempt) => this.#extend(attempt));
      case "refund":
        return run("refund", (attempt) => this.#callOff(attempt));
    }
  }

  #reserve(attempt: Attempt, stay: Stay, amends?: string) {
    return attempt.perform({
      ...(amends ? { intent: LONGER, amends } : { intent: LODGING, purpose: "book", ifDiffers: "swap" }),
      currency: "usd",
      provider: this.hotels.name,
      request: stay,
      amount: stay.cents,
      call: async ({ readToken }) => receiptOf(await this.send("book", await readToken(), stay)),
    });
  }

  async #pay(attempt: Attempt): Promise<void> {
    const { totals } = await this.ledger.standing(this.task);
    await this.#charge(attempt, { cents: totals.lodging ?? 0, debit: true }, { purpose: "charge" });
  }

  #charge(attempt: Attempt, charge: Charge, terms: Terms) {
    return attempt.perform({
      intent: PAYMENT,
      provider: this.bank.name,
      request: charge,
      amount: charge.cents,
      currency: "usd",
      needs: [{ kind: "lodging" }],
      ...terms,
      call: async ({ readToken }) => receiptOf(await this.send("charge", await readToken(), charge)),
    });
  }

  async #swap(attempt: Attempt, stay: Stay): Promise<void> {
    for (const choice of [{ hotel: "full", cents: 200 }, { hotel: "waitlist", cents: 250 }, stay]) {
      await this.#reserve(attempt, choice).catch((error: unknown) => {
        const noRoom = error instanceof LedgerError && error.code === "not_performed" && choice !== stay;
        if (!noRoom) throw error;
      });
    }
    await this.#putChargeRight(attempt);
  }

  async #extend(attempt: Attempt): Promise<void> {
    const room = await this.#standing("lodging");
    // A retry may find the longer stay standing, and must not extend that again.
    const stay = await attempt.decide("stay", { hotel: "same", cents: room.amount + 100, change: room.token });
    await this.#reserve(attempt, stay, stay.change);
    await this.#putChargeRight(attempt);
  }

  async #putChargeRight(attempt: Attempt): Promise<void> {
    const [room, paid] = [await this.#standing("lodging"), await this.#standing("payment")];
    if (paid.amount === room.amount) await attempt.keep(paid, { needs: [room] });
    else await this.#charge(attempt, { cents: room.amount - paid.amount, debit: false }, { purpose: "add", key: room.token });
  }

  async #callOff(attempt: Attempt): Promise<void> {
    for (const effect of (await this.ledger.standing(this.task)).effects) await attempt.cancel(effect);
  }

  async #standing(kind: string) {
    const effect = (await this.ledger.standing(this.task)).effects.find(({ intent }) => intent.kind === kind);
    if (!effect) throw new Error(`no ${kind} stands`);
    return effect;
  }
}

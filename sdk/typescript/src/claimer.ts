import { randomUUID } from "node:crypto";
import type { RequestOf } from "./bridge.js";
import { type Claim, claimOf } from "./claim.js";
import { isCode, LedgerError, must } from "./errors.js";
import { MAX_PAYLOAD } from "./inputs.js";
import type { Journal, Note } from "./journal.js";
import type { Flight, Life } from "./life.js";
import type { Resolver } from "./resolver.js";
import { GRACE_MS, ignore, type Signal, within } from "./signals.js";
import type { Wait } from "./wait.js";

/** Keeps a Claim well within the ledger's limits. */
const NOTES_PER_CLAIM = 100;

export type Slot = Pick<RequestOf<"claim">, "intent" | "provider" | "budget" | "amount"> & { request: Uint8Array };
type Request = Slot & { claimId: string; decisions: Note[]; waitMs: number };

/** A grant, or the committed effect in exactly the slot. */
export interface Answer {
  granted: boolean;
  differs: boolean;
  needsToken: boolean;
  claim: Claim;
}

/**
 * Gets an attempt's grants, and clears what stands in their way.
 *
 * No token is both taken and disowned. That is what makes it safe to decline a grant that
 * seems to have no owner while its owner's answer may still be on the way.
 */
export class Claimer {
  /** Handed to a call, or about to be. */
  readonly #taken = new Set<string>();
  /** Declined unused, or about to be. */
  readonly #disowned = new Set<string>();

  constructor(
    private readonly life: Life,
    private readonly journal: Journal,
    private readonly resolver: Resolver,
  ) {}

  /** Returns a grant that the flight has taken, or the committed effect in exactly the slot. */
  async claim(flight: Flight, slot: Slot): Promise<Answer> {
    await this.journal.flush(flight, NOTES_PER_CLAIM, MAX_PAYLOAD);
    const wait = this.life.wait(flight);
    // The id outlives refusals, so that a late copy of a refused request is a mere repeat.
    let claimId = randomUUID();
    let disowned = this.#disowned.size;
    // What is in the way may be this attempt's own, which no wait would clear.
    let look = this.resolver.loose;
    for (;;) {
      if (disowned !== this.#disowned.size) [claimId, disowned] = [randomUUID(), this.#disowned.size]; // The id's grant may be among them.
      const request = { ...slot, claimId, decisions: this.journal.unsent, waitMs: look ? 0 : wait.next() };
      const answer = await this.#send(request, flight);
      if (!(answer instanceof LedgerError)) {
        const { granted, differs, needsToken } = answer;
        const outcome = { granted, differs, needsToken, claim: claimOf(this.life.bridge.codec, answer.claim) };
        if (!granted) return outcome;
        this.journal.journaled(request.decisions);
        if (this.#disowned.has(outcome.claim.token)) continue;
        this.#taken.add(outcome.claim.token);
        flight.calling = true;
        return outcome;
      }
      this.resolver.loose = true;
      if (answer.code !== "unresolved" && answer.code !== "conflict") throw answer;
      if ((await this.clear(wait, answer.claims, false)) || disowned !== this.#disowned.size) look = true;
      else if (!mayPass(answer)) throw answer;
      else if (look) look = false;
      else await wait.again(answer);
    }
  }

  /**
   * Throws the refusal that the slot would get once an effect is cancelled. A cancellation fee, or
   * another step's claim, can still take its room before it is claimed.
   */
  async judgeReplacement(wait: Wait, slot: Slot, token: string): Promise<void> {
    for (const cancelled = [token]; ; ) {
      const answer = await this.#ask({ ...slot, claimId: randomUUID(), dry: { cancelled }, waitMs: wait.next() }, wait.signal);
      if (answer instanceof LedgerError) {
        if (!mayPass(answer)) throw answer;
        if (!(await this.clear(wait, answer.claims, false))) await wait.again(answer);
      } else if (answer.granted) {
        return;
      } else {
        cancelled.push(answer.claim?.token ?? ""); // Another effect is in the slot, and would go too.
      }
    }
  }

  /**
   * Deals with the claims in a refusal that would otherwise stay in the way for ever, and
   * says whether any has moved. With `all` it waits for every unresolved one.
   */
  async clear(wait: Wait, claims: readonly Claim[], all: boolean): Promise<boolean> {
    let moved = false;
    for (const claim of claims) {
      const ours = claim.step === this.life.ref.step;
      if (claim.state === "claimed") {
        // A late copy of a Claim that was refused or given up has been granted.
        if (!ours || BigInt(claim.epoch) !== this.life.ref.epoch || !this.#disown(claim.token)) continue;
        must(await this.life.report("fail", { token: claim.token, declined: true }, wait.signal));
      } else if (!isSettled(claim) && (ours || all || (claim.state === "found" && wait.long))) {
        // Another step's found claim waits for a retry that may never come. Should one come
        // after all, it inherits the effect, and can still cancel it.
        await this.resolver.hold(wait, claim.token);
      } else {
        continue;
      }
      moved = true;
    }
    return moved;
  }

  #ask(request: RequestOf<"claim"> & { $typeName?: never }, signal: Signal) {
    return this.life.send("claim", { ...request, strict: true, workerTimeMs: BigInt(Math.floor(Date.now())) }, signal);
  }

  async #send(request: Request, signal: Signal) {
    signal.throwIfAborted();
    try {
      return await this.#ask(request, signal);
    } catch (error) {
      this.resolver.loose = true;
      if (!this.life.signal.aborted && !isCode(error, "invalid")) {
        await within(GRACE_MS, undefined, (late) => this.#withdraw(request, late)).catch(ignore);
      }
      throw error;
    }
  }

  /**
   * Makes sure that a Claim whose caller stopped waiting holds no slot. The only way to
   * learn its token is to repeat it. If that fails, `clear` declines the grant later.
   */
  async #withdraw(request: Request, signal: Signal): Promise<void> {
    const { granted, claim } = must(await this.#ask({ ...request, waitMs: 0 }, signal));
    if (granted && claim && this.#disown(claim.token)) {
      this.journal.journaled(request.decisions);
      await this.life.send("fail", { token: claim.token, declined: true }, signal);
    }
  }

  /** Makes sure that nothing is ever sent under a token, unless it has been taken. */
  #disown(token: string): boolean {
    if (!this.#taken.has(token)) this.#disowned.add(token);
    return this.#disowned.has(token);
  }
}

function isSettled(claim: Claim): boolean {
  return claim.state === "committed" || claim.state === "duplicate" || claim.state === "compensated";
}

/** Whether waiting may lift a refusal of a claim. A slot that is still being booked may come free. */
function mayPass({ code, claims }: LedgerError): boolean {
  return code === "unresolved" || (code === "conflict" && claims.length > 0 && claims.every(({ state }) => state === "claimed"));
}

import { randomUUID } from "node:crypto";
import type { RequestOf } from "./bridge.js";
import { type Claim, claimOf } from "./claim.js";
import { isCode, LedgerError, must } from "./errors.js";
import { type Claim as WireClaim, type ClaimResponse, Succession } from "./gen/intentledger/v1/ledger_pb.js";
import { MAX_PAYLOAD } from "./inputs.js";
import type { Journal, Note } from "./journal.js";
import type { Flight, Life } from "./life.js";
import { mayBeMet } from "./needs.js";
import type { Resolver } from "./resolver.js";
import { GRACE_MS, ignore, type Signal, within } from "./signals.js";
import type { Follows } from "./succession.js";
import type { Wait } from "./wait.js";

/** Keeps a Claim well within the ledger's limits. */
const NOTES_PER_CLAIM = 100;

export type Slot = Pick<RequestOf<"claim">, "intent" | "provider" | "budget" | "amount" | "needs" | "cancelOnLoss"> & { request: Uint8Array; follows?: Follows };
type Member = Slot & { claimId: string; decisions: Note[]; traceId: string; follows?: { seq?: bigint } };

/** A Claim, or if it is grouped, a ClaimAll. */
interface Request {
  members: Member[];
  grouped: boolean;
  waitMs: number;
}

/** A grant, or the committed effect in exactly the slot. */
export interface Answer {
  granted: boolean;
  differs: boolean;
  needsToken: boolean;
  claim: Claim;
  needs: Claim[];
  /** What the answer to a Commit leaves out. */
  payloads: Pick<WireClaim, "request" | "amended">;
}

/** How a dry claim is judged. docs/protocol.md has the fields. */
export type DryRun = Pick<RequestOf<"claim">, "dry" | "strict">;

export type Granted = Omit<Answer, "granted" | "differs">;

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
    const [answer] = await this.#claim(flight, [slot], false);
    if (!answer) throw new Error("intentledger: an answer lacks its claim");
    return answer;
  }

  /** Is `claim` for several slots, which are granted together or not at all. */
  async claimAll(flight: Flight, slots: Slot[]): Promise<Answer[]> {
    await this.journal.flush(flight); // A note would be lost with a member that exists already.
    return this.#claim(flight, slots, true);
  }

  /** Answers or throws as `claim` would, but takes no slot. */
  async claimDry(signal: Signal, slot: Slot, how: DryRun): Promise<ClaimResponse> {
    const wait = this.life.wait(signal);
    for (let look = true; ; look = false) {
      const request = { ...slot, ...how, claimId: randomUUID(), follows: this.#sequenced(slot.follows), waitMs: look ? 0 : wait.next() };
      const answer = await this.life.send("claim", request, signal);
      if (!(answer instanceof LedgerError)) return answer;
      if (!mayBeCleared(answer)) throw answer;
      if (await this.clear(wait, answer.claims, false)) continue;
      if (!mayPass(answer)) throw answer;
      if (!look) await wait.again(answer);
    }
  }

  async #claim(flight: Flight, slots: Slot[], grouped: boolean): Promise<Answer[]> {
    const wait = this.life.wait(flight);
    const withNewIds = () => slots.map((slot) => ({ ...slot, claimId: randomUUID() }));
    // An id outlives refusals, so that a late copy of a refused request is a mere repeat.
    let named = withNewIds();
    let disowned = this.#disowned.size;
    // What is in the way may be this attempt's own, which no wait would clear.
    let look = this.resolver.loose;
    for (;;) {
      if (disowned !== this.#disowned.size) [named, disowned] = [withNewIds(), this.#disowned.size]; // An id's grant may be among them.
      const decisions = grouped ? [] : this.journal.unsent;
      const members = named.map((slot) => ({ ...slot, decisions, traceId: flight.traceId, follows: this.#sequenced(slot.follows) }));
      const answer = await this.#send({ members, grouped, waitMs: look ? 0 : wait.next() }, flight);
      if (!(answer instanceof LedgerError)) {
        const answers = answer.map((response, i) => this.#answerOf(response, slots[i]));
        const tokens = answers.filter(({ granted }) => granted).map(({ claim }) => claim.token);
        if (tokens.length === 0) return answers;
        this.journal.journaled(decisions);
        look = true; // The rest of a group with a disowned member is now in the way.
        if (tokens.some((token) => this.#disowned.has(token))) continue;
        for (const token of tokens) this.#taken.add(token);
        flight.calling = true;
        return answers;
      }
      this.resolver.loose = true;
      if (!mayBeCleared(answer)) throw answer;
      // The ledger itself waits for the cancellation that a replacement has begun.
      const others = answer.claims.filter(({ token, state }) => state !== "cancelling" || token !== slots[0]?.follows?.token);
      if ((await this.clear(wait, others, false)) || disowned !== this.#disowned.size) look = true;
      else if (!mayPass(answer)) throw answer;
      else if (look) look = false;
      else await wait.again(answer);
    }
  }

  /** A replacement cancels its base, so like a Resolve it has a seq. */
  #sequenced(follows: Follows | undefined): Member["follows"] {
    return follows?.how === Succession.REPLACE ? { ...follows, seq: this.resolver.seqToReplace(follows.token) } : follows;
  }

  #answerOf({ granted, differs, needsToken, claim, needs }: ClaimResponse, slot: Slot | undefined): Answer {
    const { codec } = this.life.bridge;
    const payloads = { request: slot?.request ?? new Uint8Array(), amended: claim?.amended ?? [] };
    return { granted, differs, needsToken, claim: claimOf(codec, claim), needs: needs.map((need) => claimOf(codec, need)), payloads };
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

  async #ask({ members, grouped, waitMs }: Request, signal: Signal): Promise<ClaimResponse[] | LedgerError> {
    const common = { attempt: this.life.ref, strict: true, workerTimeMs: BigInt(Math.floor(Date.now())) };
    if (grouped) {
      const answer = await this.life.send("claimAll", { claims: members.map((member) => ({ ...member, ...common })), waitMs }, signal);
      return answer instanceof LedgerError ? answer : answer.claims;
    }
    const answer = await this.life.send("claim", { ...members[0], ...common, waitMs }, signal);
    return answer instanceof LedgerError ? answer : [answer];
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
    const [{ follows, decisions } = { decisions: [] }] = request.members;
    // Otherwise the repeat could itself begin the cancellation that the caller no longer wants.
    if (follows?.how === Succession.REPLACE && !(await this.resolver.glance(follows.token))) return;
    const answers = must(await this.#ask({ ...request, waitMs: 0 }, signal));
    const unused = answers.flatMap(({ granted, claim }) => (granted && claim && this.#disown(claim.token) ? [claim.token] : []));
    if (unused.length > 0) this.journal.journaled(decisions);
    await Promise.all(unused.map((token) => this.life.send("fail", { token, declined: true }, signal)));
  }

  /** Makes sure that nothing is ever sent under a token, unless it has been taken. */
  #disown(token: string): boolean {
    if (!this.#taken.has(token)) this.#disowned.add(token);
    return this.#disowned.has(token);
  }
}

function isSettled({ state }: Claim): boolean {
  return state === "committed" || state === "duplicate" || state === "compensated" || state === "amended" || state === "void";
}

function mayBeCleared(refusal: LedgerError): boolean {
  return ["unresolved", "conflict", "unmet"].includes(refusal.code);
}

/** Whether waiting may lift a refusal of a claim. A slot that is still being booked may come free. */
function mayPass(refusal: LedgerError): boolean {
  const { code, claims } = refusal;
  const beingBooked = code === "conflict" && claims.length > 0 && claims.every(({ state }) => state === "claimed");
  return code === "unresolved" || beingBooked || mayBeMet(refusal);
}

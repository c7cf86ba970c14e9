import { randomUUID } from "node:crypto";
import { type Claim, claimOf } from "./claim.js";
import { invalid, isCode, LedgerError, must } from "./errors.js";
import { type Claim as WireClaim, type ClaimResponse, IfDiffers, type StartUnread, Succession } from "./gen/intentledger/v1/ledger_pb.js";
import { marksFor } from "./grant.js";
import type { Journal, Note } from "./journal.js";
import type { Flight, Life, TurnRef } from "./life.js";
import type { Shown } from "./needs.js";
import type { Slot } from "./plan.js";
import type { ProviderKind } from "./provider.js";
import type { Resolver } from "./resolver.js";
import { abortable, GRACE_MS, ignore, lingering, type Signal, sleep, within } from "./signals.js";
import { waitingFor, type WaitSpans } from "./tracing.js";
import { MIN_ROUND_MS, type Wait } from "./wait.js";

/** The first at which every node heeds a claim's `after`. */
const ORDER_LEVEL = 7;

type Member = Slot & { claimId: string; decisions: Note[]; traceId: string; seen: string; turn?: TurnRef; startUnread: StartUnread; marksStart: boolean };

/** A Claim, or if it is grouped, a ClaimAll. */
interface Request {
  members: Member[];
  grouped: boolean;
  waitMs: number;
}

/** A grant, or the committed effect in exactly the slot. */
export interface Answer {
  /** What was asked for, with its price. */
  slot: Slot;
  granted: boolean;
  differs: boolean;
  /** Of a batch's item: an earlier attempt was declined it, and then chose another. */
  declined: boolean;
  needsToken: boolean;
  /** The ledger voids the claim unless it is told that the token has been read, or that the call starts. */
  unread: boolean;
  /** A search that misses would void it, and its provider takes calls without the token. */
  searched: boolean;
  /** A call that comes late may be taken for absent. */
  bounded: boolean;
  claim: Claim;
  needs: Claim[];
  /** What stands in the claim's place, if that has since been amended. */
  amendedTo: Claim | undefined;
  /** What to tell a model, if it differs. */
  advice: string;
  /** What the answer to a Commit leaves out. */
  payloads: Pick<WireClaim, "request" | "amended">;
}

export type Granted = Pick<Answer, "needsToken" | "unread" | "searched" | "bounded" | "claim" | "needs" | "payloads">;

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
  /**
   * By amendment, the id of its claim that went unanswered, which an equal one takes over. The ledger may have taken
   * the first for the repeat of an earlier attempt's amendment, and under a new id would grant a second.
   */
  readonly #unheard = new Map<string, string>();

  constructor(
    private readonly life: Life,
    private readonly journal: Journal,
    private readonly resolver: Resolver,
  ) {}

  /** Has the flight take the grant that came with the Begin, if that is for this slot. */
  takeEarlyGrant(flight: Flight, slot: Slot): Answer | undefined {
    const first = this.life.firstCall;
    if (!first?.granted || first.plan.slot !== slot) return undefined;
    const early = this.#answerOf(first.granted, slot);
    first.granted = undefined;
    this.#taken.add(early.claim.token);
    this.resolver.nextSeq();
    flight.calling = true;
    return early;
  }

  /** Returns a grant that the flight has taken, or the committed effect in exactly the slot. */
  async claim(flight: Flight, slot: Slot, kind: ProviderKind | undefined): Promise<Answer> {
    // An earlier copy of the claim may be the one that is granted, and it lacks the newer notes.
    await (this.#unheard.has(amendmentOf(slot)) ? this.journal.flush(flight) : this.journal.makeFit(flight));
    const [answer] = await waitingFor(this.life, [], (spans) => this.#claim(flight, [slot], false, kind, spans));
    if (!answer) throw new Error("intentledger: an answer lacks its claim");
    return answer;
  }

  /** Is `claim` for several slots, which are granted together or not at all. */
  async claimAll(flight: Flight, slots: Slot[], kind: ProviderKind | undefined): Promise<Answer[]> {
    await this.journal.flush(flight); // A note would be lost with a member that exists already.
    return waitingFor(this.life, [], (spans) => this.#claim(flight, slots, true, kind, spans));
  }

  /** Waits as a claim would until its needs are met, and returns them. */
  async needsOf(flight: Flight, slot: Slot): Promise<Shown> {
    const request = { ...slot, claimId: randomUUID(), seen: flight.seen, turn: flight.turn, dry: { needsOnly: true } };
    const { needs, refunded } = await this.dry(flight, (waitMs) => this.life.send("claim", { ...request, seq: this.resolver.nextSeq(), raisesSeq: true, waitMs }, flight));
    return { needs: needs.map((need) => claimOf(this.life.bridge.codec, need)), refunded: Number(refunded) };
  }

  /** Sends a request that takes no slot, and waits or clears the way for it as for a claim. */
  dry<T>(signal: Signal, send: (waitMs: number) => Promise<T | LedgerError>): Promise<T> {
    const wait = this.life.wait(signal);
    return waitingFor(this.life, [], async (spans) => {
      for (let look = true; ; look = false) {
        const answer = await send(look ? 0 : wait.next());
        if (!(answer instanceof LedgerError)) return answer;
        if (!mayBeCleared(answer)) throw answer;
        spans.set(awaitedIn(answer));
        if (await this.clear(wait, answer.claims, false)) continue;
        if (!answer.mayPass) throw answer;
        if (!look) await wait.again(answer);
      }
    });
  }

  async #claim(flight: Flight, slots: Slot[], grouped: boolean, kind: ProviderKind | undefined, spans: WaitSpans): Promise<Answer[]> {
    const wait = this.life.wait(flight);
    const withNewIds = () => slots.map((slot) => ({ ...slot, claimId: randomUUID(), ...marksFor(kind) }));
    // An id outlives refusals, so that a late copy of a refused request is a mere repeat.
    let named: Omit<Member, "decisions" | "traceId" | "seen">[] = withNewIds();
    const amendment = amendmentOf(slots[0]);
    const unheard = this.#unheard.get(amendment);
    this.#unheard.delete(amendment);
    if (unheard) named = named.map((slot) => ({ ...slot, claimId: unheard }));
    let disowned = this.#disowned.size;
    // What is in the way may be this attempt's own, which no wait would clear.
    let look = this.resolver.loose || spans.isTraced;
    for (;;) {
      if (disowned !== this.#disowned.size) [named, disowned] = [withNewIds(), this.#disowned.size]; // An id's grant may be among them.
      const decisions = grouped ? [] : this.journal.unsent;
      const members = named.map((slot) => ({ ...slot, decisions, traceId: flight.traceId, seen: flight.seen, turn: flight.turn, guard: flight.guard }));
      const answer = await this.#send({ members, grouped, waitMs: look ? 0 : wait.next() }, flight);
      if (!(answer instanceof LedgerError)) {
        const answers = answer.map((response, i) => this.#answerOf(response, slots[i] as Slot));
        const tokens = answers.filter(({ granted }) => granted).map(({ claim }) => claim.token);
        if (tokens.length === 0) return answers;
        this.journal.journaled(decisions);
        look = true; // The rest of a group with a disowned member is now in the way.
        if (tokens.some((token) => this.#disowned.has(token))) {
          named = withNewIds();
          continue;
        }
        for (const token of tokens) this.#taken.add(token);
        flight.calling = true;
        return answers;
      }
      this.resolver.loose = true;
      if (named[0]?.claimId === unheard && answer.claims.some(({ state }) => state === "void")) {
        named = withNewIds(); // That id's grant was given back.
        continue;
      }
      if (!mayBeCleared(answer)) throw answer;
      spans.set(awaitedIn(answer));
      // The ledger itself waits for the cancellation that a replacement has begun.
      const others = answer.claims.filter(({ token, state }) => state !== "cancelling" || token !== answer.cancelled?.token);
      if ((await this.clear(wait, others, false)) || disowned !== this.#disowned.size) look = true;
      else if (!answer.mayPass) throw answer;
      else if (look) look = false;
      else await wait.again(answer);
    }
  }

  #answerOf({ granted, differs, declined, needsToken, unread, searched, bounded, claim, needs, amendedTo, advice }: ClaimResponse, slot: Slot): Answer {
    const { codec } = this.life.bridge;
    const payloads = { request: slot.request ?? new Uint8Array(), amended: claim?.amended ?? [] };
    const read = (wire?: WireClaim) => claimOf(codec, wire);
    return { slot, granted, differs, declined, needsToken, unread, searched, bounded, advice, payloads, claim: read(claim), needs: needs.map(read), amendedTo: amendedTo && read(amendedTo) };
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

  async #ask({ members, grouped, waitMs }: Request, flight: Flight, signal: Signal): Promise<ClaimResponse[] | LedgerError> {
    const seq = this.resolver.nextSeq();
    if (this.life.level < ORDER_LEVEL && !this.life.observed && members.some(({ after }) => after?.length)) throw invalid(`after needs cluster level ${ORDER_LEVEL}, so upgrade every node first`);
    const common = { attempt: this.life.ref, strict: true, seq, raisesSeq: true, standsAlone: this.life.standsAlone, workerTimeMs: BigInt(Math.floor(Date.now())) };
    const claims = members.map((member) => ({ ...member, ...common, follows: member.follows && { ...member.follows, seq } }));
    if (grouped) {
      const answer = await this.life.send("claimAll", { claims, waitMs, readsDeclined: true }, signal);
      return answer instanceof LedgerError ? answer : answer.claims;
    }
    const answer = await this.life.send("claim", { ...claims[0], waitMs }, signal);
    if (!(answer instanceof LedgerError)) flight.cancelled = answer.cancelled && claimOf(this.life.bridge.codec, answer.cancelled);
    else flight.cancelled = answer.cancelled ?? (flight.cancelled?.state === "compensated" ? flight.cancelled : undefined);
    return answer instanceof LedgerError ? answer : [answer];
  }

  async #send(request: Request, flight: Flight) {
    flight.throwIfAborted();
    try {
      return await this.#ask(request, flight, flight);
    } catch (error) {
      this.resolver.loose = true;
      const [first] = request.members;
      if (first?.follows?.how === Succession.AMEND) this.#unheard.set(amendmentOf(first), first.claimId);
      if (!this.life.signal.aborted && !isCode(error, "invalid")) {
        // The caller waits only briefly, but other steps may want the slot for as long as the attempt lives.
        const withdrawn = lingering(this.life.signal, (late) => this.#persist(() => this.#withdraw(request, flight, late), late)).catch(ignore);
        await within(GRACE_MS, undefined, (brief) => abortable(withdrawn, brief)).catch(ignore);
      }
      throw error;
    }
  }

  /** Outlasts an outage that is longer than `retryMs`. */
  async #persist(send: () => Promise<void>, signal: Signal): Promise<void> {
    for (;;) {
      try {
        await send();
        return;
      } catch (error) {
        if (signal.aborted || !isCode(error, "unavailable", "overloaded")) throw error;
        await sleep(MIN_ROUND_MS, signal, true);
      }
    }
  }

  /**
   * Makes sure that a Claim whose caller stopped waiting holds no slot. The only way to
   * learn its token is to repeat it. If that fails, `clear` declines the grant later.
   */
  async #withdraw(request: Request, flight: Flight, signal: Signal): Promise<void> {
    const decisions = request.members[0]?.decisions ?? [];
    // The repeat must not itself begin a cancellation that the caller no longer wants.
    const members = request.members.map((member) => ({ ...member, follows: member.follows?.how === Succession.AMEND ? member.follows : undefined, ifDiffers: IfDiffers.REFUSE }));
    const answers = must(await this.#ask({ ...request, members, waitMs: 0 }, flight, signal));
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

/** Is the same for equal amendments, and empty for any other claim. */
function amendmentOf(slot: Slot | undefined): string {
  if (slot?.follows?.how !== Succession.AMEND) return "";
  return JSON.stringify([slot.follows.token, slot.provider, Buffer.from(slot.request ?? []).toString("base64"), String(slot.amount)]);
}

function isSettled({ state }: Claim): boolean {
  return state === "committed" || state === "duplicate" || state === "compensated" || state === "amended" || state === "void";
}

function awaitedIn({ code, mayPass, claims }: LedgerError): readonly Claim[] {
  return code === "unresolved" || mayPass ? claims : [];
}

function mayBeCleared(refusal: LedgerError): boolean {
  return ["unresolved", "conflict", "unmet", "over_budget", "provider_down"].includes(refusal.code);
}

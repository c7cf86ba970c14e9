// The ledger stores a turn, orders its calls and stops at a failure. This file only tells it what the framework's calls do.
import { randomUUID } from "node:crypto";
import { ADVICE } from "../advice.js";
import { isSameSlot } from "../claim.js";
import { isCode, LedgerError, must } from "../errors.js";
import { TurnCallEnd } from "../gen/intentledger/v1/ledger_pb.js";
import type { Flight, TurnRef } from "../life.js";
import { errorOf } from "../refusal.js";
import { abortable, ignore, now, type Signal, within } from "../signals.js";
import { type Ask, wireAsk, wireId } from "./call.js";
import type { Conversation } from "./conversation.js";

/** A tool that has not started by then is taken to be queued behind the others. */
const START_WAIT_MS = 250;
/** How long a turn waits to see whether a tool that is not itself protected makes a protected call. */
const PLAIN_WAIT_MS = 1_000;
/** How long the running calls may all wait for a queued one. The framework cannot start that until one of them ends. */
const STALL_MS = 2_000;

/** One tool call of a turn. */
export interface Member {
  readonly id: string;
  readonly tool: string;
  readonly input: unknown;
  /** The tool is known to claim, keep or cancel. Any other may still turn out to make a protected call. */
  readonly isProtected: boolean;
  /** A call never starts if it is "rejected", for bad arguments or a denied approval, or "paused" for a person's. */
  state: "waiting" | "started" | "asked" | "ended" | "rejected" | "paused";
  /** What its arguments say that it will ask, and then what it does ask. It is undefined if they do not tell. */
  ask?: Ask;
  /** It may make other protected calls than `ask`, so the ledger cannot see when it has ended. */
  openEnded?: boolean;
  /** A protected call of it did not get exactly what it asked for. */
  missed?: boolean;
  /** It was not sent, because another call awaits an approval. The resume sends it. */
  deferred?: boolean;
  /** The application answers it after the run. That answer may be a person's no, which only the model can read. */
  awaitsAnswer?: boolean;
  /** It runs an agent, whose model chooses the terms. So they are not compared with those that were approved. */
  delegates?: boolean;
}

interface Verdict {
  ref: TurnRef;
  refusal: LedgerError | undefined;
  /** It would only be handed an effect that stands. */
  handed: boolean;
  wave: number;
}

interface Options {
  /** What every call gets. */
  refusal?: LedgerError;
  /** The id of the paused turn that these calls answer. */
  approval?: string;
  /** For a sub-agent, whose denials cannot be heard: a call that does not start counts as denied. */
  blind?: boolean;
}

/** The tool calls that a model asks for at once. None is sent unless all pass a dry run. They then go in order, up to the first failure. */
export class Turn {
  #opening: Promise<void> | undefined;
  readonly #verdicts = new Map<Member, Verdict>();
  #wakers: (() => void)[] = [];
  #stall: NodeJS.Timeout | undefined;

  constructor(
    private readonly conversation: Conversation,
    readonly members: readonly Member[],
    private readonly options: Options = {},
  ) {}

  /** Whether a call of the turn has been turned down, by anyone. */
  get refused(): boolean {
    return this.members.some(({ state, missed }) => missed === true || state === "rejected");
  }

  move(member: Member, state: Member["state"]): void {
    member.state = state;
    for (const wake of this.#wakers.splice(0)) wake();
    this.#watchForStall();
  }

  /** Returns the member's place in the stored turn, once that is open. A lone call has only that of the call which runs its agent. */
  async admit(member: Member, ask: Ask, signal: Signal, outer: TurnRef | undefined): Promise<TurnRef | undefined> {
    const [foreseen, asked] = [member.ask?.plans?.[0]?.intent, ask.plans?.[0]?.intent];
    // A guard's own call comes before that of its tool.
    member.openEnded = !member.isProtected || (foreseen !== undefined && !(asked && isSameSlot(foreseen, asked)));
    member.ask = ask;
    this.move(member, "asked");
    if (this.options.refusal) throw this.options.refusal;
    if (this.members.length === 1 && !this.options.approval) return outer;
    // The turn is for all, so one member's timeout must not abort it.
    this.#opening ??= this.#life.fly(undefined, (flight) => this.#open(flight, outer));
    await abortable(this.#opening, signal);
    const { ref, refusal, handed } = this.#verdicts.get(member) as Verdict;
    if (refusal) throw refusal;
    if (!handed && this.members.some(({ awaitsAnswer }) => awaitsAnswer)) {
      throw new LedgerError("withheld", "not sent, because another call of the same turn awaits its answer", { advice: ADVICE.awaitsAnswer });
    }
    if (!this.members.some(({ state }) => state === "paused")) return ref;
    // Nothing tells a charge from its booking, so neither may go while a person could still deny the other.
    member.deferred = !handed;
    if (handed) return undefined;
    throw new LedgerError("withheld", "not sent, because another call of the same turn awaits an approval", { advice: ADVICE.awaitsApproval });
  }

  /** Tells the ledger what it cannot see of how a tool has ended. */
  async end(member: Member): Promise<void> {
    this.move(member, "ended");
    await this.#opening?.catch(ignore);
    if (member.missed) await this.#tell(member, TurnCallEnd.FAILED);
    else if (!member.deferred && (member.openEnded ?? true)) await this.#tell(member, TurnCallEnd.DONE);
  }

  /** For a refusal over effects that the model was briefed on, and is not changing: keeps them, and says whether to ask again. */
  async accepts(refusal: unknown): Promise<boolean> {
    return isCode(refusal, "drift") && this.conversation.keepBriefed(refusal.claims, this.members.flatMap(({ ask }) => ask ?? []));
  }

  get #life() {
    return this.conversation.attempt.parts.life;
  }

  async #tell(member: Member, end: TurnCallEnd): Promise<void> {
    const { ref, refusal } = this.#verdicts.get(member) ?? {};
    if (ref && !refusal) must(await this.#life.send("endTurnCall", { call: ref, end }, this.#life.signal));
  }

  async #open(flight: Flight, within: TurnRef | undefined): Promise<void> {
    await this.#gather(flight);
    const life = this.#life;
    const listed = this.members.filter(({ state, missed }) => state !== "ended" || missed);
    const ids = listed.map(({ id }, i) => wireId(listed.findIndex((other) => other.id === id) === i ? id : `${id}/${i}`));
    const calls = listed.flatMap((member, i) => {
      const { ask, state, isProtected, openEnded = !isProtected } = member;
      return wireAsk(ask).map((entry) => ({ ...entry, id: ids[i], end: this.#endOf(member), openEnded, edited: member.delegates, queued: state === "waiting" }));
    });
    for (let again = true; again; ) {
      const request = { calls, requestId: randomUUID(), seen: flight.seen, approval: this.options.approval, within };
      const { turn, verdicts } = await this.conversation.attempt.parts.claimer.dry(flight, (waitMs) => life.send("openTurn", { ...request, waitMs }, flight));
      const read = ids.map((id): Verdict => {
        const own = verdicts.filter((_, i) => calls[i]?.id === id);
        const refusals = own.filter(({ code }) => code !== 0).map((verdict) => errorOf(life.bridge.codec, verdict, life.ref));
        // Once it is priced, a call may differ from the effect after all, and replace it.
        const handed = own.every(({ answer }) => answer?.granted === false) && !calls.some((call) => call.id === id && (call.unpriced === true || call.openEnded));
        return { ref: { turn, call: id }, refusal: refusals.find(({ code }) => code !== "withheld") ?? refusals[0], handed, wave: own[0]?.wave ?? 0 };
      });
      again = (await Promise.all(read.map(({ refusal }) => this.accepts(refusal)))).includes(true);
      if (!again) for (const [i, member] of listed.entries()) this.#verdicts.set(member, read[i] as Verdict);
    }
    this.#watchForStall();
  }

  /** How a call has ended before its turn is opened, if it has. One that outlasted the wait for it counts as failed. */
  #endOf(member: Member): TurnCallEnd {
    const { state, ask, isProtected, missed } = member;
    if (state === "rejected") return ask ? TurnCallEnd.REJECTED : TurnCallEnd.FAILED;
    const isLate = state === "started" ? this.#mustBeHeard(member) : state === "waiting" && isProtected && this.options.blind;
    return missed || isLate ? TurnCallEnd.FAILED : TurnCallEnd.UNSPECIFIED;
  }

  /** A plain tool that the model put before a protected call may yet book what that one pays for. */
  #mustBeHeard(member: Member): boolean {
    return member.isProtected || this.members.slice(this.members.indexOf(member) + 1).some(({ state, ask }) => state === "asked" || (state === "waiting" && ask));
  }

  /** Waits for each member to reach the ledger or to end. No claim is held meanwhile. */
  async #gather(signal: Signal): Promise<void> {
    const { life, resolver } = this.conversation.attempt.parts;
    const limitMs = (member: Member) => {
      if (member.state !== "started") return member.state === "waiting" ? START_WAIT_MS : 0;
      return Math.max(PLAIN_WAIT_MS, this.#mustBeHeard(member) || resolver.owed().length > 0 ? life.step.patienceMs : 0);
    };
    for (const start = now(); ; ) {
      signal.throwIfAborted();
      const left = start + Math.max(...this.members.map(limitMs)) - now();
      if (left <= 0) return;
      const moved = new Promise<void>((resolve) => this.#wakers.push(resolve));
      await within(left, signal, (limited) => abortable(moved, limited)).catch(ignore);
    }
  }

  /** Fails a queued call that all the running ones wait for, so that the ledger withholds them. */
  #watchForStall(): void {
    clearTimeout(this.#stall);
    const inOrder = [...this.#verdicts].filter(([{ state }]) => state !== "ended").sort(([, a], [, b]) => a.wave - b.wave);
    const [first] = inOrder;
    if (!first || !inOrder.every(([{ state }, { wave }]) => wave > first[1].wave || state === "waiting")) return;
    if (inOrder.some(([{ state }]) => state === "asked")) this.#stall = setTimeout(() => void this.#tell(first[0], TurnCallEnd.FAILED).catch(ignore), STALL_MS).unref();
  }
}

export function withheld(): LedgerError {
  return new LedgerError("withheld", "not sent, because another call of the same turn was refused", { advice: ADVICE.withheld });
}

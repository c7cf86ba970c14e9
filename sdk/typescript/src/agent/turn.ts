import type { Attempt } from "../attempt.js";
import { LedgerError } from "../errors.js";
import type { Plan } from "../performer.js";
import { abortable, ignore, now, type Signal, within } from "../signals.js";
import { isBaseOf, judgeTogether, type Verdict } from "./forecast.js";

/** A tool that has not started by then is taken to be queued behind the others. */
const START_WAIT_MS = 250;
/** How long a first attempt waits to see whether a tool that is not itself protected makes a protected call. */
const PLAIN_WAIT_MS = 1_000;

/** One tool call of a turn. */
export interface Member {
  readonly id: string;
  readonly tool: string;
  readonly input: unknown;
  /** "resolves" is for a keep or a cancel. A "plain" tool may still turn out to make a protected call. */
  readonly role: "claims" | "resolves" | "plain";
  /** What its arguments say that it will claim. It is undefined if they do not tell. */
  readonly foresee: () => Plan | undefined;
  /**
   * A call never starts if it is "rejected", for bad arguments or a denied approval, or "paused" for a person's.
   * It has "failed" if it started, and was turned down before it could claim.
   */
  state: "waiting" | "started" | "asked" | "ended" | "failed" | "rejected" | "paused";
  /** What it does claim. */
  plan?: Plan;
  /** A protected call of it ended without its effect. */
  missed?: boolean;
  /** It was not sent, because another call awaits an approval. The resume sends it. */
  deferred?: boolean;
}

/** The tool calls of one turn of a model, of which none is sent if one would be refused. */
export class Turn {
  #judging: Promise<Map<Member, Verdict>> | undefined;
  #held = false;
  #wakers: (() => void)[] = [];

  constructor(
    private readonly attempt: Attempt,
    readonly members: readonly Member[],
    /** Set if the turn is from before a pause. With a `refusal`, every call gets that. */
    private readonly resume?: { refusal: LedgerError | undefined },
  ) {}

  /** Whether a protected call of the turn has been turned down, by anyone. */
  get refused(): boolean {
    return this.members.some(({ role, state, missed }) => missed === true || state === "failed" || (state === "rejected" && role !== "plain"));
  }

  move(member: Member, state: Member["state"]): void {
    member.state = state;
    for (const wake of this.#wakers.splice(0)) wake();
  }

  /** Returns if the member's first protected call may claim. Its later ones are its own affair. */
  async admit(member: Member, plan: Plan | undefined, signal: Signal): Promise<void> {
    if (member.state !== "started") return;
    member.plan = plan;
    this.move(member, "asked");
    if (this.resume?.refusal) throw this.resume.refusal;
    if (this.members.length === 1) return;
    // The verdicts are for all, so one member's timeout must not abort them.
    this.#judging ??= this.attempt.parts.life.fly(undefined, (flight) => this.#judge(flight));
    const verdict = (await abortable(this.#judging, signal)).get(member);
    if (verdict instanceof LedgerError) throw verdict;
    if (verdict?.existing) return;
    if (this.#held) throw withheld();
    // Nothing tells a charge from its booking, so neither may go while a person could still deny the other.
    member.deferred = this.members.some(({ role, state }) => role !== "plain" && state === "paused");
    if (member.deferred) throw new AwaitsApproval();
    const earlier = this.#earlierThan(member);
    const ahead = new Set([...this.#basesOf(member), ...earlier]);
    await this.#waitFor((other) => (ahead.has(other) && other.state === "asked" ? this.#patienceMs : 0), signal);
    if (earlier.some(({ missed }) => missed)) throw withheld();
  }

  get #patienceMs(): number {
    return this.attempt.parts.life.step.patienceMs;
  }

  /** A payment that comes in one turn with its booking must not overtake it. */
  #basesOf({ plan }: Member): Member[] {
    return this.members.filter((other) => plan && other.plan && isBaseOf(other.plan, plan));
  }

  /**
   * A booking that waited for its charge's approval may be sold out by now, so a resumed turn keeps the model's order.
   * Calls that wait for a base are left out, since that might be this one.
   */
  #earlierThan(member: Member): Member[] {
    const earlier = this.resume ? this.members.slice(0, this.members.indexOf(member)) : [];
    return earlier.filter((other) => other.role !== "plain" && this.#basesOf(other).length === 0);
  }

  async #judge(signal: Signal): Promise<Map<Member, Verdict>> {
    const { turns } = this.attempt.parts;
    await this.#waitFor((member) => this.#gatherLimitMs(member), signal);
    this.#held = this.refused;
    const toCome = this.members.filter(({ state }) => state !== "ended" && state !== "failed" && state !== "rejected");
    for (const member of toCome) member.plan ??= member.foresee();
    const planned = toCome.flatMap((member) => (member.plan ? [{ member, plan: member.plan }] : []));
    if (planned.length < 2 && !this.#held) return new Map();
    const verdicts = await judgeTogether(this.attempt, planned.map(({ plan }) => plan), signal);
    const byMember = new Map(planned.map(({ member }, i) => [member, verdicts[i] as Verdict]));
    for (const [member, verdict] of byMember) {
      if (verdict instanceof LedgerError) {
        this.#held = true;
        continue;
      }
      // A queued member would account for its effect only after the others had been refused over it.
      const owed = turns.owed().find(({ token }) => token === verdict.existing?.token);
      if (owed && member.state === "waiting") await this.attempt.keep(owed);
    }
    return byMember;
  }

  /** How long the verdicts wait for a member to reach its claim or to end. No claim is held meanwhile. */
  #gatherLimitMs({ state, role }: Member): number {
    if (state === "waiting") return START_WAIT_MS;
    if (state !== "started") return 0;
    return role !== "plain" || this.attempt.parts.turns.owed().length > 0 ? this.#patienceMs : PLAIN_WAIT_MS;
  }

  /** Waits until the limit of every member has passed. A limit may change as its member moves. */
  async #waitFor(limitMs: (member: Member) => number, signal: Signal): Promise<void> {
    const start = now();
    for (;;) {
      signal.throwIfAborted();
      const left = start + Math.max(...this.members.map(limitMs)) - now();
      if (left <= 0) return;
      const moved = new Promise<void>((resolve) => this.#wakers.push(resolve));
      await within(left, signal, (limited) => abortable(moved, limited)).catch(ignore);
    }
  }
}

export function withheld(): LedgerError {
  return new LedgerError("withheld", "not sent, because another call of the same turn was refused");
}

export class AwaitsApproval extends LedgerError {
  constructor() {
    super("withheld", "not sent, because another call of the same turn awaits an approval");
  }

  override get advice(): string {
    return "Not done yet: another action of this turn awaits an approval. If that is given, this is done too, and its answer comes with that one's.";
  }
}

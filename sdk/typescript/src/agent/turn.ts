import { ADVICE } from "../advice.js";
import type { Attempt } from "../attempt.js";
import { LedgerError } from "../errors.js";
import type { Flight } from "../life.js";
import { errorOf } from "../refusal.js";
import { abortable, ignore, now, type Signal, within } from "../signals.js";
import type { Ask } from "./call.js";

/** A tool that has not started by then is taken to be queued behind the others. */
const START_WAIT_MS = 250;
/** How long a first attempt's dry run waits to see whether a tool that is not itself protected makes a protected call. */
const PLAIN_WAIT_MS = 1_000;

/** One tool call of a turn. */
export interface Member {
  /** The name of a protected function among the model's tools, unless only closures call it. */
  readonly nameOf?: (protectedTool: object) => string | undefined;
  readonly id: string;
  readonly tool: string;
  readonly input: unknown;
  /** The tool is known to claim, keep or cancel. Any other may still turn out to make a protected call. */
  readonly isProtected: boolean;
  /** A call never starts if it is "rejected", for bad arguments or a denied approval, or "paused" for a person's. */
  state: "waiting" | "started" | "asked" | "ended" | "rejected" | "paused";
  /** What its arguments say that it will ask, and then what it does ask. It is undefined if they do not tell. */
  ask?: Ask;
  /** A protected call of it did not get exactly what it asked for. */
  missed?: boolean;
  /** It was not sent, because another call awaits an approval. The resume sends it. */
  deferred?: boolean;
}

interface Verdict {
  refusal?: LedgerError;
  /** It would only be handed an effect that stands, so it may go even if the turn is held. */
  handed?: boolean;
  wave: number;
}

/** The tool calls that a model asks for at once. None is sent unless all pass a dry run. They then go in order, up to the first failure. */
export class Turn {
  #judging: Promise<Map<Member, Verdict>> | undefined;
  #held = false;
  #wakers: (() => void)[] = [];

  constructor(
    private readonly attempt: Attempt,
    readonly members: readonly Member[],
    /** `refusal` is what every call gets. With `blind`, a denial cannot be heard, so a call that does not start counts as denied. */
    private readonly options: { refusal?: LedgerError; blind?: boolean } = {},
  ) {}

  /** Whether a call of the turn has been turned down, by anyone. */
  get refused(): boolean {
    return this.members.some(({ state, missed }) => missed === true || state === "rejected");
  }

  move(member: Member, state: Member["state"]): void {
    member.state = state;
    for (const wake of this.#wakers.splice(0)) wake();
  }

  /** Returns when the member's first protected call may go. */
  async admit(member: Member, ask: Ask | undefined, signal: Signal): Promise<void> {
    member.ask = ask;
    this.move(member, "asked");
    if (this.options.refusal) throw this.options.refusal;
    if (this.members.length === 1) return;
    // The verdicts are for all, so one member's timeout must not abort them.
    this.#judging ??= this.attempt.parts.life.fly(undefined, (flight) => this.#judge(flight));
    const verdicts = await abortable(this.#judging, signal);
    const { refusal, handed, wave } = verdicts.get(member) as Verdict;
    if (refusal) throw refusal;
    if (handed) return;
    if (this.#held) throw withheld();
    // Nothing tells a charge from its booking, so neither may go while a person could still deny the other.
    member.deferred = this.members.some(({ state }) => state === "paused");
    if (member.deferred) throw new LedgerError("withheld", "not sent, because another call of the same turn awaits an approval", { advice: ADVICE.awaitsApproval });
    const ahead = this.members.filter((other) => (verdicts.get(other) as Verdict).wave < wave);
    await this.#waitFor((other) => (ahead.includes(other) && (other.state === "started" || other.state === "asked") ? this.#patienceMs : 0), signal);
    if (ahead.some(({ state, missed }) => missed === true || state !== "ended")) throw withheld();
  }

  get #patienceMs(): number {
    return Math.max(this.attempt.parts.life.step.patienceMs, PLAIN_WAIT_MS);
  }

  async #judge(flight: Flight): Promise<Map<Member, Verdict>> {
    await this.#waitFor((member) => this.#gatherLimitMs(member), flight);
    const unseen = this.members.some(({ state, isProtected }) => isProtected && (state === "started" || (state === "waiting" && this.options.blind === true)));
    this.#held = this.refused || unseen;
    const asking = this.members.filter(({ ask, state }) => ask && state !== "ended" && state !== "rejected");
    const verdicts = asking.length > 1 || (this.#held && asking.length > 0) ? await this.#dryRun(asking, flight) : new Map<Member, Verdict>();
    // A call that the ledger has not seen goes after those that the model put before it.
    let latest = -1;
    for (const member of this.members) {
      const verdict = verdicts.get(member) ?? { wave: latest + 1 / (this.members.length + 1) };
      verdicts.set(member, verdict);
      latest = Math.max(latest, verdict.wave);
    }
    return verdicts;
  }

  async #dryRun(asking: Member[], flight: Flight): Promise<Map<Member, Verdict>> {
    const { life, claimer } = this.attempt.parts;
    const calls = asking.map(({ ask: { plan, cancel, keep } = {} }) => ({ claim: plan && { ...plan.slot, strict: true }, unpriced: plan?.price !== undefined, cancel, keep }));
    const { passes, verdicts } = await claimer.dry(flight, (waitMs) => life.send("checkTurn", { calls, waitMs, seen: flight.seen }, flight));
    this.#held ||= !passes;
    const read = verdicts.map((verdict, i): [Member, Verdict] => {
      const refusal = verdict.code === 0 ? undefined : errorOf(life.bridge.codec, verdict, life.ref);
      // Once it is priced, a call may differ from the effect after all, and replace it.
      const handed = verdict.answer?.granted === false && !calls[i]?.unpriced;
      return [asking[i] as Member, { refusal, handed, wave: verdict.wave }];
    });
    return new Map(read);
  }

  /** How long the dry run waits for a member to reach the ledger or to end. No claim is held meanwhile. */
  #gatherLimitMs({ state, isProtected }: Member): number {
    if (state === "waiting") return START_WAIT_MS;
    if (state !== "started") return 0;
    return isProtected || this.attempt.parts.resolver.owed().length > 0 ? this.#patienceMs : PLAIN_WAIT_MS;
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
  return new LedgerError("withheld", "not sent, because another call of the same turn was refused", { advice: ADVICE.withheld });
}

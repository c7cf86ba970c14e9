import { randomUUID } from "node:crypto";
import type { Attempt } from "../attempt.js";
import { briefing } from "../briefing.js";
import { type Claim, wireIntent } from "../claim.js";
import { isCode, LedgerError } from "../errors.js";
import { describeIntent, overlap } from "../intents.js";
import { readStanding } from "../reads.js";
import { MissedCalls } from "./missed.js";
import { journalPause, type Pause, recallPause } from "./pause.js";
import { type Turn, withheld } from "./turn.js";

/** What a model has been told of an attempt's effects, and what it has left undone. It knows of no framework. */
export class Conversation {
  readonly missed = new MissedCalls();
  /** The tokens of the effects that the model counts on. */
  readonly told = new Set<string>();
  /** Why the latest call was left undone. */
  lastFailure: unknown;
  /** What the calls that were approved during the pause get, if they must not be sent after all. */
  refusalOfApproved: LedgerError | undefined;
  /** The latest turn: at first the one that paused, if the conversation resumes. */
  lastTurn: Pick<Pause, "turnRefused" | "order" | "deferred"> = { turnRefused: false, order: [], deferred: [] };
  /** The effects that the briefing showed as standing. */
  #briefed = new Set<string>();

  constructor(readonly attempt: Attempt) {}

  /**
   * Takes up the pause that these marks belong to, if any, and returns the briefing on whatever else earlier attempts
   * left. It first waits for the checks, as the model's first call would, so that the model is told what they found.
   */
  async open(marks: ReadonlySet<string>): Promise<string> {
    const { resolver, decidedEarlier } = this.attempt.parts;
    await this.attempt.inherited().catch((error: unknown) => {
      if (!isCode(error, "unresolved")) throw error;
    });
    const pause = recallPause(this.attempt, marks);
    for (const missed of pause?.missed ?? []) this.missed.add(missed);
    if (pause) this.lastTurn = pause;
    if (pause?.turnRefused) this.refusalOfApproved = withheld();
    const lost = await Promise.all((pause?.told ?? []).map((token) => this.#countOn(token)));
    await this.#noteLost(lost.filter((claim) => claim !== undefined));
    await this.#restoreDrift();
    const text = briefing(decidedEarlier, resolver.lastShown().filter(({ token }) => !this.told.has(token)));
    this.#briefed = new Set(resolver.standing().map(({ token }) => token).filter((token) => text.includes(token)));
    return text;
  }

  /** Notes the calls of a turn that the framework never ran. */
  closeTurn({ members, refused }: Turn): void {
    const deferred = members.filter((member) => member.deferred).map(({ id, tool, input }) => ({ id, tool, input }));
    this.lastTurn = { turnRefused: refused, order: members.map(({ id }) => id), deferred };
    for (const { id, tool, state, foresee } of members.filter(({ role }) => role === "claims")) {
      const neverRan = state === "waiting" || state === "paused" || state === "rejected";
      if (neverRan) this.missed.add({ tool, intent: foresee()?.intent, about: state === "paused" ? id : undefined });
    }
  }

  async pause(marks: string[]): Promise<void> {
    // What the model has itself cancelled or replaced is not missed on the resume.
    const standing = this.told.size > 0 ? await this.#standing() : [];
    const told = standing.map(({ token }) => token).filter((token) => this.told.has(token));
    await journalPause(this.attempt, { ...this.lastTurn, marks, told, missed: this.missed.all });
  }

  /** Throws `unmet` if a call was left undone, and nothing has filled its slot since. */
  async checkNothingMissed(): Promise<void> {
    if (this.missed.all.length === 0 || this.attempt.parts.life.observed) return;
    const missed = this.missed.firstUnmet(await this.#standing());
    if (!missed) return;
    const { task, step } = this.attempt.parts.life.ref;
    const what = missed.intent ? `for ${describeIntent(missed.intent)}` : `of ${JSON.stringify(missed.tool)}`;
    throw new LedgerError("unmet", `the step's need is unmet: a call ${what} was left undone in ${task}/${step}`, { cause: this.lastFailure });
  }

  /**
   * A model that was briefed on an effect, and has ended its work without cancelling it, has kept it.
   * Only the finish may count on that: any sooner, it would lift the drift guard.
   */
  async keepBriefed(): Promise<void> {
    const owed = this.attempt.parts.turns.owed().filter(({ token }) => this.#briefed.has(token));
    await Promise.all(owed.map((claim) => this.attempt.keep(claim)));
  }

  async #standing(): Promise<Claim[]> {
    const { life } = this.attempt.parts;
    const { effects } = await readStanding(life.bridge, life.ref.task, life.signal);
    return effects.filter(({ state }) => state === "committed");
  }

  /**
   * The ledger lets an attempt that was refused over an inherited effect start nothing else. A resume is a new attempt,
   * so it has itself refused in the same way, by a dry claim that differs. Otherwise a pause would lift the guard.
   */
  async #restoreDrift(): Promise<void> {
    const { claimer, life, turns } = this.attempt.parts;
    const rivals = new Set(this.missed.all.flatMap(({ rivals = [] }) => rivals));
    for (const { intent, provider } of turns.owed().filter(({ token }) => rivals.has(token))) {
      const slot = { intent: wireIntent(intent), provider, request: Buffer.from(randomUUID()) };
      await life.fly(undefined, (signal) => claimer.claimDry(signal, slot, { strict: true, dry: {} }));
    }
  }

  async #noteLost(gone: Claim[]): Promise<void> {
    if (gone.length === 0) return;
    const { step } = this.attempt.parts.life.ref;
    const effects = await this.#standing();
    // An earlier attempt to resume may itself have replaced it.
    const claims = gone.filter(({ token }) => !effects.some((effect) => effect.step === step && effect.follows?.token === token));
    for (const { intent, token } of claims) this.missed.add({ intent, about: token });
    const standing = effects.filter((effect) => claims.some(({ intent }) => overlap(intent, effect.intent)));
    if (claims.length > 0) this.refusalOfApproved = new LedgerError("undone", "an effect of this step was cancelled while it was paused", { claims, standing });
  }

  /** Keeps an effect that the model believes to stand. Returns its claim if it has been cancelled meanwhile. */
  async #countOn(token: string): Promise<Claim | undefined> {
    const { life, resolver, turns } = this.attempt.parts;
    try {
      const claim = await life.fly(undefined, (signal) => resolver.resolve(life.wait(signal), token, "keep"));
      turns.accountFor(token);
      if (claim.state !== "committed") return claim;
      this.told.add(token);
    } catch (error) {
      // It was amended, and stands under another token.
      if (!isCode(error, "conflict")) throw error;
    }
    return undefined;
  }
}

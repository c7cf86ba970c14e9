import { createHash } from "node:crypto";
import type { Attempt } from "../attempt.js";
import type { Performed } from "../effect.js";
import { isCode, LedgerError } from "../errors.js";
import { Succession } from "../gen/intentledger/v1/ledger_pb.js";
import type { Finished } from "../ledger.js";
import type { Plan } from "../performer.js";
import { follow, ignore } from "../signals.js";
import type { StepSettings } from "../step.js";
import { BACKLOG_FULL, type Observer, SHADOW } from "./observer.js";

const REFUSALS = ["fenced", "unresolved", "conflict", "drift", "over_budget", "kept", "task_closed", "undone", "differs"] as const;

/** What the ledger is asked about a call. */
export type ObservedCall = Pick<Plan, "intent" | "slot" | "policy" | "follows">;

/**
 * Replays an observed attempt as a protected one, in a task of its own and with calls that do nothing, to learn
 * the ledger's verdicts. No protected worker looks in that task. Its public methods return at once.
 */
export class Shadow {
  readonly #task: string;
  #begun: Promise<Attempt | Finished> | undefined;
  #hasBudgets = false;
  #over: boolean;

  constructor(
    private readonly observer: Observer,
    private readonly step: StepSettings,
  ) {
    this.#task = `${SHADOW.name}/${step.task}`;
    this.#over = observer.full;
    if (!this.#over) observer.later(step.task, (signal) => (this.#begun = this.#begin(signal)).catch(ignore));
  }

  /** Records a call as made as soon as it starts, so that a worker which dies in it leaves a trace. */
  called(call: ObservedCall, token: string): void {
    const asked = { ...call, intent: structuredClone(call.intent) }; // The caller may reuse its own.
    if (this.#over || this.observer.full) this.observer.unjudged(BACKLOG_FULL);
    else this.observer.later(this.step.task, (signal) => this.#judge(asked, token, signal));
  }

  /** Frees the slot of a call that is known to have had no effect. */
  declined(token: string): void {
    if (this.#over || this.observer.full) return;
    this.observer.later(this.step.task, async (signal) => {
      const theirs = await this.#counterpart(token, signal).catch(ignore); // It may never have been granted.
      if (theirs) await this.observer.ledger.report(theirs, "ended", { signal });
    });
  }

  /** It is queued however full the backlog is, or the replay's lease would be renewed for ever. */
  ended(finished: boolean): void {
    if (this.#over) return;
    this.#over = true;
    this.observer.later(this.step.task, async () => {
      const attempt = await this.#begun?.catch(ignore);
      if (!attempt || attempt.done) return;
      if (finished) await attempt.finish().catch(ignore); // After a refusal the step stays open, as it would under protection.
      await attempt.release();
    });
  }

  /** It takes the step over, since the application's attempt is not waiting for a dead one's lease. */
  async #begin(signal: AbortSignal): Promise<Attempt | Finished> {
    await this.observer.prepare(signal);
    // A step's signal ends its attempt, and the job's timeout must end only the wait for it.
    const waiting = new AbortController();
    const unfollow = follow(waiting, signal);
    const step = { task: this.#task, step: this.step.step, rank: Number(this.step.rank), takeover: true, signal: waiting.signal };
    return this.observer.ledger.begin(step).finally(unfollow);
  }

  async #judge(call: ObservedCall, token: string, signal: AbortSignal): Promise<void> {
    let verdict;
    try {
      const attempt = await this.#begun;
      verdict = !attempt || attempt.done ? "finished" : verdictOn(await this.#perform(attempt, call, token, signal));
    } catch (error) {
      if (!isCode(error, ...REFUSALS)) {
        this.observer.unjudged(error);
        return;
      }
      verdict = error.code;
    }
    const { task, step } = this.step;
    await this.observer.judged(verdict, { task, step, kind: call.intent.kind, provider: call.slot.provider ?? "" }, signal);
  }

  async #perform(attempt: Attempt, { intent, slot, policy, follows }: ObservedCall, token: string, signal: AbortSignal): Promise<Performed<string>> {
    const { provider = "", budget, amount } = slot;
    const request = createHash("sha256").update(`${provider}\0`).update(slot.request).digest("hex");
    const base = follows && (await this.#counterpart(follows.token, signal));
    const relation = follows?.how === Succession.AMEND ? { amends: base } : { replaces: base };
    if (budget && !this.#hasBudgets) await this.#copyBudgets(signal);
    // It has no needs: once unfounded, it would be listed for a person.
    return attempt.perform({ intent, provider: SHADOW.name, request, budget, amount: Number(amount), ifDiffers: policy, ...relation, call: () => token, signal });
  }

  /** The token in the shadow task of the call that carried this one. */
  async #counterpart(token: string, signal: AbortSignal): Promise<string> {
    const { effects } = await this.observer.ledger.standing(this.#task, { signal });
    const effect = effects.find(({ receipt }) => receipt === token);
    if (!effect) throw new LedgerError("not_found", `no call under the token ${token} is on record`);
    return effect.token;
  }

  /** Gives the shadow task the limits of the real one, whoever has set those. */
  async #copyBudgets(signal: AbortSignal): Promise<void> {
    const { ledger } = this.observer;
    const source = await ledger.getTask(this.step.task, { signal });
    const target = await ledger.getTask(this.#task, { signal });
    const budgets = Object.fromEntries([...target.budgets, ...source.budgets].map(({ name, limit }) => [name, limit]));
    try {
      await ledger.setTask(this.#task, { budgets, version: target.version }, { signal });
    } catch (error) {
      if (!isCode(error, "conflict")) throw error; // Another worker has just copied them.
    }
    this.#hasBudgets = true;
  }
}

function verdictOn({ existed, claim: { follows } }: Performed<unknown>): string {
  if (existed) return "repeat";
  return follows && follows.how !== "amend" ? "replaced" : "granted";
}

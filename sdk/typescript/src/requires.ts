import type { Intent } from "./claim.js";
import { isControlFlow, LedgerError } from "./errors.js";
import { covered, describeIntent, overlap } from "./intents.js";
import type { Life } from "./life.js";
import { readStanding } from "./reads.js";
import type { Resumption } from "./resume.js";
import type { Signal } from "./signals.js";

/** For each failure of a perform, the ways to tell its attempt that the failure became advice. */
const onAdvice = new WeakMap<LedgerError, (() => void)[]>();

/** Notes that a failure was handed to a model as text, so that it will not release the step by itself. */
export function advised(error: LedgerError): void {
  for (const tell of onAdvice.get(error) ?? []) tell();
}

/** What must stand before an attempt may finish. Otherwise a model's apology would be the step's result for good. */
export class Requirements {
  /** The intents of calls that paused, or that failed where only a model was told. */
  readonly #undone: Intent[] = [];

  constructor(
    private readonly life: Life,
    private readonly resumption: Resumption,
  ) {}

  get any(): boolean {
    if (this.life.observed) return false;
    return this.life.step.requires.length > 0 || this.#undone.length > 0 || this.resumption.anyForgotten;
  }

  failed(intent: Intent, error: unknown): void {
    // A framework catches its own pause and returns, which would finish the step.
    if (isControlFlow(error)) this.#undone.push(intent);
    if (error instanceof LedgerError) onAdvice.set(error, [...(onAdvice.get(error) ?? []), () => this.#undone.push(intent)]);
  }

  /** Throws `unmet` unless the task's effects meet every need. */
  async check(signal: Signal): Promise<void> {
    if (!this.any) return;
    const { task, step, requires } = this.life.step;
    const { effects } = await readStanding(this.life.bridge, task, signal);
    const standing = effects.filter(({ state }) => state === "committed");
    const required = requires.find((need) => !covered(need, standing));
    if (required) throw new LedgerError("unmet", `the step's need is unmet: ${task}/${step} requires ${describeIntent(required)}`, { missing: required });
    const undone = this.#undone.find((intent) => !standing.some((effect) => overlap(intent, effect.intent)));
    if (undone) throw new LedgerError("unmet", `the step's need is unmet: a call for ${describeIntent(undone)} was left undone in ${task}/${step}`, { missing: undone });
    await this.resumption.check(standing, signal);
  }
}

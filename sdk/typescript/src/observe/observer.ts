// docs/observe-only.md describes what every SDK does in observe-only mode, and the names that they share.
import { randomUUID } from "node:crypto";
import type { Bridge } from "../bridge.js";
import { isCode, LedgerError, messageOf } from "../errors.js";
import type { Ledger } from "../ledger.js";
import type { Provider } from "../provider.js";
import { GRACE_MS, now, sleep } from "../signals.js";

const WARNING = "intentledger: OBSERVE-ONLY MODE PROTECTS NOTHING: every call goes out, duplicates included";
/** Bounds the memory that a slow ledger can cost. */
const MAX_BACKLOG = 10_000;
const JOB_TIMEOUT_MS = 30_000;
const WARN_EVERY_MS = 1_000;
const DRAIN_POLL_MS = 5;

/** Stands for all providers in the ledger, so that no real worker is given a chore, and no claim is left waiting. */
export const SHADOW: Provider = { name: "observe-only", check: () => ({ outcome: "barred" }), cancel: () => ({ outcome: "cancelled" }) };

export const BACKLOG_FULL = new LedgerError("overloaded", "too many calls are waiting to be judged");

/** What the day's list says of a call. */
export type Entry = Record<"task" | "step" | "kind" | "provider", string>;

/** Talks to the ledger in the background for a client whose callers must never wait for it. */
export class Observer {
  readonly counts: Record<string, number> = {};
  /** By task, the end of its last job. */
  readonly #queues = new Map<string, Promise<void>>();
  #backlog = 0;
  #prepared = false;
  #warnedAt = -Infinity;
  #drainUntil = 0;
  #draining: Promise<void> | undefined;

  constructor(
    /** An ordinary client, which never keeps the process alive. */
    readonly ledger: Ledger,
    private readonly foreground: Bridge,
    private readonly report: (message: string) => void,
  ) {
    report(WARNING);
  }

  get full(): boolean {
    return this.#backlog >= MAX_BACKLOG;
  }

  /** Runs a job after the task's earlier ones. */
  later(task: string, job: (signal: AbortSignal) => Promise<unknown>): void {
    const run = async () => {
      await job(AbortSignal.timeout(JOB_TIMEOUT_MS)).catch((error: unknown) => this.#warn(error));
      this.#backlog--;
      if (this.#queues.get(task) === end) this.#queues.delete(task);
    };
    const end = (this.#queues.get(task) ?? Promise.resolve()).then(run);
    this.#queues.set(task, end);
    this.#backlog++;
    void this.drain();
  }

  /** Sends settings that a caller would otherwise wait for on its way to a call. */
  setLater(task: string, set: (signal: AbortSignal) => Promise<unknown>): void {
    if (this.full) this.#warn(BACKLOG_FULL);
    else this.later(task, set);
  }

  /** Keeps the process alive for a moment while there is a backlog, so that a short program's calls are judged too. */
  drain(): Promise<void> {
    this.#drainUntil = now() + GRACE_MS;
    this.#draining ??= this.foreground.holding(this.#drain()).finally(() => (this.#draining = undefined));
    return this.#draining;
  }

  /** Sets and serves the shadow provider. */
  async prepare(signal: AbortSignal): Promise<void> {
    try {
      if (!this.#prepared) await this.ledger.setProvider(SHADOW, { signal });
    } catch (error) {
      if (!isCode(error, "denied")) throw error; // With an agent's key, an operator must have set it.
    }
    this.#prepared = true;
    this.ledger.serve(SHADOW);
  }

  unjudged(error: unknown): void {
    this.#warn(error);
    this.#count("unjudged");
  }

  /** Counts a call. One that protection would have changed is also logged, and put on the day's list. */
  async judged(verdict: string, entry: Entry, signal: AbortSignal): Promise<void> {
    try {
      if (verdict === "granted") return;
      this.report(`intentledger: a call went out UNPROTECTED, and protection would have stepped in: ${verdict} ${JSON.stringify(entry)}`);
      const step = { task: `${SHADOW.name}:${new Date().toISOString().slice(0, "2030-01-01".length)}`, step: randomUUID(), signal };
      const effect = { intent: { kind: verdict, subject: step.step }, provider: SHADOW.name, request: entry, amount: 1, call: () => undefined };
      await this.ledger.run(step, async (attempt) => (await attempt.perform(effect)).receipt);
    } finally {
      this.#count(verdict);
    }
  }

  async #drain(): Promise<void> {
    while (this.#backlog > 0 && now() < this.#drainUntil) await sleep(DRAIN_POLL_MS);
  }

  #count(verdict: string): void {
    this.counts[verdict] = (this.counts[verdict] ?? 0) + 1;
  }

  /** At most once a second, so that an outage does not flood the log. */
  #warn(error: unknown): void {
    if (now() - this.#warnedAt < WARN_EVERY_MS) return;
    this.#warnedAt = now();
    this.report(`intentledger: observe-only mode could not use the ledger: ${messageOf(error)}`);
  }
}

// docs/observe-only.md describes what every SDK does in observe-only mode.
import { create } from "@bufbuild/protobuf";
import type { Bridge } from "../bridge.js";
import { LedgerError, messageOf } from "../errors.js";
import type { Claim, ClaimRequest, Intent } from "../gen/intentledger/v1/ledger_pb.js";
import { type ImportRequest, ImportRequestSchema } from "../gen/intentledger/v1/review_pb.js";
import { readPages } from "../reads.js";
import { abortable, GRACE_MS, ignore, now, onAbort, type Signal, sleep, within } from "../signals.js";

const WARNING = "intentledger: OBSERVE-ONLY MODE PROTECTS NOTHING: calls go out unchecked, duplicates included";
/** Bounds the memory that a slow ledger can cost. */
const MAX_BACKLOG = 10_000;
const WARN_EVERY_MS = 1_000;
const DRAIN_POLL_MS = 5;

/** Talks to the ledger in the background for a client whose calls do not wait for it. */
export class Observer {
  readonly counts: Record<string, number> = {};
  /** By task, the end of its last job. Providers' settings are queued under the empty name. */
  readonly #queues = new Map<string, Promise<void>>();
  #backlog = 0;
  #warnedAt = -Infinity;
  #drainUntil = 0;
  #draining: Promise<void> | undefined;

  constructor(
    private readonly bridge: Bridge,
    private readonly report: (message: string) => void,
  ) {
    report(WARNING);
  }

  /** Runs a job after the providers' settings and the task's earlier jobs. If it fails, `failed` is told. */
  later(task: string, job: () => Promise<unknown>, failed: () => void = ignore): void {
    const full = this.#backlog >= MAX_BACKLOG;
    const run = full ? Promise.reject(new Error("too many calls are waiting to be recorded")) : Promise.all([this.#queues.get(""), this.#queues.get(task)]).then(job);
    const end = run.then(ignore, (error: unknown) => {
      this.#warn(error);
      failed();
    });
    if (full) return;
    this.#queues.set(task, end);
    this.#backlog++;
    void end.then(() => {
      this.#backlog--;
      if (this.#queues.get(task) === end) this.#queues.delete(task);
    });
    void this.drain();
  }

  /** Imports a call that has been made, and counts the verdict. */
  record(asked: ClaimRequest, made: Claim): void {
    const { task, step, intent, provider, token, request, receipt, budget, amountUnknown, pending } = made;
    const amount = amountUnknown ? 0n : made.amount;
    const { needs, cancelOnLoss } = asked;
    const effect = create(ImportRequestSchema, { task, step, intent, provider, token, request, receipt, budget, amount, amountUnknown, pending, needs, cancelOnLoss, observed: true });
    const job = async () => {
      const verdict = await this.#import(effect);
      this.#count(verdict);
      const entry = JSON.stringify({ task, step, kind: intent?.kind, provider });
      if (verdict !== "granted") this.report(`intentledger: a call went out UNPROTECTED, and protection would have stepped in: ${verdict} ${entry}`);
    };
    this.later(task, job, () => this.#count("unjudged"));
  }

  async #import(effect: ImportRequest): Promise<string> {
    const token = await this.bridge.import(effect);
    if (token) return token === effect.token ? "granted" : "repeat";
    const holders = await this.#read(effect.task, effect.intent);
    if (holders.some((holder) => isRepeat(effect, holder))) return "repeat";
    return holders.some((holder) => sameSpan(effect, holder)) ? "differs" : "conflict";
  }

  /** What stands in a task, once this client's own calls are on record. It waits only briefly. */
  async standing(task: string, overlapping: Intent | undefined): Promise<Claim[]> {
    await this.bridge.holding(new Promise<void>((resolve) => onAbort(this.bridge.started, resolve))); // That is not the ledger's delay.
    return within(GRACE_MS, undefined, async (signal) => {
      await abortable(this.#queues.get(task) ?? Promise.resolve(), signal);
      return this.#read(task, overlapping, signal);
    }).catch((cause: unknown) => {
      throw new LedgerError("unavailable", `observe-only mode could not read what stands: ${messageOf(cause)}`, { cause });
    });
  }

  /** Keeps the process alive for a moment while there is a backlog, so that a short program's calls are recorded too. */
  drain(): Promise<void> {
    this.#drainUntil = now() + GRACE_MS;
    this.#draining ??= this.#drain().finally(() => (this.#draining = undefined));
    return this.#draining;
  }

  async #read(task: string, overlapping: Intent | undefined, signal?: Signal): Promise<Claim[]> {
    const pages = await readPages(this.bridge, { task, overlapping }, { signal, idle: true });
    return pages.flatMap(({ effects }) => effects.flatMap(({ claim }) => claim ?? []));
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

type Call = Pick<Claim, "intent" | "provider" | "request">;

/** Compares a call with an effect that the ledger says overlaps it. */
export function isRepeat(call: Call, holder: Call): boolean {
  return sameSpan(call, holder) && call.provider === holder.provider && Buffer.from(call.request).equals(holder.request);
}

function sameSpan({ intent: a }: Call, { intent: b }: Call): boolean {
  return a?.span?.from === b?.span?.from && a?.span?.to === b?.span?.to;
}

// docs/observe-only.md describes what every SDK does in observe-only mode.
import { create } from "@bufbuild/protobuf";
import type { Bridge } from "../bridge.js";
import { isCode, LedgerError, messageOf, must } from "../errors.js";
import type { Claim, ClaimRequest, ClaimResponse } from "../gen/intentledger/v1/ledger_pb.js";
import { ImportRequestSchema } from "../gen/intentledger/v1/review_pb.js";
import { abortable, GRACE_MS, ignore, now, onAbort, type Signal, sleep, within } from "../signals.js";

const WARNING = "intentledger: OBSERVE-ONLY MODE PROTECTS NOTHING: calls go out unchecked, duplicates included";
/** Bounds the memory that a slow ledger can cost. */
const MAX_BACKLOG = 10_000;
const SETTINGS_WAIT_MS = 30_000;
const WARN_EVERY_MS = 1_000;
const DRAIN_POLL_MS = 5;

/** Talks to the ledger in the background for a client whose calls do not wait for it. */
export class Observer {
  readonly counts: Record<string, number> = {};
  /** By task, the end of its last job. Providers' settings are queued under the empty name. */
  readonly #queues = new Map<string, Promise<void>>();
  /** By task: why its first settings were not taken, until a caller has been told. */
  readonly #refused = new Map<string, LedgerError>();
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

  /** Imports a call that has been made, or with `doubt` may have been, and counts the verdict. */
  record(asked: ClaimRequest, made: Claim, doubt?: { tokenRead: boolean }): void {
    const { task, step, intent, provider, token, request, receipt, budget, pending } = made;
    const amount = made.part?.stated ? made.part.amount : made.amount;
    const { needs, cancelOnLoss, amount: claimedAmount, amountIsZero, ifDiffers, tool, toolVariant, otherVariants, terms, accounts, exclusive } = asked;
    const effect = create(ImportRequestSchema, {
      ...{ task, step, intent, provider, token, request, receipt, budget, pending, observed: true },
      ...{ needs, cancelOnLoss, claimedAmount, amountIsZero, ifDiffers, tool, toolVariant, otherVariants, terms, accounts, exclusive },
      ...(doubt ? { ...doubt, amountUnknown: true, sentAmount: amount } : { amount, amountUnknown: made.amountUnknown && receipt.length > 0 }),
    });
    const job = async () => {
      const verdict = await this.bridge.import(effect);
      this.#count(verdict);
      const entry = JSON.stringify({ task, step, kind: intent?.kind, provider, token });
      const what = verdict === "unjudged" ? "it is not on record" : "protection would have stepped in";
      if (verdict !== "granted") this.report(`intentledger: a call went out UNPROTECTED, and ${what}: ${verdict} ${entry}`);
    };
    this.later(task, job, () => this.#count("unjudged"));
  }

  /** Logs a call that returned with its token unread. No search could find such a call. */
  withoutToken({ task, step, provider }: Claim): void {
    this.report(`intentledger: no_token: a call went out without its token, so a retry could repeat it: ${JSON.stringify({ task, step, provider })}`);
  }

  /** Sends a task's first settings in the background, and returns the version that first settings have. */
  setTask(task: string, send: () => Promise<unknown>): number {
    this.later(task, () =>
      send().catch((error: unknown) => {
        if (isCode(error, "conflict") && this.#refused.size < MAX_BACKLOG) this.#refused.set(task, error);
        throw error;
      }),
    );
    return 1;
  }

  /**
   * Comes before a read or a change of a task's settings, and waits for those that are on their way.
   * If it returns their refusal, the version that their caller holds is that of someone else's settings.
   */
  async awaitSettings(task: string, given: Signal | undefined): Promise<LedgerError | undefined> {
    await this.bridge.holding(within(SETTINGS_WAIT_MS, given, (signal) => this.#caughtUp(task, signal))).catch((cause: unknown) => {
      given?.throwIfAborted();
      throw new LedgerError("unavailable", `observe-only mode could not send what it has of ${task} within ${SETTINGS_WAIT_MS} ms`, { cause });
    });
    const refusal = this.#refused.get(task);
    this.#refused.delete(task);
    return refusal;
  }

  /** What a grant would tell a call's tool, once this client's own calls are on record. It waits only briefly. */
  async preview(task: string, call: ClaimRequest): Promise<ClaimResponse> {
    await this.bridge.holding(new Promise<void>((resolve) => onAbort(this.bridge.started, resolve))); // That is not the ledger's delay.
    const { preview } = await within(GRACE_MS, undefined, async (signal) => {
      await this.#caughtUp(task, signal);
      return must(await this.bridge.send("getStanding", { task, preview: call }, { signal, idle: true }));
    }).catch((cause: unknown) => {
      throw new LedgerError("unavailable", `observe-only mode could not read what stands: ${messageOf(cause)}`, { cause });
    });
    if (!preview) throw new Error("intentledger: an answer lacks its preview");
    return preview;
  }

  /** Keeps the process alive for a moment while there is a backlog, so that a short program's calls are recorded too. */
  drain(): Promise<void> {
    this.#drainUntil = now() + GRACE_MS;
    this.#draining ??= this.#drain().finally(() => (this.#draining = undefined));
    return this.#draining;
  }

  #caughtUp(task: string, signal: Signal): Promise<void> {
    return abortable(this.#queues.get(task) ?? Promise.resolve(), signal);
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

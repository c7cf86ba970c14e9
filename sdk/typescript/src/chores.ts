import { stampedInFuture, withAge } from "./age.js";
import type { Bridge } from "./bridge.js";
import { type Claim, claimOf } from "./claim.js";
import { wouldAlter } from "./codec.js";
import { EndedAtProvider, isCode, messageOf, must, Throttled } from "./errors.js";
import { type Chore, ChoreKind, Outcome } from "./gen/intentledger/v1/ledger_pb.js";
import { count, MAX_PAYLOAD, millis, text } from "./inputs.js";
import { canCheck, type Finding, isBare, kindsOfChecks, type Provider, wireFinding } from "./provider.js";
import { fetchReceipts } from "./receipts.js";
import { attend, beginBatch, restIfDue } from "./rest.js";
import { abortable, follow, ignore, lingering, now, sleep, within } from "./signals.js";
import { ChoreSpans } from "./tracing.js";
import { MIN_ROUND_MS } from "./wait.js";

// An idle worker keeps IDLE_POLLS parked. It adds one for each batch in progress, so in a
// storm they double with every round trip. Those extra ones lapse soon after.
const IDLE_POLLS = 2;
const MAX_POLLS = 256;
const IDLE_WAIT_MS = 20_000;
const EXTRA_WAIT_MS = 1_000;
const UNSET_POLL_MS = 1_000;
const MAX_WORKING_IDS = 1_000;
const WARN_EVERY_MS = 1_000;

const STILL_PENDING = "a bare receipt leaves a pending effect pending: return new Confirmed(receipt) once it is final, and new Pending(receipt) until then";

const CHECK_OUTCOMES = ["exists", "barred", "absent", "ended", "unknown", "throttled"] as const;
const CANCEL_OUTCOMES = ["cancelled", "kept", "ended", "unknown", "throttled"] as const;

type WireFinding = Partial<ReturnType<typeof wireFinding>> & { task: string; token: string; choreId: string; stampedInFuture: boolean };

/** Runs a provider's checks and cancellations. While idle it does not keep the process alive, unless `wait` is called. */
export class ChoreWorker {
  readonly #bridge: Bridge;
  readonly #provider: Provider;
  readonly #report: (message: string) => void;
  readonly #limits: { maxBatches: number; timeoutMs: number; choreTimeoutMs: number };
  readonly #stop = new AbortController();
  readonly #batches = new Set<{ chores: Chore[]; receivedAt: number }>();
  readonly #polls = new Set<Promise<void>>();
  readonly #stopped: Promise<void>;
  #parked = 0;
  #wasUnset = false;
  #failure: Error | undefined;
  #warnedAt = -Infinity;

  /** @internal An idle worker has no room for a batch, so it never polls. */
  constructor(bridge: Bridge, provider: Provider, report: (message: string) => void, idle: boolean) {
    text("the provider's name", provider.name);
    this.#bridge = bridge;
    this.#provider = provider;
    this.#report = report;
    this.#limits = {
      maxBatches: idle ? 0 : count("maxBatches", provider.maxBatches ?? 2_048, 1),
      timeoutMs: millis("timeoutMs", provider.timeoutMs ?? 300_000, 1),
      choreTimeoutMs: millis("choreTimeoutMs", provider.choreTimeoutMs ?? 0) || 5_000,
    };
    this.#stopped = this.#serve();
  }

  get running(): boolean {
    return !this.#stop.signal.aborted;
  }

  /** Keeps the process alive until the worker stops. It throws if it cannot serve at all, as when its key is refused. */
  async wait(): Promise<void> {
    await this.#bridge.holding(this.#stopped.finally(attend()));
    if (this.#failure) throw this.#failure;
  }

  /** Aborts the chores in progress, which go to another worker, and returns once findings already made are recorded. */
  async stop(): Promise<void> {
    this.#stop.abort();
    await this.#bridge.holding(this.#stopped);
  }

  /** What every poll says of this worker. */
  get #identity() {
    return { provider: this.#provider.name, cannotCancel: !this.#provider.cancel, heedsSearchOnly: true };
  }

  /** Tells the cluster which slow chores are still in hand, until the worker stops. */
  async #serve(): Promise<void> {
    const { signal } = this.#stop;
    const unfollow = follow(this.#stop, this.#bridge.closed);
    const pulseMs = Math.max(this.#limits.choreTimeoutMs / 5, 10);
    this.#startPolls();
    while (this.running) {
      await sleep(pulseMs, signal, true);
      const slow = [...this.#batches].filter(({ receivedAt }) => now() - receivedAt >= pulseMs);
      for (const ids = slow.flatMap(({ chores }) => chores.map(({ id }) => id)); ids.length > 0; ) {
        const request = { ...this.#identity, working: ids.splice(0, MAX_WORKING_IDS) };
        // If it fails, the next pulse tries again.
        within(this.#limits.choreTimeoutMs, signal, (limited) => this.#bridge.send("pollChores", request, { signal: limited })).catch(ignore);
      }
    }
    unfollow();
    await Promise.all(this.#polls);
  }

  /** Every poll has room for the batch that it may bring. */
  #startPolls(): void {
    const busy = this.#batches.size;
    while (this.running && this.#parked < Math.min(IDLE_POLLS + busy, MAX_POLLS, this.#limits.maxBatches - busy)) {
      const poll: Promise<void> = this.#poll(++this.#parked > IDLE_POLLS ? EXTRA_WAIT_MS : IDLE_WAIT_MS).finally(() => {
        this.#polls.delete(poll);
        this.#startPolls();
      });
      this.#polls.add(poll);
    }
  }

  async #poll(waitMs: number): Promise<void> {
    await restIfDue(this.#stop.signal);
    const polledAt = now();
    const chores = await this.#fetch(waitMs);
    this.#parked--;
    if (chores.length === 0) return;
    const batch = { chores, receivedAt: now() };
    const endBatch = beginBatch();
    this.#batches.add(batch);
    this.#startPolls();
    // One provider request at a time, since that is what the provider's limits take a batch to be.
    const together = this.#provider.checkBatch ? chores.filter(({ kind }) => kind === ChoreKind.CHECK) : [];
    const alone = chores.filter((chore) => !together.includes(chore)).map((chore) => [chore]);
    let answered = true;
    for (const part of together.length > 0 ? [together, ...alone] : alone) {
      const findings = await this.#find(part, polledAt);
      answered &&= findings.some(({ outcome }) => outcome !== Outcome.UNKNOWN);
      await this.#settle(findings);
    }
    this.#batches.delete(batch);
    endBatch(answered);
  }

  async #fetch(waitMs: number): Promise<Chore[]> {
    const { signal } = this.#stop;
    const began = now();
    try {
      const { chores } = must(await this.#bridge.send("pollChores", { ...this.#identity, waitMs }, { signal, idle: true }));
      if (chores.length > 0) return chores;
    } catch (error) {
      if (isCode(error, "unavailable", "overloaded")) {
        this.#warn("polling for chores", error);
      } else if (isCode(error, "not_found")) {
        // An operator may be about to set the provider.
        if (!this.#wasUnset) this.#warn("polling for chores", error);
        this.#wasUnset = true;
        await sleep(UNSET_POLL_MS, signal, true);
      } else if (this.running) {
        this.#failure = error as Error;
        this.#report(`intentledger: stopped serving ${JSON.stringify(this.#provider.name)}: ${messageOf(error)}`);
        this.#stop.abort();
      }
    }
    await sleep(MIN_ROUND_MS - (now() - began), signal, true);
    return [];
  }

  /** What the provider's function gets wrong is "unknown", so that it can neither void a claim nor spoil other findings. */
  async #find(chores: Chore[], polledAt: number): Promise<WireFinding[]> {
    const { codec } = this.#bridge;
    const checking = chores[0]?.kind === ChoreKind.CHECK;
    const { check, checkBatch } = this.#provider;
    const handWritten = checkBatch !== undefined || !check || !kindsOfChecks.has(check);
    const noCheck = checking && !canCheck({ check, checkBatch });
    const inFuture = chores.map((chore) => checking && stampedInFuture(chore));
    const claims = chores.map((chore) => {
      const claim = claimOf(codec, chore.claim);
      if (!checking) return claim;
      // As in its grant: a repeat of a refund of 80 from 300 must send 80, and not the 220 that remain.
      Object.assign(claim, { amount: claim.ownAmount });
      if (chore.claim && wouldAlter(codec, chore.claim.request)) Object.assign(claim, { searchOnly: true });
      return withAge(claim, chore, polledAt, handWritten);
    });
    const what = checking ? "a check" : "a cancel";
    const spans = new ChoreSpans(checking ? "check" : "cancel", claims);
    let failed = false;
    const answers = await within(this.#limits.timeoutMs, this.#stop.signal, async (signal) => {
      for (const { claim } of chores) await fetchReceipts(this.#bridge, claim, signal);
      return abortable(spans.within(() => this.#ask(checking, claims, signal.native)), signal);
    }).catch((error: unknown) => {
      failed = !(error instanceof Throttled);
      if (failed) this.#warn(what, error);
      return claims.map((): Finding => ({ outcome: error instanceof Throttled ? "throttled" : "unknown" }));
    });
    return claims.map(({ task, token, pending }, i) => {
      const about = { task, token, choreId: chores[i]?.id ?? "", stampedInFuture: inFuture[i] === true, noCheck };
      try {
        const finding = { ...about, ...wireFinding(codec, answers[i], checking ? CHECK_OUTCOMES : CANCEL_OUTCOMES) };
        spans.end(i, Outcome[finding.outcome].toLowerCase(), failed);
        if (!isBare(answers[i])) return finding;
        if (pending) this.#warn(`${what} of ${token}`, STILL_PENDING);
        // The effect may also have become pending since this chore was handed out.
        return { ...finding, pending, receiptOnly: true };
      } catch (error) {
        spans.end(i, "unknown", true);
        this.#warn(`${what} of ${token}`, error);
        return { ...about, outcome: Outcome.UNKNOWN };
      }
    });
  }

  async #ask(checking: boolean, claims: Claim[], signal: AbortSignal): Promise<Finding[]> {
    signal.throwIfAborted();
    const provider = this.#provider;
    if (checking && provider.checkBatch) {
      const findings = await provider.checkBatch([...claims], signal);
      if (findings.length !== claims.length) throw new Error(`${findings.length} findings for ${claims.length} claims`);
      return findings;
    }
    const ask = async (claim: Claim): Promise<Finding> => (checking ? provider.check?.(claim, signal) : cancel(provider, claim, signal)) ?? { outcome: "unknown" };
    return Promise.all(claims.map((claim) => ask(claim).catch(findingIfEnded)));
  }

  /** Outlasts the worker a little, since a finding has cost a provider request. */
  async #settle(findings: WireFinding[]): Promise<void> {
    while (findings.length > 0) {
      let bytes = 0;
      const last = findings.findIndex(({ receipt }) => (bytes += receipt?.length ?? 0) >= MAX_PAYLOAD);
      const part = findings.splice(0, last < 0 ? findings.length : last + 1);
      await lingering(this.#stop.signal, (signal) => this.#bridge.send("settle", { findings: part }, { signal }))
        .then(must)
        .catch((error: unknown) => this.#warn("recording a finding", error));
    }
  }

  /** At most once a second, so that an outage does not flood the log. */
  #warn(what: string, error: unknown): void {
    if (!this.running || now() - this.#warnedAt < WARN_EVERY_MS) return;
    this.#warnedAt = now();
    this.#report(`intentledger: ${what} failed at ${JSON.stringify(this.#provider.name)}, and will be repeated: ${JSON.stringify(messageOf(error))}`);
  }
}

/** A function that never looks at the earlier parts of an amended effect cannot have undone them. */
async function cancel(provider: Provider, claim: Claim, signal: AbortSignal): Promise<Finding> {
  const { amended } = claim;
  let looked = false;
  const watched = new Proxy(amended, {
    get(parts, key): unknown {
      looked = true;
      return Reflect.get(parts, key);
    },
  });
  Object.defineProperty(claim, "amended", { value: watched });
  // To log the claim, or a copy of it, is not to use its parts.
  Object.assign(claim, {
    toJSON(this: object) {
      return { ...this, ...("amended" in this && { amended }), toJSON: undefined };
    },
  });
  const finding = (await provider.cancel?.(claim, signal)) ?? { outcome: "unknown" };
  return finding.outcome === "cancelled" && amended.length > 0 ? { coversAmendments: looked, ...finding } : finding;
}

function findingIfEnded(error: unknown): Finding {
  if (error instanceof EndedAtProvider) return { outcome: "ended" };
  throw error;
}

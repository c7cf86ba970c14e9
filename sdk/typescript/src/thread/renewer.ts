import { LedgerError } from "../errors.js";
import type { Attempt } from "../gen/intentledger/v1/ledger_pb.js";
import { Moment, now, type Signal, sleep, within } from "../signals.js";
import type { Cluster } from "./cluster.js";
import { type Link, TICK_MS } from "./link.js";
import { freshPartOf, type LeaseOrder } from "./messages.js";
import { encodeOp } from "./op.js";

const BATCH = 1_000;
const SHORT_LEASE_MS = 2_000;
/** A client with so few leases renews them together, since a message costs a node far more than a lease in it. */
const FEW_LEASES = 256;
/** Bounds the batches in flight to a node that is alive but does not answer. */
const RENEW_TIMEOUT_MS = 5_000;

interface Lease extends LeaseOrder {
  ref: Attempt;
  /** When the last request that the ledger honoured was sent. The lease holds for `ms` from then. */
  confirmedAt: Moment;
  dueAt: number;
  /** Renewals since the last that was confirmed. A grant that came late counts as one, so that the first goes to another node. */
  tries: number;
}

/**
 * Renews all of a client's leases, in batches. A renewal that fails needs no handling: its
 * lease is already due again soon, and then goes to another node.
 */
export class Renewer {
  readonly #leases = new Map<number, Lease>();
  #wakeAt = Infinity;
  #timer: NodeJS.Timeout | undefined;

  constructor(
    private readonly cluster: Cluster,
    private readonly onFenced: (lease: number) => void,
  ) {}

  add({ id, ms, until }: LeaseOrder, ref: Attempt, sentAt: Moment): void {
    if (ms < SHORT_LEASE_MS) this.cluster.hurry(); // There would be little time for a dial once the home has failed.
    this.#leases.set(id, { id, ms, until, ref, confirmedAt: sentAt, tries: Number(sentAt.elapsedMs > ms / 2), dueAt: sentAt.monotonic + renewEvery(ms) });
    this.#wakeBy(sentAt.monotonic + renewEvery(ms));
  }

  drop(id: number): void {
    this.#leases.delete(id);
  }

  close(): void {
    this.#leases.clear();
    clearTimeout(this.#timer);
  }

  /** Waits until the lease is fresh for over `leastMs`, and says for how much longer. It returns nothing if the signal aborts first. */
  async confirm(id: number, leastMs: number, signal: Signal): Promise<number | undefined> {
    while (!signal.aborted) {
      const lease = this.#leases.get(id);
      const freshMs = lease ? freshPartOf(lease.ms) - lease.confirmedAt.elapsedMs : 0;
      if (freshMs > leastMs) return freshMs;
      if (lease?.tries === 0) this.#wakeBy((lease.dueAt = 0)); // After a suspension, it would not be due yet.
      await sleep(leastMs ? TICK_MS : TICK_MS / 4, signal);
    }
    return undefined;
  }

  #wakeBy(at: number): void {
    if (at >= this.#wakeAt) return;
    clearTimeout(this.#timer);
    this.#wakeAt = at;
    this.#timer = setTimeout(() => this.#renewDue(), Math.max(at - now() - TICK_MS / 2, TICK_MS));
  }

  #renewDue(): void {
    const sentAt = new Moment();
    const at = sentAt.monotonic;
    const batches = new Map<Link, Lease[]>();
    const isDue = (lease: Lease) => lease.dueAt <= at + TICK_MS && lease.until > at;
    const together = this.#leases.size <= FEW_LEASES && [...this.#leases.values()].some((lease) => isDue(lease) && !lease.tries);
    for (const lease of this.#leases.values()) {
      const goesAlong = together && !lease.tries && lease.until > at && lease.confirmedAt.elapsedMs >= renewEvery(lease.ms) / 8;
      if (!isDue(lease) && !goesAlong) continue;
      // A short lease cannot wait until the usual node is known to be dead.
      const link = this.cluster.pick(lease.ref.task, lease.tries);
      if (!link) break;
      lease.tries++;
      lease.dueAt = at + resendAfter(lease.ms);
      const batch = batches.get(link) ?? [];
      batches.set(link, batch);
      batch.push(lease);
    }
    for (const [link, batch] of batches) {
      while (batch.length > 0) void this.#renew(link, batch.splice(0, BATCH), sentAt);
    }
    this.#wakeAt = Infinity;
    this.#wakeBy([...this.#leases.values()].reduce((first, { dueAt, until }) => (until > at ? Math.min(first, dueAt) : first), Infinity));
  }

  async #renew(link: Link, batch: Lease[], sentAt: Moment): Promise<void> {
    const op = encodeOp({ case: "renew", value: { attempts: batch.map((lease) => lease.ref) } });
    const answer = await within(RENEW_TIMEOUT_MS, undefined, (signal) => link.exchange(op, signal));
    const result = answer instanceof LedgerError ? undefined : answer?.head;
    if (result?.response.case !== "renew") return;
    const fenced = new Set(result.response.value.fenced.map(keyOf));
    const unreached = new Set(result.response.value.unreached.map(keyOf));
    if (unreached.size > 0) this.cluster.doubt(link, result.response.value.unreached[0]?.task);
    for (const lease of batch) {
      const key = fenced.size + unreached.size > 0 ? keyOf(lease.ref) : "";
      if (fenced.has(key)) {
        this.onFenced(lease.id);
      } else if (!unreached.has(key) && sentAt.monotonic > lease.confirmedAt.monotonic) {
        lease.confirmedAt = sentAt;
        this.#wakeBy((lease.dueAt = sentAt.monotonic + renewEvery(lease.ms)));
        lease.tries = 0;
      }
    }
  }
}

/** Leaves most of a lease for finding another node. A short lease needs a larger share of itself for that. */
function renewEvery(leaseMs: number): number {
  return leaseMs < SHORT_LEASE_MS ? leaseMs / 4 : Math.min(leaseMs / 3, 10_000);
}

/** Allows several tries within a lease, but few enough that a slow cluster is not buried in them. */
function resendAfter(leaseMs: number): number {
  return Math.min(Math.max(leaseMs / 10, 5 * TICK_MS), 1_000);
}

function keyOf({ task, step, epoch }: Attempt): string {
  return JSON.stringify([task, step, String(epoch)]);
}

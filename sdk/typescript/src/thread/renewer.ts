import { create } from "@bufbuild/protobuf";
import { LedgerError } from "../errors.js";
import type { Attempt } from "../gen/intentledger/v1/ledger_pb.js";
import { OpSchema } from "../gen/intentledger/v1/stream_pb.js";
import { now, type Signal, sleep, within } from "../signals.js";
import type { Cluster } from "./cluster.js";
import { type Link, TICK_MS } from "./link.js";
import { freshUntil, type LeaseOrder } from "./messages.js";

export const BATCH = 1_000;
/** A client with so few leases renews them together, since a message costs a node far more than a lease in it. */
const FEW_LEASES = 256;
/** Bounds the batches in flight to a node that is alive but does not answer. */
const RENEW_TIMEOUT_MS = 5_000;

interface Lease extends LeaseOrder {
  ref: Attempt;
  ms: number;
  /** When the last request that the ledger honoured was sent. The lease holds for `ms` from then. */
  confirmedAt: number;
  dueAt: number;
  /** Where the last renewal went, until one is confirmed. */
  tried?: Link;
}

/**
 * Renews all of a client's leases, in batches. A renewal that fails needs no handling: its
 * lease is already due again soon, and then goes to another node.
 */
export class Renewer {
  readonly #leases = new Map<number, Lease>();

  constructor(
    private readonly cluster: Cluster,
    private readonly onFenced: (lease: number) => void,
  ) {
    setInterval(() => this.#renewDue(), TICK_MS);
  }

  add(order: LeaseOrder, ref: Attempt, ms: number, sentAt: number): void {
    this.#leases.set(order.id, { ...order, ref, ms, confirmedAt: sentAt, dueAt: sentAt + renewEvery(ms) });
  }

  drop(id: number): void {
    this.#leases.delete(id);
  }

  /** Waits until the lease is fresh, and says until when. It returns nothing if the signal aborts first. */
  async confirm(id: number, signal: Signal): Promise<number | undefined> {
    while (!signal.aborted) {
      const lease = this.#leases.get(id);
      const until = lease ? freshUntil(lease.confirmedAt, lease.ms) : 0;
      if (now() < until) return until;
      await sleep(TICK_MS / 4, signal);
    }
    return undefined;
  }

  #renewDue(): void {
    const at = now();
    const batches = new Map<Link, Lease[]>();
    const alternatives = new Map<Link | undefined, Link | undefined>();
    const isDue = (lease: Lease) => lease.dueAt <= at + TICK_MS && lease.until > at;
    const together = this.#leases.size <= FEW_LEASES && [...this.#leases.values()].some((lease) => isDue(lease) && !lease.tried);
    for (const lease of this.#leases.values()) {
      const goesAlong = together && !lease.tried && lease.until > at && at - lease.confirmedAt >= renewEvery(lease.ms) / 8;
      if (!isDue(lease) && !goesAlong) continue;
      // A short lease cannot wait until the usual node is known to be dead.
      if (!alternatives.has(lease.tried)) alternatives.set(lease.tried, this.cluster.pick(lease.tried));
      const link = alternatives.get(lease.tried);
      if (!link) return;
      lease.tried = link;
      lease.dueAt = at + resendAfter(lease.ms);
      const batch = batches.get(link) ?? [];
      batches.set(link, batch);
      batch.push(lease);
    }
    for (const [link, batch] of batches) {
      while (batch.length > 0) void this.#renew(link, batch.splice(0, BATCH), at);
    }
  }

  async #renew(link: Link, batch: Lease[], sentAt: number): Promise<void> {
    const op = create(OpSchema, { request: { case: "renew", value: { attempts: batch.map((lease) => lease.ref) } } });
    const size = batch.reduce((sum, { ref }) => sum + ref.task.length + ref.step.length, 0);
    const result = await within(RENEW_TIMEOUT_MS, undefined, (signal) => link.exchange(op, size, signal));
    if (result instanceof LedgerError || result?.response.case !== "renew") return;
    const fenced = new Set(result.response.value.fenced.map(keyOf));
    const unreached = new Set(result.response.value.unreached.map(keyOf));
    if (unreached.size > 0) this.cluster.doubt(link);
    for (const lease of batch) {
      const key = fenced.size + unreached.size > 0 ? keyOf(lease.ref) : "";
      if (fenced.has(key)) {
        this.onFenced(lease.id);
      } else if (!unreached.has(key) && sentAt > lease.confirmedAt) {
        lease.confirmedAt = sentAt;
        lease.dueAt = sentAt + renewEvery(lease.ms);
        lease.tried = undefined;
      }
    }
  }
}

/** Leaves most of a lease for finding another node. A short lease needs a larger share of itself for that. */
function renewEvery(leaseMs: number): number {
  return leaseMs < 2_000 ? leaseMs / 4 : Math.min(leaseMs / 3, 10_000);
}

/** Allows several tries within a lease, but few enough that a slow cluster is not buried in them. */
function resendAfter(leaseMs: number): number {
  return Math.min(Math.max(leaseMs / 10, 5 * TICK_MS), 1_000);
}

function keyOf({ task, step, epoch }: Attempt): string {
  return JSON.stringify([task, step, String(epoch)]);
}

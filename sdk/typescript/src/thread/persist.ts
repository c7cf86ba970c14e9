import { invalid, LedgerError } from "../errors.js";
import { now, type Signal, sleep, within } from "../signals.js";
import { turnstile } from "../turnstile.js";
import type { Cluster } from "./cluster.js";
import { CODES, type Settings } from "./messages.js";
import { encodeOp, type EncodedOp, type EncodedResult, type OpInit, requestOf } from "./op.js";

// Past these a node would end the stream, and with it everybody's operations. The ledger's own limits are lower.
const MAX_OP_BYTES = (8 << 20) - 1024;
const MAX_OP_PARTS = (1 << 17) - 1024;

/** In a crowd, the polls that a failover has cut off must not all come back at once. */
const POLL_SPREAD_MS = 2_000;
const PASSING = [CODES.unavailable, CODES.canceled, CODES.deadline_exceeded];

/**
 * Sends an operation until it has a final answer; every one is safe to repeat. If it must
 * give up, it returns the last failure, or nothing if the signal aborted before there was one.
 */
export async function persist(cluster: Cluster, settings: Settings, op: EncodedOp, signal: Signal, elsewhere = false): Promise<EncodedResult | LedgerError | undefined> {
  const size = op.bytes.length;
  if (size > MAX_OP_BYTES) return invalid(`the request is ${size} bytes, and the limit is ${MAX_OP_BYTES}`);
  if (size > MAX_OP_PARTS && partsOf(requestOf(op).value) > MAX_OP_PARTS) return invalid(`the request has a list that is far past its limit: over ${MAX_OP_PARTS} entries and parts of them`);
  const limitMs = Math.min(op.waitMs + settings.retryMs, 2 ** 31 - 1);
  const outcome = await within(limitMs, signal, (limited) => retry(cluster, settings, op, limited, elsewhere));
  return outcome ?? (signal.aborted ? undefined : new LedgerError("unavailable", `no node answered in ${limitMs} ms`));
}

async function retry(cluster: Cluster, settings: Settings, op: EncodedOp, signal: Signal, elsewhere: boolean): Promise<EncodedResult | LedgerError | undefined> {
  const failures = { links: 0, denials: 0, unavailable: 0, overloaded: 0 };
  const { task } = op;
  const waitUntil = now() + op.waitMs;
  let last: LedgerError | undefined;
  let piledUp = false;
  let mayHaveLanded = false;
  while (!signal.aborted) {
    if (last && cluster.crowded && op.method === "pollChores" && op.waitMs > 0) await sleep(Math.random() * POLL_SPREAD_MS, signal);
    const link = cluster.pick(task, Number(elsewhere && !last));
    if (!link) {
      last = cluster.trouble() ?? last;
      if (last?.code === "denied") break;
      await cluster.changed(signal);
      piledUp = true;
      continue;
    }
    if (piledUp && op.method === "begin") {
      await turnstile(mayHaveLanded);
      piledUp = false;
      continue;
    }
    piledUp = mayHaveLanded = true;
    // Several nodes in a row are seldom dead. More likely the request takes longer to
    // upload than the silence limit, and would go round them for ever.
    if (failures.links > 1) link.excusedUntil = now() + (settings.silenceMs << Math.min(failures.links - 2, 6));
    const result = await link.exchange(last ? withWaitUntil(op, waitUntil) : op, signal);
    if (!result) break;
    if (result instanceof LedgerError) {
      last = result;
      if (result.code === "denied" && ++failures.denials > 1) break; // One node's word may be its own fault.
      if (++failures.links > 3) await backoff(failures.links - 3, signal);
      continue;
    }
    const { response, servedBy } = result.head;
    if (response.case !== "error") {
      if (task && link.streams) cluster.served(task, servedBy, link);
      return result;
    }
    const { code, message, refusal } = response.value;
    if (PASSING.includes(code)) {
      last = new LedgerError("unavailable", message);
      cluster.doubt(link, task);
      await backoff(failures.unavailable++, signal);
    } else if (code === CODES.resource_exhausted && refusal) {
      last = new LedgerError("overloaded", message);
      mayHaveLanded = false;
      // Never less than the node asked for. The jitter widens with each refusal, to spread a backlog.
      const asked = Math.max(refusal.retryAfterMs, 10);
      await sleep(asked + Math.random() * Math.min(asked * 2 ** failures.overloaded++, asked * 32, 2_000), signal);
    } else {
      return result;
    }
  }
  return last;
}

/** Takes the time spent off a request's wait, which would otherwise start again at each node. A poll spends nobody's patience. */
function withWaitUntil(op: EncodedOp, until: number): EncodedOp {
  if (op.waitMs === 0 || op.method === "pollChores") return op;
  return encodeOp({ case: op.method, value: { ...requestOf(op).value, waitMs: Math.max(Math.floor(until - now()), 0) } } as OpInit, op.traceparent);
}

/** Counts nested messages, and the entries of lists and maps, as a node does. */
function partsOf(value: unknown): number {
  if (typeof value !== "object" || value === null || value instanceof Uint8Array) return 0;
  const isMessage = "$typeName" in value;
  return Object.values(value).reduce((sum: number, part) => sum + Math.max(partsOf(part), Number(!isMessage)), Number(isMessage));
}

/** Pauses after the n-th failure in a row. The node has already waited for an election, so the first pause is nothing. */
async function backoff(n: number, signal: Signal): Promise<void> {
  if (n > 0) await sleep((Math.min(10 * 2 ** n, 400) * (1 + Math.random())) / 2, signal);
}

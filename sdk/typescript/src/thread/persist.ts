import { invalid, LedgerError } from "../errors.js";
import type { Op, Result } from "../gen/intentledger/v1/stream_pb.js";
import { now, type Signal, sleep, within } from "../signals.js";
import { turnstile } from "../turnstile.js";
import type { Cluster } from "./cluster.js";
import { CODES, type Settings } from "./messages.js";

// Past these a node would end the stream, and with it everybody's operations. The ledger's own limits are lower.
const MAX_OP_BYTES = (8 << 20) - 1024;
const MAX_OP_PARTS = (1 << 17) - 1024;
/** The most that a tag with a length or a number takes. */
const FIELD_BYTES = 12;

/** In a crowd, the polls that a failover has cut off must not all come back at once. */
const POLL_SPREAD_MS = 2_000;
const PASSING = [CODES.unavailable, CODES.canceled, CODES.deadline_exceeded];

/**
 * Sends an operation until it has a final answer; every one is safe to repeat. If it must
 * give up, it returns the last failure, or nothing if the signal aborted before there was one.
 */
export async function persist(cluster: Cluster, settings: Settings, op: Op, signal: Signal, elsewhere = false): Promise<Result | LedgerError | undefined> {
  const size = sizeOf(op);
  if (size > MAX_OP_BYTES) return invalid(`the request is about ${size} bytes, and the limit is ${MAX_OP_BYTES}`);
  if (size > MAX_OP_PARTS && partsOf(op.request.value) > MAX_OP_PARTS) return invalid(`the request has a list that is far past its limit: over ${MAX_OP_PARTS} entries and parts of them`);
  const limitMs = Math.min(waitMsOf(op) + settings.retryMs, 2 ** 31 - 1);
  const outcome = await within(limitMs, signal, (limited) => retry(cluster, settings, op, size, limited, elsewhere));
  return outcome ?? (signal.aborted ? undefined : new LedgerError("unavailable", `no node answered in ${limitMs} ms`));
}

async function retry(cluster: Cluster, settings: Settings, op: Op, size: number, signal: Signal, elsewhere: boolean): Promise<Result | LedgerError | undefined> {
  const failures = { links: 0, denials: 0, unavailable: 0, overloaded: 0 };
  const task = taskOf(op);
  const waitUntil = now() + waitMsOf(op);
  let last: LedgerError | undefined;
  let piledUp = false;
  while (!signal.aborted) {
    if (last && cluster.crowded && op.request.case === "pollChores" && waitMsOf(op) > 0) await sleep(Math.random() * POLL_SPREAD_MS, signal);
    const link = cluster.pick(task, Number(elsewhere && !last));
    if (!link) {
      last = cluster.trouble() ?? last;
      if (last?.code === "denied") break;
      await cluster.changed(signal);
      piledUp = true;
      continue;
    }
    if (piledUp && op.request.case === "begin") {
      await turnstile();
      piledUp = false;
      continue;
    }
    piledUp = true;
    // Several nodes in a row are seldom dead. More likely the request takes longer to
    // upload than the silence limit, and would go round them for ever.
    if (failures.links > 1) link.excusedUntil = now() + (settings.silenceMs << Math.min(failures.links - 2, 6));
    const result = await link.exchange(last ? withWaitUntil(op, waitUntil) : op, size, signal);
    if (!result) break;
    if (result instanceof LedgerError) {
      last = result;
      if (result.code === "denied" && ++failures.denials > 1) break; // One node's word may be its own fault.
      if (++failures.links > 3) await backoff(failures.links - 3, signal);
      continue;
    }
    if (result.response.case !== "error") {
      if (task && link.streams) cluster.served(task, result.servedBy, link);
      return result;
    }
    const { code, message, refusal } = result.response.value;
    if (PASSING.includes(code)) {
      last = new LedgerError("unavailable", message);
      cluster.doubt(link, task);
      await backoff(failures.unavailable++, signal);
    } else if (code === CODES.resource_exhausted && refusal) {
      last = new LedgerError("overloaded", message);
      // Never less than the node asked for. The jitter widens with each refusal, to spread a backlog.
      const asked = Math.max(refusal.retryAfterMs, 10);
      await sleep(asked + Math.random() * Math.min(asked * 2 ** failures.overloaded++, asked * 32, 2_000), signal);
    } else {
      return result;
    }
  }
  return last;
}

function waitMsOf({ request: { value } }: Op): number {
  return value && "waitMs" in value ? value.waitMs : 0;
}

/** Takes the time spent off a request's wait, which would otherwise start again at each node. A poll spends nobody's patience. */
function withWaitUntil(op: Op, until: number): Op {
  if (waitMsOf(op) === 0 || op.request.case === "pollChores") return op;
  const value = { ...op.request.value, waitMs: Math.max(Math.floor(until - now()), 0) };
  return { ...op, request: { ...op.request, value } as Op["request"] };
}

/** The name whose partition serves an operation. */
function taskOf({ request: { value } }: Op): string | undefined {
  if (value && "working" in value) return value.provider;
  if (value && "task" in value) return value.task;
  if (value && "claims" in value) return value.claims[0]?.attempt?.task;
  return value && "attempt" in value ? value.attempt?.task : undefined;
}

/** At least the encoded size. It costs far less than encoding a large request twice. */
function sizeOf(value: unknown): number {
  if (value instanceof Uint8Array) return FIELD_BYTES + value.length;
  if (typeof value === "string") return FIELD_BYTES + (value ? Buffer.byteLength(value) : 0);
  if (typeof value !== "object" || value === null) return FIELD_BYTES;
  const isMap = !Array.isArray(value) && !("$typeName" in value);
  let size = isMap ? sizeOf(Object.keys(value)) : FIELD_BYTES;
  for (const field of Object.values(value)) size += sizeOf(field);
  return size;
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

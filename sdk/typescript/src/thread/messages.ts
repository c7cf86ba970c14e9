// What passes between the caller's thread and the network thread. Times are on the clock of now().
import type { MessagePort } from "node:worker_threads";
import type { Message } from "@bufbuild/protobuf";
import type { ErrorCode } from "../errors.js";
import type { ImportRequest, Review } from "../gen/intentledger/v1/review_pb.js";
import type { EncodedOp } from "./op.js";

/** The gRPC status codes. */
export const CODES = { canceled: 1, invalid_argument: 3, deadline_exceeded: 4, not_found: 5, permission_denied: 7, resource_exhausted: 8, failed_precondition: 9, unimplemented: 12, internal: 13, unavailable: 14, unauthenticated: 16 };

export interface Settings {
  seeds: string[];
  key: string;
  tls: boolean;
  ca: string | undefined;
  revoked: string[];
  silenceMs: number;
  retryMs: number;
}

export interface Start {
  settings: Settings;
  port: MessagePort;
}

/** Asks that the attempt which a Begin starts be renewed, from the moment that it is granted. */
export interface LeaseOrder {
  id: number;
  ms: number;
  /** When to stop renewing, whatever the caller's thread is doing. */
  until: number;
}

export interface ReviewCall {
  method: keyof typeof Review.method;
  task: string;
  request: Message;
}

/** Each that has an `id`, other than `abandon`, gets exactly one Reply, even if it is abandoned. */
export type Request =
  | { kind: "send"; id: number; op: EncodedOp; lease?: LeaseOrder; elsewhere?: boolean }
  | { kind: "confirm"; id: number; lease: number; leastMs: number }
  | { kind: "import"; id: number; effect: ImportRequest }
  | ({ kind: "review"; id: number } & ReviewCall)
  | { kind: "connect"; id: number }
  | { kind: "flush"; id: number }
  | { kind: "abandon"; id: number }
  | { kind: "drop"; lease: number }
  | { kind: "close" };

export type Question = Exclude<Request, { kind: "abandon" | "drop" | "close" }>;

export interface Reply {
  kind: "reply";
  id: number;
  /** The ledger's final answer to a `send`, an encoded Result. */
  result?: Uint8Array;
  /** The answer to a `confirm`: how much longer the lease is fresh. */
  freshMs?: number;
  /** The answer to an `import`. */
  verdict?: string;
  /** The final answer to a `review`, which may be an error. */
  answer?: Message;
  /** The answer to a `connect` or a `flush`. */
  done?: true;
  /** Why there is no answer. An abandoned request may have no failure either. */
  failure?: { code: ErrorCode; message: string };
}

export type Notice = Reply | { kind: "fenced"; lease: number } | { kind: "started" };

/** With whole batches, each thread would idle until the other had dealt with every caller. See journal/client-speed.md. */
const MOST_IN_BATCH = 16;

/** Returns a function that posts what it is given in few messages, the last once `later` has called back. */
export function batching(port: MessagePort, later: (flush: () => void) => unknown): (item: Request | Notice) => void {
  let batch: unknown[] = [];
  const flush = () => {
    if (batch.length > 0) port.postMessage(batch);
    batch = [];
  };
  return (item) => {
    if (batch.push(item) === 1) later(flush);
    else if (batch.length === MOST_IN_BATCH) flush();
  };
}

/** A lease counts as fresh for all but its last eighth, which is left for a call to get under way. */
export function freshPartOf(leaseMs: number): number {
  return (leaseMs * 7) / 8;
}

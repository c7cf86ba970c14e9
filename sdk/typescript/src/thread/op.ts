// An operation and its result, as the network thread sees them: bytes, and the few fields that it acts on.
import { type DescField, fromBinary, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import { BeginResponseSchema } from "../gen/intentledger/v1/ledger_pb.js";
import { type Op, OpSchema, type Result, ResultSchema } from "../gen/intentledger/v1/stream_pb.js";
import { Wire } from "../wire.js";

export type OpInit = Extract<NonNullable<MessageInitShape<typeof OpSchema>["request"]>, { case: string }>;

export interface EncodedOp {
  method: OpInit["case"];
  /** The name whose partition serves it. */
  task: string | undefined;
  waitMs: number;
  traceparent?: string;
  /** An Op with no id. */
  bytes: Uint8Array;
}

export interface EncodedResult {
  /** Of its response it has only an error, a renewal's answer or a Begin's attempt. */
  head: Result;
  bytes: Uint8Array;
}

const ops = new Wire(OpSchema);
const heads = new Wire(ResultSchema, isInHead);

function isInHead({ parent, oneof, localName }: DescField): boolean {
  if (parent === ResultSchema) return !oneof || ["error", "renew", "begin"].includes(localName);
  return parent !== BeginResponseSchema || localName === "attempt";
}

export function encodeOp(request: OpInit, traceparent?: string): EncodedOp {
  const { task, provider, attempt, claims, waitMs = 0 } = request.value as Routing;
  const name = request.case === "pollChores" ? provider : (task ?? (attempt ?? claims?.[0]?.attempt)?.task);
  return { method: request.case, task: name, waitMs, traceparent, bytes: ops.encode(traceparent ? { request, traceparent } : { request }) };
}

interface Routing {
  task?: string;
  provider?: string;
  attempt?: { task?: string };
  claims?: Routing[];
  waitMs?: number;
}

export function requestOf({ bytes }: EncodedOp): Op["request"] {
  return fromBinary(OpSchema, bytes).request;
}

export function resultFrom(bytes: Uint8Array): EncodedResult {
  return { head: heads.decode(bytes), bytes };
}

export function encodeResult(result: Result): EncodedResult {
  return { head: result, bytes: toBinary(ResultSchema, result) };
}

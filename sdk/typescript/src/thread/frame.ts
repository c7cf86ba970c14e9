// The messages of the stream. Their operations and results stay encoded.
import { BinaryReader, BinaryWriter, WireType } from "@bufbuild/protobuf/wire";
import { ExchangeRequestSchema, ExchangeResponseSchema, OpSchema } from "../gen/intentledger/v1/stream_pb.js";
import { Wire } from "../wire.js";
import { type EncodedResult, resultFrom } from "./op.js";

/** A message begins with flags and its length. */
export const [HEADER_BYTES, LAST_MESSAGE] = [5, 2];

export interface NumberedOp {
  id: number;
  bytes: Uint8Array;
}

const [OPS, ID, RESULTS] = [ExchangeRequestSchema.field.ops, OpSchema.field.id, ExchangeResponseSchema.field.results];
const requests = new Wire(ExchangeRequestSchema);
const allButResults = new Wire(ExchangeResponseSchema, (field) => field !== RESULTS);
const writer = new BinaryWriter();
const NO_HEADER = new Uint8Array(HEADER_BYTES);

/** An ExchangeRequest, with its header. */
export function frameOf(ops: readonly NumberedOp[], abandon: readonly number[], generation: bigint): Uint8Array {
  writer.raw(NO_HEADER);
  for (const { id, bytes } of ops) writer.tag(OPS.number, WireType.LengthDelimited).fork().tag(ID.number, WireType.Varint).uint64(id).raw(bytes).join();
  const frame = writer.raw(requests.encode({ abandon: abandon.map(BigInt), allowsQuiet: true, generation })).finish();
  new DataView(frame.buffer).setUint32(1, frame.length - HEADER_BYTES);
  return frame;
}

/** Reads an ExchangeResponse. */
export function messageFrom(message: Uint8Array): { results: EncodedResult[]; silent: string[]; quietMs: number } {
  const results = [];
  for (const reader = new BinaryReader(message); reader.pos < reader.len; ) {
    const [field, wireType] = reader.tag();
    // A copy, or each result would take the whole of a shared buffer along to the caller's thread.
    if (field === RESULTS.number) results.push(resultFrom(new Uint8Array(reader.bytes())));
    else reader.skip(wireType);
  }
  const { silent, quietMs } = allButResults.decode(message);
  return { results, silent, quietMs };
}

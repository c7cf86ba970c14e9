// The SDK's own coder, against the protobuf library, on every field of every operation and result.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { promisify } from "node:util";
import { create, type DescField, type DescMessage, fromBinary, ScalarType, toBinary } from "@bufbuild/protobuf";
import { OpSchema, ResultSchema } from "../src/gen/intentledger/v1/stream_pb.js";
import { Wire } from "../src/wire.js";

type Values = Record<string, unknown>;
const ZEROS: Values = { BOOL: false, INT32: 0, UINT32: 0, FIXED32: 0, INT64: 0n, UINT64: 0n, FIXED64: 0n, STRING: "", BYTES: new Uint8Array() };
const SMALL: Values = { BOOL: true, INT32: 1, UINT32: 2, FIXED32: 3, INT64: 4n, UINT64: 5n, FIXED64: 6n, STRING: "__proto__", BYTES: Uint8Array.of(0) };
const EXTREME: Values = { BOOL: true, INT32: 2, UINT32: 2 ** 32 - 1, FIXED32: 2 ** 32 - 1, INT64: -(2n ** 63n), UINT64: 2n ** 64n - 1n, FIXED64: 2n ** 64n - 1n, STRING: "Zoë 🛎".repeat(30), BYTES: new Uint8Array(300).fill(255) };

function valueFor(field: DescField, values: Values): unknown {
  const one = () => (field.message ? filled(field.message, values) : values[ScalarType[field.scalar ?? ScalarType.INT32]]);
  if (field.fieldKind === "map") return Object.fromEntries([[values.STRING, one()], ["other", one()]]);
  return field.fieldKind === "list" ? [one(), one()] : one();
}

function filled(desc: DescMessage, values: Values): Values {
  return Object.fromEntries(desc.fields.map((field) => [field.localName, valueFor(field, values)]));
}

/** The library leaves out a field that has no value. */
function withoutUndefined(value: unknown): unknown {
  if (Array.isArray(value)) return value.map(withoutUndefined);
  if (typeof value !== "object" || value === null || value instanceof Uint8Array) return value;
  return Object.fromEntries(Object.entries(value).flatMap(([name, part]) => (part === undefined ? [] : [[name, withoutUndefined(part)]])));
}

for (const schema of [OpSchema, ResultSchema] as DescMessage[]) test(`every ${schema.name} is written and read as the library would`, () => {
  const [wire, [oneof]] = [new Wire(schema), schema.oneofs];
  assert.ok(oneof);
  for (const field of oneof.fields) {
    for (const value of [{}, ...[ZEROS, SMALL, EXTREME].map((values) => valueFor(field, values))]) {
      const init: Values = { id: 7n, [oneof.localName]: { case: field.localName, value } };
      const bytes = toBinary(schema, create(schema, init));
      const expected = fromBinary(schema, bytes);
      assert.deepEqual(fromBinary(schema, wire.encode(init)), expected, field.name);
      assert.deepEqual(fromBinary(schema, wire.encode(expected)), expected, field.name);
      assert.deepEqual(withoutUndefined(wire.decode(bytes)), withoutUndefined(expected), field.name);
    }
  }
});

test("a field of a later release is skipped, and a message that cannot be written spoils no other", () => {
  const wire = new Wire(OpSchema);
  assert.throws(() => wire.encode({ request: { case: "begin", value: { task: "trip", leaseMs: -1 } } }));
  const bytes = wire.encode({ id: 3n });
  assert.deepEqual(bytes, Uint8Array.of(8, 3));
  assert.equal(wire.decode(Uint8Array.of(0xfa, 0x7f, 2, 8, 9, ...bytes)).id, 3n);
});

test("it also reads in a process that may compile no code", async () => {
  const [wire, schemas] = ["wire.js", "gen/intentledger/v1/stream_pb.js"].map((path) => new URL(`../src/${path}`, import.meta.url).href);
  const program = `import { Wire } from "${wire}"; import { OpSchema } from "${schemas}"; console.log(new Wire(OpSchema).decode(Uint8Array.of(8, 3)).id)`;
  const { stdout } = await promisify(execFile)(process.execPath, ["--disallow-code-generation-from-strings", "--input-type=module", "-e", program]);
  assert.equal(stdout, "3n\n");
});

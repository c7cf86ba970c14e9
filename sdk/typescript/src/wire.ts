// Encodes and decodes the stream's messages, with the shapes and the bytes of the protobuf library.
//
// The library visits each field that a message could have, and builds a large one key by key, which V8 then keeps as a hash
// table. Here the work goes by the fields that are set, and a message begins as a literal. That is cheap enough
// for the caller's thread, so only bytes pass between the threads. See journal/client-speed.md.
import { create, type DescField, type DescMessage, type MessageInitShape, type MessageShape, ScalarType } from "@bufbuild/protobuf";
import { BinaryReader, BinaryWriter, WireType } from "@bufbuild/protobuf/wire";
import { FeatureSet_FieldPresence } from "@bufbuild/protobuf/wkt";

type Fields = Record<string, unknown>;

/** How one value of a type is written and read. */
interface Coder {
  wireType: WireType;
  write(writer: BinaryWriter, value: unknown): unknown;
  read(reader: BinaryReader): unknown;
}

const SCALARS: Partial<Record<ScalarType, Coder>> = {
  [ScalarType.BOOL]: { wireType: WireType.Varint, write: (w, value: boolean) => w.bool(value), read: (r) => r.bool() },
  [ScalarType.INT32]: { wireType: WireType.Varint, write: (w, value: number) => w.int32(value), read: (r) => r.int32() },
  [ScalarType.UINT32]: { wireType: WireType.Varint, write: (w, value: number) => w.uint32(value), read: (r) => r.uint32() },
  [ScalarType.INT64]: { wireType: WireType.Varint, write: (w, value: bigint) => w.int64(value), read: (r) => r.int64() },
  [ScalarType.UINT64]: { wireType: WireType.Varint, write: (w, value: bigint) => w.uint64(value), read: (r) => r.uint64() },
  [ScalarType.FIXED32]: { wireType: WireType.Bit32, write: (w, value: number) => w.fixed32(value), read: (r) => r.fixed32() },
  [ScalarType.FIXED64]: { wireType: WireType.Bit64, write: (w, value: bigint) => w.fixed64(value), read: (r) => r.fixed64() },
  [ScalarType.STRING]: { wireType: WireType.LengthDelimited, write: (w, value: string) => w.string(value), read: (r) => r.string() },
  [ScalarType.BYTES]: { wireType: WireType.LengthDelimited, write: (w, value: Uint8Array) => w.bytes(value), read: (r) => r.bytes() },
};

function scalarCoder(type: ScalarType): Coder {
  const coder = SCALARS[type];
  if (!coder) throw new Error(`intentledger: wire.ts has no coder for ${ScalarType[type]}`);
  return coder;
}

class Field {
  readonly name: string;
  readonly oneof: string | undefined;
  readonly #kind: DescField["fieldKind"];
  readonly #tag: number;
  readonly #coder: Coder;
  readonly #key: Coder | undefined;
  readonly #omitsZero: boolean;

  constructor(desc: DescField, messageCoder: (desc: DescMessage) => Coder) {
    this.name = desc.localName;
    this.oneof = desc.oneof?.localName;
    this.#kind = desc.fieldKind;
    this.#coder = desc.message ? messageCoder(desc.message) : scalarCoder(desc.scalar ?? ScalarType.INT32);
    this.#key = desc.fieldKind === "map" ? scalarCoder(desc.mapKey) : undefined;
    this.#tag = (desc.number << 3) | (this.#key ? WireType.LengthDelimited : this.#coder.wireType);
    this.#omitsZero = desc.presence === FeatureSet_FieldPresence.IMPLICIT;
  }

  write(writer: BinaryWriter, value: unknown): void {
    if (this.#kind === "list") {
      for (const item of value as unknown[]) this.#coder.write(writer.uint32(this.#tag), item);
    } else if (this.#key) {
      for (const [key, item] of Object.entries(value as Fields)) {
        this.#key.write(writer.uint32(this.#tag).fork().tag(1, this.#key.wireType), key);
        this.#coder.write(writer.tag(2, this.#coder.wireType), item);
        writer.join();
      }
    } else if (!this.#omitsZero || (value instanceof Uint8Array ? value.length : value)) {
      this.#coder.write(writer.uint32(this.#tag), value);
    }
  }

  read(reader: BinaryReader, wireType: WireType, message: Fields): void {
    if (this.oneof) {
      message[this.oneof] = { case: this.name, value: this.#coder.read(reader) };
    } else if (this.#key) {
      this.#readEntry(reader, this.#key, message[this.name] as Fields);
    } else if (this.#kind !== "list") {
      message[this.name] = this.#coder.read(reader);
    } else if (wireType === this.#coder.wireType) {
      (message[this.name] as unknown[]).push(this.#coder.read(reader));
    } else {
      for (const end = endOf(reader); reader.pos < end; ) (message[this.name] as unknown[]).push(this.#coder.read(reader));
    }
  }

  #readEntry(reader: BinaryReader, keyCoder: Coder, map: Fields): void {
    // What an entry leaves out is zero, as one byte of 0 reads.
    const parts = [keyCoder, this.#coder].map((coder) => coder.read(new BinaryReader(new Uint8Array(8))));
    for (const end = endOf(reader); reader.pos < end; ) {
      const index = (reader.uint32() >>> 3) - 1;
      parts[index] = (index === 0 ? keyCoder : this.#coder).read(reader);
    }
    Object.defineProperty(map, String(parts[0]), { value: parts[1], enumerable: true, writable: true, configurable: true }); // It may be "__proto__".
  }
}

function endOf(reader: BinaryReader): number {
  const length = reader.uint32();
  return reader.pos + length;
}

/** V8 makes a large object cheaply only from a literal, so this compiles one, unless the process forbids that. */
function blankMaker(desc: DescMessage, fields: DescField[]): () => Fields {
  const parts = fields.map(({ fieldKind, oneof, localName }) => {
    if (oneof) return `${oneof.localName}: { case: undefined }`;
    return `${localName}: ${fieldKind === "list" ? "[]" : fieldKind === "map" ? "{}" : `zero.${localName}`}`;
  });
  try {
    // eslint-disable-next-line @typescript-eslint/no-implied-eval -- It holds only the names of the schema's fields.
    const compile = new Function("zero", `return () => ({ $typeName: zero.$typeName, ${[...new Set(parts)].join()} });`);
    return (compile as (zero: object) => () => Fields)(create(desc));
  } catch {
    return () => create(desc);
  }
}

/** The fields of one type of message. */
class Layout implements Coder {
  readonly wireType = WireType.LengthDelimited;
  readonly #byName = new Map<string, Field>();
  readonly #byNumber = new Map<number, Field>();
  readonly #oneofs: string[];
  readonly #blank: () => Fields;

  constructor(desc: DescMessage, wanted: (field: DescField) => boolean, known: Map<DescMessage, Layout>) {
    known.set(desc, this);
    const fields = desc.fields.filter(wanted);
    for (const each of fields) {
      const field = new Field(each, (inner) => known.get(inner) ?? new Layout(inner, wanted, known));
      this.#byName.set(field.name, field);
      this.#byNumber.set(each.number, field);
    }
    this.#oneofs = desc.oneofs.map(({ localName }) => localName);
    this.#blank = blankMaker(desc, fields);
  }

  write(writer: BinaryWriter, message: Fields): void {
    this.writeFields(writer.fork(), message);
    writer.join();
  }

  writeFields(writer: BinaryWriter, message: Fields): void {
    for (const name in message) {
      const value = message[name] as Fields | undefined | null;
      if (value === undefined || value === null) continue;
      const field = this.#byName.get(name);
      if (field) field.write(writer, value);
      else if (this.#oneofs.includes(name)) this.#byName.get(value.case as string)?.write(writer, value.value);
    }
  }

  read(reader: BinaryReader, end = endOf(reader)): Fields {
    const message = this.#blank();
    while (reader.pos < end) {
      const [number, wireType] = reader.tag();
      const field = this.#byNumber.get(number);
      if (field) field.read(reader, wireType, message);
      else reader.skip(wireType, number);
    }
    return message;
  }
}

export class Wire<Desc extends DescMessage> {
  #layout: Layout | undefined;
  #writer: BinaryWriter | undefined;

  /** It skips the fields that are not `wanted`, and need not have them in what it decodes. */
  constructor(
    private readonly desc: Desc,
    private readonly wanted: (field: DescField) => boolean = () => true,
  ) {}

  encode(message: MessageInitShape<Desc>): Uint8Array {
    const writer = this.#writer ?? new BinaryWriter();
    this.#writer = undefined; // One that throws is left halfway.
    this.#ready().writeFields(writer, message);
    const bytes = writer.finish();
    if (bytes.length <= KEPT_BYTES) this.#writer = writer;
    return bytes;
  }

  /** Its payloads are views of `bytes`. */
  decode(bytes: Uint8Array): MessageShape<Desc> {
    return this.#ready().read(new BinaryReader(bytes), bytes.length) as MessageShape<Desc>;
  }

  #ready(): Layout {
    return (this.#layout ??= new Layout(this.desc, this.wanted, new Map()));
  }
}

/** A writer keeps the room that its largest message took. */
const KEPT_BYTES = 256 << 10;

import { must } from "./errors.js";
import type { Decision } from "./gen/intentledger/v1/ledger_pb.js";
import { MAX_PAYLOAD } from "./inputs.js";
import type { Life } from "./life.js";
import type { Signal } from "./signals.js";

/** Keeps a Claim or a Finish well within the ledger's limits. */
const NOTES_PER_WRITE = 100;

export interface Note {
  key: string;
  value: Uint8Array;
}

/** The step's decisions as this attempt knows them. */
export class Journal {
  readonly #standing = new Map<string, { value: Uint8Array; epoch: bigint }>();
  /** Not journaled yet. */
  readonly #notes = new Map<string, Note>();

  constructor(
    private readonly life: Life,
    earlier: Decision[],
  ) {
    for (const decision of earlier) this.#standing.set(decision.key, decision);
  }

  get unsent(): Note[] {
    return [...this.#notes.values()];
  }

  get(key: string): Uint8Array | undefined {
    return this.#standing.get(key)?.value;
  }

  note(note: Note): void {
    if (!this.#notes.has(note.key)) this.#notes.set(note.key, note);
  }

  /** Returns the value that stands. */
  async decide(note: Note, revise: boolean, signal: Signal): Promise<Uint8Array> {
    const { decision } = must(await this.life.send("decide", { decision: note, revise }, signal));
    if (!decision) throw new Error("intentledger: an answer lacks its decision");
    this.#standing.set(note.key, decision);
    if (this.#notes.get(note.key) === note) this.#notes.delete(note.key);
    return decision.value;
  }

  /** Journals notes one by one, until those left are within the given limits. */
  async flush(signal: Signal, count = 0, bytes = 0): Promise<void> {
    for (const note of this.unsent) {
      bytes -= note.value.length;
      if (--count < 0 || bytes < 0) await this.decide(note, true, signal);
    }
  }

  /** Leaves only as many notes as can go with another write. */
  makeFit(signal: Signal): Promise<void> {
    return this.flush(signal, NOTES_PER_WRITE, MAX_PAYLOAD);
  }

  /** Records that notes went in with a grant or a finish. Like the ledger, it keeps this attempt's first value. */
  journaled(notes: Note[]): void {
    const { epoch } = this.life.ref;
    for (const { key, value } of notes) {
      this.#notes.delete(key);
      if (this.#standing.get(key)?.epoch !== epoch) this.#standing.set(key, { value, epoch });
    }
  }
}

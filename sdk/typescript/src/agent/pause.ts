// A run that resumes does not make its finished calls again, so a pause journals what its conversation has been told.
import { create, fromJson, type JsonValue, toJson } from "@bufbuild/protobuf";
import type { Attempt } from "../attempt.js";
import { encode, json } from "../codec.js";
import { CallOutcomeSchema } from "../gen/intentledger/v1/ledger_pb.js";
import type { CallOutcome } from "../outcomes.js";

/** The ledger leaves the keys under "intentledger/" out of a briefing. */
const KEYS = "intentledger/paused/";

export interface Pause {
  /** Ids by which the conversation is known when it comes back. */
  marks: string[];
  /** What the model had seen of the task, and so what an approval is given for. */
  view: string;
  /** The tokens of the effects that the model counts on. */
  told: string[];
  outcomes: CallOutcome[];
  malformed: string[];
  /** A call of the turn that paused was refused, so those that await approval must not be sent either. */
  turnRefused: boolean;
  /** The ids of that turn's calls, in the model's order. */
  order: string[];
  /** The ids of those that await a person's approval. */
  awaited: string[];
  /** Those that were not sent because another awaits approval. Messages pass through browsers, so they are no source for these. */
  deferred: { id: string; tool: string; input: unknown }[];
}

export async function journalPause(attempt: Attempt, pause: Pause): Promise<void> {
  const { life, journal } = attempt.parts;
  const outcomes = pause.outcomes.map((outcome) => toJson(CallOutcomeSchema, create(CallOutcomeSchema, outcome)));
  const note = { key: `${KEYS}${attempt.epoch}`, value: encode(json, "pause", { ...pause, outcomes }) };
  await life.fly(undefined, async (signal) => {
    await journal.flush(signal);
    await journal.decide(note, true, signal);
  });
}

/** The latest pause of the conversation that has these marks. Another conversation remembers nothing of it. */
export function recallPause(attempt: Attempt, marks: ReadonlySet<string>): Pause | undefined {
  const pause = attempt.parts.begun.decisions
    .filter(({ key }) => key.startsWith(KEYS))
    .sort((a, b) => Number(a.epoch - b.epoch))
    .map(({ value }) => json.decode(value) as Omit<Pause, "outcomes"> & { outcomes: JsonValue[] })
    .findLast((earlier) => earlier.marks.some((mark) => marks.has(mark)));
  return pause && { ...pause, outcomes: pause.outcomes.map((outcome) => fromJson(CallOutcomeSchema, outcome)) };
}

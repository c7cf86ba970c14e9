// A run that resumes does not make its finished calls again, so a pause journals what its conversation has been told.
import { create, fromJson, type JsonValue, toJson } from "@bufbuild/protobuf";
import type { Attempt } from "../attempt.js";
import { encode, json } from "../codec.js";
import { CallEnd, CallOutcomeSchema } from "../gen/intentledger/v1/ledger_pb.js";
import type { CallOutcome } from "../outcomes.js";

/** The ledger leaves the keys under "intentledger/" out of a briefing. */
const KEYS = "intentledger/paused/";

export interface Pause {
  /** Ids by which the conversation is known when it comes back. */
  marks: string[];
  /** What the model had seen of the task, and so what an approval is given for. With none, no approval holds. */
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
  /** Those that were not sent because another awaits approval. Each input is as the model wrote it. Messages pass through browsers, so they are no source for these. */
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

/** The step's pauses, oldest first. */
function pausesOf(attempt: Attempt): Pause[] {
  const { decisions } = attempt.parts.begun;
  return decisions
    .filter(({ key }) => key.startsWith(KEYS))
    .sort((a, b) => Number(a.epoch - b.epoch))
    .map(({ value }) => {
      const pause = json.decode(value) as Omit<Pause, "outcomes"> & { outcomes: JsonValue[] };
      return { ...pause, outcomes: pause.outcomes.map((outcome) => fromJson(CallOutcomeSchema, outcome)) };
    });
}

/**
 * The latest pause of the conversation that has these marks. Another conversation remembers nothing of it. But one
 * that `answers` a pause which is not on record may be any of them, so it takes on the failures of all.
 */
export function recallPause(attempt: Attempt, marks: ReadonlySet<string>, answers: boolean): Pause | undefined {
  const pauses = pausesOf(attempt);
  const own = pauses.findLast((earlier) => earlier.marks.some((mark) => marks.has(mark)));
  if (own || !answers) return own;
  const outcomes = pauses.flatMap((pause) => pause.outcomes).filter(({ end }) => end === CallEnd.FAILED || end === CallEnd.CANCEL_FAILED);
  return { ...NOTHING_KNOWN, outcomes, malformed: pauses.flatMap((pause) => pause.malformed) };
}

const NOTHING_KNOWN: Pause = { marks: [], view: "", told: [], outcomes: [], malformed: [], turnRefused: false, order: [], awaited: [], deferred: [] };

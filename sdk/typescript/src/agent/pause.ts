// A run that resumes does not make its finished calls again, so its paused turn holds a memo of what its conversation has been told.
import { createHash } from "node:crypto";
import { create, fromJson, type JsonValue, toJson } from "@bufbuild/protobuf";
import type { Attempt } from "../attempt.js";
import { encode, json } from "../codec.js";
import { must } from "../errors.js";
import { CallEnd, CallOutcomeSchema } from "../gen/intentledger/v1/ledger_pb.js";
import { type FollowUp, wireTerms } from "../money.js";
import { type CallOutcome, isFailure } from "../outcomes.js";
import { pausedCalls } from "../question.js";
import { asJson } from "./parsed.js";
import type { Member } from "./turn.js";

/** Tells this adapter's paused turns from others. Release 0.6.0 stored the same memos as decisions, under keys that begin so. */
const KEYS = "intentledger/paused/";

export interface Memo {
  /** Ids by which the conversation is known when it comes back. */
  marks: string[];
  /** The tokens of the effects that the model counts on. */
  told: string[];
  /** Those that it was only briefed on. */
  briefed?: string[];
  /** Under the hooks, those that a person has said yes to. A later yes need not account for them. */
  approved?: string[];
  /** Under the hooks, by a call's id: its arguments, if JSON would change them. See parsed.ts. */
  parsed?: Record<string, string>;
  /** Under the hooks: how many of the outcomes, and which malformed calls, came before the question. A no leaves those standing. */
  beforeQuestion?: { outcomes: number; malformed: string[] };
  outcomes: CallOutcome[];
  malformed: string[];
  /** A call of the turn that paused was refused, so those that await approval must not be sent either. */
  turnRefused: boolean;
  /** The ids of that turn's calls, in the model's order. */
  order: string[];
  /** The ids of those that await a person's approval. */
  awaited: string[];
  /** The wordings of those calls. The messages that come back with a yes may show another payee. Releases before 0.9.0 stored none. */
  shown?: string[];
  /** Those that were not sent because another awaits approval. Each input is as the model wrote it. Messages pass through browsers, so they are no source for these. */
  deferred: { id: string; tool: string; input: unknown }[];
}

interface StoredMemo extends Omit<Memo, "outcomes"> {
  outcomes: JsonValue[];
  /** Release 0.7.0 stored failed follow-ups apart. */
  unmade?: { intent: { kind: string; subject?: string }; purpose: FollowUp; key: string }[];
}

export interface Pause extends Memo {
  /** The paused turn's id. With none, no approval holds. */
  approval: string | undefined;
}

/** Names a call as a person is shown it. It survives a trip through JSON, whatever the order of the keys. */
export function wordingOf(id: string, tool: string, input: unknown): string {
  return createHash("sha256").update(json.encode(asJson([id, tool, input]))).digest("hex").slice(0, 32);
}

/** `waiting` are the calls that the answer decides on. */
export async function storePause(attempt: Attempt, memo: Memo, waiting: readonly Member[]): Promise<void> {
  const { life, journal } = attempt.parts;
  const outcomes = memo.outcomes.map((outcome) => toJson(CallOutcomeSchema, create(CallOutcomeSchema, outcome)));
  const request = {
    key: KEYS + createHash("sha256").update(JSON.stringify(memo.marks)).digest("hex"),
    memo: encode(json, "pause", { ...memo, outcomes }),
  };
  await life.fly(undefined, async (flight) => {
    await journal.flush(flight);
    must(await life.send("pauseTurn", { ...request, calls: await pausedCalls(life, flight, waiting), seen: flight.seen }, flight));
  });
}

/** The step's pauses, oldest first. */
function pausesOf({ parts: { begun } }: Attempt): Pause[] {
  const decided = begun.decisions.toSorted((a, b) => Number(a.epoch - b.epoch)).map(({ key, value }) => ({ key, memo: value, id: undefined }));
  return [...decided, ...begun.paused].filter(({ key }) => key.startsWith(KEYS)).map(({ id, memo }) => {
    const { unmade = [], ...stored } = json.decode(memo) as StoredMemo;
    const followUps = unmade.map(({ intent, ...terms }) => ({ end: CallEnd.FAILED, intent, terms: wireTerms(terms) }));
    return { ...stored, approval: id, outcomes: [...stored.outcomes.map((outcome) => fromJson(CallOutcomeSchema, outcome)), ...followUps] };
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
  const outcomes = pauses.flatMap((pause) => pause.outcomes).filter(isFailure);
  return { approval: undefined, marks: [], told: [], outcomes, malformed: pauses.flatMap((pause) => pause.malformed), turnRefused: false, order: [], awaited: [], deferred: [] };
}

/** What a no leaves of a pause: the failures from before its question, if there are any. No turn is carried on. */
export function failuresBefore(pause: Pause): Pause | undefined {
  const { outcomes = 0, malformed = [] } = pause.beforeQuestion ?? {};
  return outcomes + malformed.length > 0 ? { ...pause, approval: undefined, outcomes: pause.outcomes.slice(0, outcomes), malformed } : undefined;
}

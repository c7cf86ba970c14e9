// A run that resumes does not make its finished calls again, so a pause journals what its conversation has been told.
import type { Attempt } from "../attempt.js";
import { encode, json } from "../codec.js";
import { OWN_KEYS } from "../journal.js";
import type { MissedCall } from "./missed.js";

const KEYS = `${OWN_KEYS}pause/`;

export interface Pause {
  /** Ids by which the conversation is known when it comes back. */
  marks: string[];
  /** The tokens of the effects that the model counts on. */
  told: string[];
  missed: MissedCall[];
  /** A call of the turn that paused was refused, so those that await approval must not be sent either. */
  turnRefused: boolean;
  /** The ids of that turn's calls, in the model's order. */
  order: string[];
  /** Those that were not sent because another awaits approval. Messages pass through browsers, so they are no source for these. */
  deferred: { id: string; tool: string; input: unknown }[];
}

export async function journalPause(attempt: Attempt, pause: Pause): Promise<void> {
  const { life, journal } = attempt.parts;
  // JSON has no bigint.
  const missed = pause.missed.map((call) => withBounds(call, String));
  const note = { key: `${KEYS}${attempt.epoch}`, value: encode(json, "pause", { ...pause, missed }) };
  await life.fly(undefined, async (signal) => {
    await journal.flush(signal);
    await journal.decide(note, true, signal);
  });
}

/** The latest pause of the conversation that has these marks. Another conversation remembers nothing of it. */
export function recallPause(attempt: Attempt, marks: ReadonlySet<string>): Pause | undefined {
  const epochOf = (key: string) => Number(key.slice(KEYS.length));
  const pause = attempt.parts.decidedEarlier
    .filter(({ key }) => key.startsWith(KEYS))
    .sort((a, b) => epochOf(a.key) - epochOf(b.key))
    .map(({ value }) => json.decode(value) as Pause)
    .findLast((earlier) => earlier.marks.some((mark) => marks.has(mark)));
  return pause && { ...pause, missed: pause.missed.map((call) => withBounds(call, BigInt)) };
}

function withBounds<Bound>(call: MissedCall, convert: (bound: number | bigint) => Bound) {
  if (!call.intent) return { ...call, intent: undefined };
  const { kind, subject, span } = call.intent;
  return { ...call, intent: { kind, subject, span: span && { from: convert(span.from), to: convert(span.to) } } };
}

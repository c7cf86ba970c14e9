// A chore in progress keeps a process alive by the timers and sockets of its provider's function. While chores
// overlap, a finished program would never exit, and Node cannot tell whether anything else keeps it alive. So when
// nobody has used the SDK for a while, all workers stop polling until their chores have ended.
import { now, type Signal, sleep } from "./signals.js";

/** How long workers serve before the first rest. It doubles with each rest that the process outlives. */
const FIRST_SHIFT_MS = 5_000;
const LONGEST_SHIFT_MS = 160_000;
/** A check that hangs must not stop all others. So a rest is longer than this only if chores that get an answer are. */
const REST_MS = 10_000;
const LOOK_MS = 50;

let callers = 0;
let batches = 0;
let shift = { began: 0, ms: FIRST_SHIFT_MS };
let idleSince = -Infinity;
let slowestMs = 0;
let resting: Promise<void> | undefined;

/** For a caller that waits for the SDK, and so shows that the program has not finished. It returns a way to stop. */
export function attend(): () => void {
  callers++;
  return leave;
}

function leave(): void {
  callers--;
  shift = { began: now(), ms: FIRST_SHIFT_MS };
}

/** Counts a batch of chores as in progress, until the result is called. */
export function beginBatch(): (answered: boolean) => void {
  const began = now();
  if (batches++ === 0 && now() - idleSince > LOOK_MS) shift.began = now();
  return (answered) => {
    if (answered) slowestMs = Math.max(slowestMs, now() - began);
    if (--batches === 0) idleSince = now();
  };
}

/** Returns when a worker may poll. */
export async function restIfDue(stop: Signal): Promise<void> {
  if (batches > 0 && callers === 0 && now() - shift.began >= shift.ms) resting ??= rest();
  while (resting && !stop.aborted) await sleep(LOOK_MS, stop, true);
}

async function rest(): Promise<void> {
  const current = shift;
  const began = now();
  const outlived = () => batches === 0 && now() - idleSince > LOOK_MS;
  do await sleep(LOOK_MS, undefined, true);
  while (!outlived() && callers === 0 && shift === current && now() - began < Math.max(REST_MS, 1.5 * slowestMs));
  if (shift === current) shift = { began: now(), ms: Math.min(2 * shift.ms, LONGEST_SHIFT_MS) };
  slowestMs /= 2;
  resting = undefined;
}

// After an outage a process may have more jobs than its cores can carry. If it began them all, renewals would wait
// behind them for longer than a lease, and the retries of the fenced attempts would keep it so.
//
// So only a few attempts begin in each round of a thread's event loop. With time to spare a round takes microseconds.
// With none, the attempts that have begun go first, and the other jobs sleep in the order of their arrival.
import { setImmediate } from "node:timers";

const WIDTH = 8;

let passed = 0;
let leaving: (() => void)[] = []; // The oldest is last, since a long array is slow to shift.
let arriving: (() => void)[] = [];

/** Returns nothing if the caller may go at once. */
export function turnstile(): Promise<void> | undefined {
  if (passed >= WIDTH) return new Promise((resolve) => arriving.push(resolve));
  count();
  return undefined;
}

function count(): void {
  if (passed++ === 0) setImmediate(nextRound);
}

function nextRound(): void {
  passed = 0;
  while (passed < WIDTH && leaving.length + arriving.length > 0) {
    if (leaving.length === 0) [leaving, arriving] = [arriving.reverse(), []];
    leaving.pop()?.();
    count();
  }
}

// After an outage a process may have more jobs than its cores can carry. If it began them all, renewals would wait
// behind them for longer than a lease, and the retries of the fenced attempts would keep it so.
//
// So only a few attempts begin in each round of a thread's event loop. With time to spare a round takes microseconds.
// With none, the attempts that have begun go first, and the other jobs sleep in the order of their arrival.
//
// A job that has waited for a second is part of a backlog. Fresh jobs then go ahead of it, but for one in each round.
//
// A Begin whose answer was lost goes ahead of both. Its lease may be running, and cannot be renewed until it has one.
import { setImmediate } from "node:timers";
import { now } from "./signals.js";

const WIDTH = 8;
const BACKLOG_AFTER_MS = 1_000;

interface Job {
  readonly since: number;
  readonly go: (ofBacklog: boolean) => void;
}

class Line {
  #leaving: Job[] = []; // The oldest is last, since a long array is slow to shift.
  #arriving: Job[] = [];

  get first(): Job | undefined {
    if (this.#leaving.length === 0) [this.#leaving, this.#arriving] = [this.#arriving.reverse(), this.#leaving];
    return this.#leaving.at(-1);
  }

  push(job: Job): void {
    this.#arriving.push(job);
  }

  shift(): Job | undefined {
    return this.first && this.#leaving.pop();
  }
}

let passed = 0;
const resent = new Line();
const fresh = new Line();
const backlog = new Line();

/** Returns nothing if the caller may go at once. The promise says whether it was part of a backlog. */
export function turnstile(mayHaveLanded = false): Promise<boolean> | undefined {
  if (passed >= WIDTH) return new Promise((go) => (mayHaveLanded ? resent : fresh).push({ since: now(), go }));
  count();
  return undefined;
}

function count(): void {
  if (passed++ === 0) setImmediate(nextRound);
}

function nextRound(): void {
  passed = 0;
  for (let job = fresh.first; job && job.since < now() - BACKLOG_AFTER_MS; job = fresh.first) {
    fresh.shift();
    backlog.push(job);
  }
  while (passed < WIDTH && resent.first) {
    resent.shift()?.go(false);
    count();
  }
  while (passed < WIDTH && (fresh.first ?? backlog.first)) {
    const ofBacklog = backlog.first !== undefined && (passed === 0 || !fresh.first);
    (ofBacklog ? backlog : fresh).shift()?.go(ofBacklog);
    count();
  }
}

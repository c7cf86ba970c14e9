import type { Ledger } from "../ledger.js";
import type { PassPoint, Point, Probe } from "../probe.js";
import { ignore } from "../signals.js";

type Attempt = Parameters<Probe["begun"]>[0];

/** Halts a client at a point of one of its provider calls, as if its process had stopped there. */
export class Halt implements Probe {
  /** All that the client has begun. */
  readonly attempts: Attempt[] = [];
  /** Resolves once the client is halted. */
  readonly reached: Promise<void>;
  #onReached: () => void = ignore;
  #calls = 0;
  /** Set from the halt on. The client's other calls stop at their next point too. */
  #thawed: Promise<void> | undefined;
  #onThaw: () => void = ignore;

  constructor(
    private readonly client: Ledger,
    private readonly at: Point,
    private readonly call: number,
  ) {
    this.reached = new Promise((resolve) => (this.#onReached = resolve));
    client.parts.bridge.probe = this;
  }

  begun(attempt: Attempt): void {
    this.attempts.push(attempt);
  }

  calling(): PassPoint {
    const isChosen = ++this.#calls === this.call;
    return async (point) => {
      if (isChosen && point === this.at) await this.#halt();
      await this.#thawed;
    };
  }

  /** The halted call goes on before the client hears that it was fenced, as a real process's may. */
  thaw(): void {
    this.#onThaw();
    setImmediate(() => this.client.parts.bridge.thaw());
  }

  async #halt(): Promise<void> {
    const { bridge, workers } = this.client.parts;
    this.#thawed = new Promise((resolve) => (this.#onThaw = resolve));
    // A halted worker would be handed the retry's check, and sit on it until that timed out.
    await Promise.all([...workers.values()].map((worker) => worker.stop()));
    bridge.freeze();
    this.#onReached();
  }
}

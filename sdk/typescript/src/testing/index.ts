// A real ledger for an agent's own tests, with crashes and freezes at named points.
import { must } from "../errors.js";
import { integer, oneOf } from "../inputs.js";
import { Ledger } from "../ledger.js";
import type { LedgerOptions } from "../options.js";
import { type Point, POINTS } from "../probe.js";
import type { AnyProvider } from "../provider.js";
import { ignore } from "../signals.js";
import { type Cluster, startCluster } from "./cluster.js";
import { Halt } from "./halt.js";
import { FakeProvider } from "./provider.js";

export type { Point } from "../probe.js";
export { type Cluster, type ClusterOptions, startCluster } from "./cluster.js";
export { FakeProvider } from "./provider.js";

/** The whole agent, which names its own task and step. `choice` is what its model would choose in this run. */
export type Agent<Choice, Result> = (ledger: Ledger, choice: Choice) => Result | Promise<Result>;

export interface HaltOptions {
  /** Default "after_call". */
  at?: Point;
  /** Which of the first run's provider calls, from 1. Default 1. */
  call?: number;
}

export interface LocalOptions extends Pick<LedgerOptions, "codec" | "warn"> {
  /** Default: $INTENTLEDGER_BIN, or `intentledger` on the PATH. */
  binary?: string;
}

/** A ledger of one node on loopback. Start one for each test, and close it. */
export class LocalLedger {
  readonly address: string;
  /** A client that is never halted. */
  readonly ledger: Ledger;
  readonly #cluster: Cluster;
  readonly #options: LocalOptions;

  private constructor(cluster: Cluster, options: LocalOptions) {
    this.#cluster = cluster;
    this.#options = options;
    this.address = cluster.addrs.join();
    this.ledger = this.#connect();
  }

  static async start(options: LocalOptions = {}): Promise<LocalLedger> {
    return new LocalLedger(await startCluster({ binary: options.binary }), options);
  }

  /** Sets a provider, and runs its checks and cancellations on the healthy client. */
  async serve(provider: AnyProvider): Promise<void> {
    await this.ledger.setProvider(provider);
    this.ledger.serve(provider);
  }

  /** Makes a provider in memory, and serves it. */
  async fakeProvider(name: string): Promise<FakeProvider> {
    const provider = new FakeProvider(name);
    await this.serve(provider);
    return provider;
  }

  /**
   * Runs the agent with the first choice, and stops it for good at the point: not even its `finally` blocks run.
   * Then runs it with the second choice on a new client, and returns or throws what that run does.
   */
  crashAndRetry<Choice, Result>(agent: Agent<Choice, Result>, first: Choice, second: Choice, options?: HaltOptions): Promise<Result> {
    return this.#haltAndRetry("crash", agent, first, second, options);
  }

  /** Is `crashAndRetry`, but the first run goes on after the second has ended. It is awaited, and its error is dropped. */
  freezeAndRetry<Choice, Result>(agent: Agent<Choice, Result>, first: Choice, second: Choice, options?: HaltOptions): Promise<Result> {
    return this.#haltAndRetry("freeze", agent, first, second, options);
  }

  /** Stops the node, and deletes its data. */
  async close(): Promise<void> {
    await this.ledger.close();
    await this.#cluster.stop();
  }

  [Symbol.asyncDispose](): Promise<void> {
    return this.close();
  }

  #connect(): Ledger {
    const { codec, warn } = this.#options;
    return new Ledger({ addrs: this.address, codec, warn, ignoreEnvironment: true });
  }

  async #haltAndRetry<Choice, Result>(fault: "crash" | "freeze", agent: Agent<Choice, Result>, first: Choice, second: Choice, options: HaltOptions = {}): Promise<Result> {
    const at = oneOf("at", options.at ?? "after_call", POINTS);
    const call = Number(integer("call", options.call ?? 1, 1n));
    const client = this.#connect();
    const halt = new Halt(client, at, call);
    const firstRun = (async () => agent(client, first))();
    const endedEarly = (cause?: unknown) => new Error(`the first run ended before it reached ${at} of provider call ${call}`, { cause });
    const failure = await Promise.race([halt.reached, firstRun.then(() => endedEarly(), endedEarly)]);
    if (failure) {
      await client.close();
      throw failure;
    }

    if (fault === "crash") await client.parts.bridge.kill();
    const retry = this.#connect();
    try {
      await this.#expire(halt.attempts);
      return await agent(retry, second);
    } finally {
      if (fault === "freeze") {
        halt.thaw();
        await firstRun.catch(ignore);
        await client.close();
      }
      await retry.close();
    }
  }

  /** Does what the end of the lease would, without the wait. */
  async #expire(attempts: Halt["attempts"]): Promise<void> {
    const { bridge } = this.ledger.parts;
    for (const attempt of attempts) must(await bridge.review("fenceAttempt", attempt.task, { attempt, note: "the test has halted its run", keepsRank: true }));
  }
}

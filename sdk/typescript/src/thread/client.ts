import { setImmediate } from "node:timers/promises";
import type { MessagePort } from "node:worker_threads";
import { LedgerError } from "../errors.js";
import { Moment, type Signal, Stop, within } from "../signals.js";
import { Table } from "../table.js";
import { Cluster } from "./cluster.js";
import { batching, type Notice, type Question, type Reply, type Request, type Settings } from "./messages.js";
import { persist } from "./persist.js";
import { Renewer } from "./renewer.js";
import { callReview, importEffect } from "./review.js";

type Outcome = Omit<Reply, "kind" | "id">;

/** The network thread's side of one Ledger. It shares no connection, route or TLS session with another. */
export class Client {
  readonly #post: (notice: Notice) => void;
  readonly #cluster: Cluster;
  readonly #renewer: Renewer;
  readonly #running = new Table<number, Stop>();
  #closed = false;

  constructor(
    private readonly settings: Settings,
    private readonly port: MessagePort,
  ) {
    this.#post = batching(port, globalThis.setImmediate); // The answers of all the nodes that have spoken share a message.
    this.#cluster = new Cluster(settings);
    this.#renewer = new Renewer(this.#cluster, (lease) => this.#post({ kind: "fenced", lease }));
    this.#post({ kind: "started" });
    port.on("message", (requests: Request[]) => this.#hear(requests)).on("close", () => this.#close());
  }

  #hear(requests: Request[]): void {
    for (const request of requests) {
      if (this.#closed) return;
      if (request.kind === "abandon") this.#running.get(request.id)?.abort();
      else if (request.kind === "drop") this.#renewer.drop(request.lease);
      else if (request.kind === "close") this.#close();
      else void this.#answer(request);
    }
  }

  #close(): void {
    this.#closed = true;
    this.port.close();
    for (const abandon of [...this.#running.values()]) abandon.abort();
    this.#renewer.close();
    this.#cluster.close();
  }

  async #answer(request: Question): Promise<void> {
    const abandon = new Stop();
    this.#running.set(request.id, abandon);
    let outcome;
    if (request.kind === "send") outcome = await this.#send(request, abandon);
    else if (request.kind === "confirm") outcome = await this.#confirm(request, abandon);
    else if (request.kind === "review") outcome = await callReview(this.#cluster, this.settings, request, abandon);
    else if (request.kind === "connect") outcome = await this.#connect(abandon);
    else if (request.kind === "flush") outcome = await setImmediate({ done: true as const }); // The links write before this.
    else outcome = await importEffect(this.#cluster, this.settings, request.effect, abandon);
    this.#running.delete(request.id);
    if (!this.#closed) this.#post({ kind: "reply", id: request.id, ...outcome });
  }

  async #connect(signal: Signal): Promise<Outcome> {
    const failure = await within(this.settings.retryMs, signal, (limited) => this.#cluster.connect(limited));
    return failure ? { failure: { code: failure.code, message: failure.message } } : { done: true };
  }

  async #send({ op, lease, elsewhere }: Extract<Request, { kind: "send" }>, signal: Signal): Promise<Outcome> {
    const sentAt = new Moment();
    const result = await persist(this.#cluster, this.settings, op, signal, elsewhere);
    if (result instanceof LedgerError) return { failure: { code: result.code, message: result.message } };
    const response = result?.head.response;
    if (lease && !this.#closed && response?.case === "begin" && response.value.attempt) this.#renewer.add(lease, response.value.attempt, sentAt);
    return { result: result?.bytes };
  }

  async #confirm({ lease, leastMs }: Extract<Request, { kind: "confirm" }>, signal: Signal): Promise<Outcome> {
    const freshMs = await within(this.settings.retryMs, signal, (limited) => this.#renewer.confirm(lease, leastMs, limited));
    if (freshMs !== undefined || signal.aborted) return { freshMs };
    return { failure: { code: "unavailable", message: `no node confirmed the lease in ${this.settings.retryMs} ms` } };
  }
}
